package io.gridcast.gateway.iec104;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The common addresses of one connection. A point's number is its information object address plus
 * the offset of its common address, is below the next offset, and fits 24 bits like any address.
 */
public final class CommonAddresses {
  private static final int MAX_COUNT = 256;
  private static final int MAX_COMMON_ADDRESS = 65_534;
  private static final Pattern ENTRY =
      Pattern.compile("\\s*([0-9]{1,10})\\s*(?:\\+\\s*([0-9]{1,10})\\s*)?");

  /** Where a point is in the outstation. */
  public record Location(int commonAddress, int objectAddress) {}

  private final NavigableMap<Integer, Integer> addressesByOffset = new TreeMap<>();
  private final Map<Integer, Integer> offsetsByAddress = new TreeMap<>();

  private CommonAddresses() {}

  public static CommonAddresses ofAddress(int commonAddress) {
    CommonAddresses addresses = new CommonAddresses();
    addresses.addAddress(commonAddress, 0);
    return addresses;
  }

  /** Parses text such as {@code 12,13+100000}, or throws {@link IllegalArgumentException}. */
  public static CommonAddresses parse(String text) {
    CommonAddresses addresses = new CommonAddresses();
    for (String entry : text.split(",", -1)) {
      Matcher matcher = ENTRY.matcher(entry);
      if (!matcher.matches()) {
        throw new IllegalArgumentException("expected N or N+OFFSET, as in 12,13+100000");
      }
      addresses.addAddress(
          Long.parseLong(matcher.group(1)),
          matcher.group(2) == null ? 0 : Long.parseLong(matcher.group(2)));
    }
    return addresses;
  }

  /** Returns them in the order of their offsets. */
  public List<Integer> listAddresses() {
    return List.copyOf(addressesByOffset.values());
  }

  public boolean hasOffset() {
    return addressesByOffset.lastKey() > 0;
  }

  public boolean hasAddress(int commonAddress) {
    return offsetsByAddress.containsKey(commonAddress);
  }

  /** Returns null if the number would reach the next offset, or exceed 24 bits. */
  public @Nullable Integer findPointNumber(int commonAddress, int objectAddress) {
    int offset = Objects.requireNonNull(offsetsByAddress.get(commonAddress));
    int endNumber =
        Objects.requireNonNullElse(
            addressesByOffset.higherKey(offset), Asdu.MAX_OBJECT_ADDRESS + 1);
    return objectAddress < endNumber - offset ? offset + objectAddress : null;
  }

  /** Returns null if no common address has {@code pointNumber}. */
  public @Nullable Location findLocation(int pointNumber) {
    Map.Entry<Integer, Integer> entry = addressesByOffset.floorEntry(pointNumber);
    return entry == null || pointNumber > Asdu.MAX_OBJECT_ADDRESS
        ? null
        : new Location(entry.getValue(), pointNumber - entry.getKey());
  }

  /** Returns the text that {@link #parse} reads. */
  @Override
  public String toString() {
    return addressesByOffset.entrySet().stream()
        .map(entry -> entry.getValue() + (entry.getKey() == 0 ? "" : "+" + entry.getKey()))
        .collect(Collectors.joining(","));
  }

  private void addAddress(long commonAddress, long offset) {
    if (commonAddress < 1 || commonAddress > MAX_COMMON_ADDRESS) {
      throw new IllegalArgumentException(
          "commonAddress=" + commonAddress + " is outside 1.." + MAX_COMMON_ADDRESS);
    } else if (offset > Asdu.MAX_OBJECT_ADDRESS) {
      throw new IllegalArgumentException(
          "offset=" + offset + " exceeds " + Asdu.MAX_OBJECT_ADDRESS);
    } else if (offsetsByAddress.size() == MAX_COUNT) {
      throw new IllegalArgumentException("commonAddressCount exceeds " + MAX_COUNT);
    } else if (offsetsByAddress.put((int) commonAddress, (int) offset) != null) {
      throw new IllegalArgumentException("commonAddress=" + commonAddress + " is repeated");
    } else if (addressesByOffset.put((int) offset, (int) commonAddress) != null) {
      throw new IllegalArgumentException(
          "two common addresses have offset="
              + offset
              + "; give each its own, which is added to its IOAs, as in 12,13+100000");
    }
  }
}
