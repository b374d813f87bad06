package history;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** A command's number is its count plus a base, which rises at each epoch. The history has the counts, which the model predicts. */
final class CommandNumbers {
  private static final long BASE_STEP = 1_000_000;

  /** For each substation, the base of each count that was seen. */
  private static final Map<Integer, TreeMap<Long, Long>> BASES = new HashMap<>();

  private CommandNumbers() {}

  /** Returns a negative number, which fails the checks, if the count has had another base or the bases decrease. */
  static synchronized long recordNumber(int substation, long number) {
    TreeMap<Long, Long> bases = BASES.computeIfAbsent(substation, unused -> new TreeMap<>());
    long count = number % BASE_STEP, base = number - count;
    Map.Entry<Long, Long> lower = bases.floorEntry(count), higher = bases.ceilingEntry(count);
    if ((lower != null && lower.getValue() > base) || (higher != null && higher.getValue() < base)) {
      return -count;
    }
    bases.put(count, base);
    return count;
  }

  /** Returns nothing if an epoch may have begun at an unseen count. After the last seen one, that needs {@code isLoadRunning}. */
  static synchronized OptionalLong findNumber(int substation, long count, boolean isLoadRunning) {
    TreeMap<Long, Long> bases = BASES.getOrDefault(substation, new TreeMap<>());
    Map.Entry<Long, Long> lower = bases.floorEntry(count), higher = bases.ceilingEntry(count);
    boolean isKnown = lower != null && (higher == null ? !isLoadRunning : higher.getValue().equals(lower.getValue()));
    return isKnown ? OptionalLong.of(lower.getValue() + count) : OptionalLong.empty();
  }

  static long getCount(long number) {
    return number % BASE_STEP;
  }
}
