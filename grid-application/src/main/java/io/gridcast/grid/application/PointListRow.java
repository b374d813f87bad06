package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateReader;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.PointId;
import org.jspecify.annotations.Nullable;

/**
 * The header of a substation's point list. The rows of each imported list have a generation of
 * their own, so one write of this row replaces the whole list. At most two generations exist: the
 * active one, and a spare one that is being staged or deleted.
 */
final class PointListRow implements Encodable {
  /** {@code number} is in the rows' keys, and their bytes are in the usage of {@code writer}. */
  record Generation(int number, int pointCount, ClientId writer) implements Encodable {
    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putClient(encoder.putInt(number).putInt(pointCount), writer);
    }

    static @Nullable Generation readOptional(Decoder decoder) {
      return decoder.getBoolean()
          ? new Generation(decoder.getInt(), decoder.getInt(), GridFormat.getClient(decoder))
          : null;
    }
  }

  static final int NOT_DELETING = -1;

  @Nullable Generation active;
  @Nullable Generation spare;
  long revision;
  int lastGenerationNumber;

  /** 0 while no import is in progress. */
  long importId;

  /** The spare generation's rows below this address are deleted. */
  int deletionAddress = NOT_DELETING;

  /** Whether the values after {@code lastCheckedPoint} predate the active list. */
  boolean hasUncheckedValues;

  @Nullable PointId lastCheckedPoint;

  /** Whether a value has moved since the last step, so that snapshots must restart. */
  boolean hasUnreportedMove;

  /** The tags up to this number have no conflict with the staged list. */
  long lastCheckedTagNumber;

  PointListRow(StateReader state, int substation) {
    byte[] stored = state.get(Table.POINT_LISTS.createKey(substation));
    if (stored != null) {
      Decoder decoder = GridFormat.checkVersion(new Decoder(stored));
      active = Generation.readOptional(decoder);
      spare = Generation.readOptional(decoder);
      revision = decoder.getCounter();
      lastGenerationNumber = decoder.getInt();
      importId = decoder.getCounter();
      deletionAddress = decoder.getInt();
      hasUncheckedValues = decoder.getBoolean();
      lastCheckedPoint = decoder.getBoolean() ? PointId.readFrom(decoder) : null;
      hasUnreportedMove = decoder.getBoolean();
      lastCheckedTagNumber = decoder.getCounter();
    }
  }

  int getPointCount() {
    return active == null ? 0 : active.pointCount;
  }

  /** The sweep of the values still reads the replaced list. */
  boolean isDeleting() {
    return !hasUncheckedValues && deletionAddress != NOT_DELETING;
  }

  /** Only an import waits for a deletion, since it needs the spare generation. */
  boolean needsSweep() {
    return hasUncheckedValues || (importId != 0 && isDeleting());
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putOptional(GridFormat.putOptional(GridFormat.putVersion(encoder), active), spare);
    encoder.putLong(revision).putInt(lastGenerationNumber).putLong(importId);
    encoder.putInt(deletionAddress).putBoolean(hasUncheckedValues);
    GridFormat.putOptional(encoder, lastCheckedPoint)
        .putBoolean(hasUnreportedMove)
        .putLong(lastCheckedTagNumber);
  }
}
