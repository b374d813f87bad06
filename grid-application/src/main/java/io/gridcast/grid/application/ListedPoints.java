package io.gridcast.grid.application;

import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Looks points up in one generation of a substation's list, during one call. */
final class ListedPoints {
  /**
   * The index of names has this many rows, each with the hashes and addresses of its names. A row
   * for each name would make an import seek once for each point. Each row that a step misses in the
   * cache repeats that call, so there are few.
   */
  static final int NAME_BUCKET_COUNT = 32;

  private final StateReader state;
  private final int substation;

  /** 0 without a list. */
  private final int generation;

  /** The replaced list, until the sweep has moved the values and tags. */
  private @Nullable ListedPoints predecessor;

  ListedPoints(StateReader state, int substation, PointListRow.@Nullable Generation generation) {
    this.state = state;
    this.substation = substation;
    this.generation = generation == null ? 0 : generation.number();
  }

  static ListedPoints readActive(StateReader state, int substation) {
    return createActive(state, substation, new PointListRow(state, substation));
  }

  static ListedPoints createActive(StateReader state, int substation, PointListRow header) {
    ListedPoints list = new ListedPoints(state, substation, header.active);
    if (header.hasUncheckedValues) {
      list.predecessor = new ListedPoints(state, substation, header.spare);
    }
    return list;
  }

  /** Returns a reader of active lists, for a scan that passes the substations in order. */
  static IntFunction<ListedPoints> createCursor(StateReader state) {
    @Nullable ListedPoints[] last = new ListedPoints[1];
    return substation -> {
      ListedPoints list = last[0];
      last[0] =
          list =
              list != null && list.substation == substation ? list : readActive(state, substation);
      return list;
    };
  }

  boolean isPresent() {
    return generation != 0;
  }

  /** Returns whether values and tags may still be stored where the replaced list had them. */
  boolean isUnswept() {
    return predecessor != null;
  }

  ListedPoints getPredecessor() {
    return Objects.requireNonNullElse(predecessor, this);
  }

  /** Returns whether {@code row} is at an address that its published name has lost. */
  boolean isOutdated(PointRow row) {
    if (!isUnswept() || row.getPublishedName().isEmpty()) {
      return false;
    }
    PointDefinition definition = findDefinition(row.state().point());
    return definition == null || !definition.name().equals(row.getPublishedName());
  }

  /** Returns the definition that labels {@code row}. An outdated row keeps its former one. */
  @Nullable PointDefinition findLabel(PointRow row) {
    DefinitionCopy copy = row.copy();
    return copy != null && (copy.generation() == generation || isOutdated(row))
        ? copy.decodeDefinition()
        : findDefinition(row.state().point());
  }

  /**
   * Returns the definition for a value at {@code point}, which is {@code row}'s copy if that is
   * current.
   */
  @Nullable DefinitionCopy copyDefinition(PointId point, @Nullable PointRow row) {
    DefinitionCopy stored = row == null ? null : row.copy();
    if (stored != null && stored.generation() == generation) {
      return stored;
    }
    PointDefinition definition = findDefinition(point);
    return definition == null ? null : DefinitionCopy.create(generation, definition);
  }

  /** The same for the alarm entry of {@code point}. */
  @Nullable PointDefinition findLabel(PointId point) {
    PointRow row = isUnswept() ? PointRow.readRow(state, substation, point) : null;
    return row == null ? findDefinition(point) : findLabel(row);
  }

  /** Finds a point by its address or its name. */
  @Nullable ListedPoint findPoint(PointId point) {
    if (!isPresent()) {
      return null;
    }
    return point.hasNumber()
        ? findAddress(point.number())
        : findName(point.name(), state.get(createNameKey(computeBucket(point.name()))));
  }

  /** Like {@link #findPoint}, and rejects the message if there is a list that lacks the point. */
  @Nullable ListedPoint requirePoint(PointId point) {
    ListedPoint listed = findPoint(point);
    if (listed == null && isPresent()) {
      throw new RejectedMessageException(
          "point=" + point + " is not in the point list of substation-" + substation);
    }
    return listed;
  }

  /** Returns the address of a listed name, and any other point as it is. */
  PointId resolvePoint(PointId point) {
    ListedPoint listed = point.hasNumber() ? null : findPoint(point);
    return listed == null ? point : listed.definition().getPoint();
  }

  /** Returns the definition that applies to the values which are stored as {@code point}. */
  @Nullable PointDefinition findDefinition(PointId point) {
    ListedPoint listed = point.hasNumber() ? findPoint(point) : null;
    return listed == null || listed.definition().type().isCommand() ? null : listed.definition();
  }

  @Nullable ListedPoint findAddress(int address) {
    byte[] stored = state.get(createDefinitionKey(address));
    return stored == null ? null : GridFormat.decode(stored, ListedPoint::readFrom);
  }

  /** {@code bucket} is the name's row of the index. */
  @Nullable ListedPoint findName(String name, byte @Nullable [] bucket) {
    Decoder entries = new Decoder(bucket == null ? new byte[0] : bucket);
    int hash = computeHash(name);
    while (entries.getRemaining() > 0) {
      boolean hasEqualHash = entries.getInt() == hash;
      int address = entries.getInt();
      ListedPoint listed = hasEqualHash ? findAddress(address) : null;
      if (listed != null && listed.definition().name().equals(name)) {
        return listed;
      }
    }
    return null;
  }

  /** Returns {@code bucket} with an entry for {@code definition}. */
  static byte[] appendName(byte @Nullable [] bucket, PointDefinition definition) {
    byte[] entries = bucket == null ? new byte[0] : bucket;
    return new Encoder(entries.length + 2 * Integer.BYTES)
        .putFixedBytes(entries)
        .putInt(computeHash(definition.name()))
        .putInt(definition.address())
        .toBytes();
  }

  private static int computeHash(String name) {
    int hash = 0;
    for (int index = 0; index < name.length(); index++) {
      hash = 31 * hash + name.charAt(index);
    }
    return hash;
  }

  static int computeBucket(String name) {
    return ((computeHash(name) * 0x9E3779B9) >>> 16) % NAME_BUCKET_COUNT;
  }

  List<Map.Entry<byte[], byte[]>> scanDefinitions(long fromAddress, int maxCount) {
    return state.scan(createDefinitionKey(fromAddress), createDefinitionKey(1L << 31), maxCount);
  }

  byte[] createDefinitionKey(long address) {
    return Table.POINT_DEFINITIONS.createKey(
        substation, (long) generation << Integer.SIZE | address);
  }

  byte[] createNameKey(int bucket) {
    return Table.POINT_NAMES.createKey(substation, (long) generation << Integer.SIZE | bucket);
  }
}
