package io.gridcast.protocol.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.RosterPage;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a {@link TransferOrder} that was not refused.
 *
 * @param isAdopted whether the group has already adopted the order's snapshot
 * @param roster the answer to {@link TransferOrder#createRosterQuery}
 */
public record TransferResult(
    StateSummary summary, boolean isAdopted, Ownership ownership, @Nullable RosterPage roster)
    implements Encodable {
  public static TransferResult readFrom(Decoder decoder) {
    return new TransferResult(
        StateSummary.readFrom(decoder),
        decoder.getBoolean(),
        Ownership.readFrom(decoder),
        decoder.getRemaining() > 0 ? RosterPage.readFrom(decoder) : null);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(summary).putBoolean(isAdopted).put(ownership);
    if (roster != null) {
      encoder.put(roster);
    }
  }
}
