package io.gridcast.wormhole.log;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;

/**
 * Committed state for a cell to start from. Only hosts with equal geneses share a log.
 *
 * @param state what {@link LogApplication#captureSnapshot} encodes to
 */
public record Genesis(HistoryId historyId, long cellMicros, byte[] state) {
  Snapshot createSnapshot() {
    Digest hash =
        Digest.compute(
            new Encoder(256).put(historyId).putLong(cellMicros).putBytes(state).toBytes());
    Branch branch = new Branch(hash.word0(), historyId, 1, 0);
    return Snapshot.capture(
        new LogPosition(
            1, 1, cellMicros, 1, hash, (1 << Thresholds.SLOT_COUNT) - 1, List.of(branch)),
        encoder -> encoder.putFixedBytes(state));
  }
}
