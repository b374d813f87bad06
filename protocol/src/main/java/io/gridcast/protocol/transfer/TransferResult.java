package io.gridcast.protocol.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The outcome of a {@link TransferOrder} that was not refused.
 *
 * @param isAdopted whether the group has already adopted the order's snapshot
 */
public record TransferResult(StateSummary summary, boolean isAdopted, Ownership ownership)
    implements Encodable {
  public static TransferResult readFrom(Decoder decoder) {
    return new TransferResult(
        StateSummary.readFrom(decoder), decoder.getBoolean(), Ownership.readFrom(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(summary).putBoolean(isAdopted).put(ownership);
  }
}
