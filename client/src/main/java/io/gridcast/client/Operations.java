package io.gridcast.client;

import io.gridcast.protocol.Operation;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Encoder;

/** Builds the operations that the replicas themselves interpret. */
public final class Operations {
  private Operations() {}

  /** Removes the sender's outbox events through {@code sequence}. */
  public static Operation createAcknowledge(long sequence) {
    return new Operation(
        Operation.Kind.ACKNOWLEDGE, new Encoder(Long.BYTES).putLong(sequence).toBytes());
  }

  /** Asks for the first retained and the next sequence number of {@code stream}. */
  public static Operation createLocate(StreamId stream) {
    return new Operation(Operation.Kind.LOCATE_STREAM, new Encoder(1).putEnum(stream).toBytes());
  }
}
