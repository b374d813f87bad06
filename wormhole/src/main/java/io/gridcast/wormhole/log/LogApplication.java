package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import java.util.List;

/** The state that the cell log replicates, and the source of its records. */
public interface LogApplication {
  /** Applies the next committed record. */
  void applyRecord(long index, LogRecord record);

  /** Returns the present state, which another thread may encode while records are applied. */
  Encodable captureSnapshot();

  void restoreSnapshot(Decoder decoder);

  /**
   * The coordinator or candidate was lost or found, so its soft state is gone and must be sent
   * again.
   */
  void onCoordinatorChanged();

  /** Receives what {@code host} passed to {@link CellLog#sendReports}. */
  void onReports(int host, byte[] reports);

  /** On the coordinator: returns whether {@link #takePayload} would return anything. */
  boolean hasPayload();

  /** On the coordinator: returns whether waiting would add little to the next payload. */
  boolean isRoundComplete();

  /** On the coordinator: removes and returns at most {@link LogRecord#MAX_PAYLOAD_BYTES}. */
  byte[] takePayload();

  /**
   * Returns the payload of a term's first record, which states when the clock's epoch began. {@code
   * coldBoots} are those of a cold start, and otherwise empty.
   */
  byte[] encodeEpoch(long epochMicros, List<LogRecord.Boot> coldBoots, boolean isForced);

  /** Returns the epoch in the payload of a term's first record, or 0 if it states none. */
  long decodeEpoch(byte[] payload);

  /** Returns the latest epoch of the committed records. */
  long getEpochMicros();
}
