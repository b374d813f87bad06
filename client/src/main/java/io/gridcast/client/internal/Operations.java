package io.gridcast.client.internal;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.StreamId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Builds the operations that the replicas themselves interpret. */
public final class Operations {
  private Operations() {}

  /** Removes the sender's outbox events through {@code sequence}. */
  public static Operation createAcknowledge(long sequence) {
    return createAcknowledge(Acknowledgement.createCumulative(sequence));
  }

  public static Operation createAcknowledge(Acknowledgement acknowledgement) {
    return new Operation(Operation.Kind.ACKNOWLEDGE, acknowledgement.encode());
  }

  public static Operation createChecksumRead(Acknowledgement range) {
    return new Operation(Operation.Kind.READ_CHECKSUMS, range.encode());
  }

  /** Asks for the first retained and the next sequence number of {@code stream}. */
  public static Operation createLocate(StreamId stream) {
    return new Operation(Operation.Kind.LOCATE_STREAM, new Encoder(1).putEnum(stream).toBytes());
  }

  public static Operation createRosterRead(ClientId client) {
    return new Operation(
        Operation.Kind.READ_ROSTER, ClientIds.write(new Encoder(8), client).toBytes());
  }

  public static Operation createRosterList(@Nullable ClientId after) {
    return new Operation(
        Operation.Kind.LIST_ROSTER,
        after == null ? new byte[0] : ClientIds.write(new Encoder(8), after).toBytes());
  }

  public static Optional<RosterEntry> decodeRosterEntry(byte[] value) {
    if (value.length == 0) {
      return Optional.empty();
    }
    Operation entry = Decoder.decode(value, Operation::readFrom);
    return Optional.of(
        Decoder.decode(entry.payload(), decoder -> RosterEntry.readFrom(decoder, entry.kind())));
  }
}
