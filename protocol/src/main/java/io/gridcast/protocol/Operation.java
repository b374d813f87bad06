package io.gridcast.protocol;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/** One message of a request. */
public record Operation(Kind kind, byte[] payload) implements Encodable {
  /** An upper bound on the encoded size of an operation without its payload. */
  public static final int OVERHEAD_BYTES = 5;

  private static final Kind[] KINDS = Kind.values();

  /** What a replica does with the payload. */
  public enum Kind {
    /** Passes it to the state machine and, if that succeeds, adds it to the group stream. */
    UPDATE,
    /** Passes it to the state machine, read-only. */
    QUERY,
    /** Adds it to the group stream, without a call of the state machine. */
    MULTICAST,
    /** Removes the sender's outbox events that an {@link Acknowledgement} names. */
    ACKNOWLEDGE,
    /**
     * Returns the first retained and the next sequence number (two longs) of a {@link StreamId}.
     */
    LOCATE_STREAM,
    /** Administrators only: a client id, then the lowest generation (a long) that stays valid. */
    REVOKE,
    /** Like {@code REVOKE}, for a client that has a credential of that generation. */
    PROVISION,
    /** Administrators only: applies a {@link RosterUpdate}, which the hosts then keep. */
    UPDATE_ROSTER,
    /** Administrators only: returns a client id's roster entry as an operation, or no bytes. */
    READ_ROSTER,
    /**
     * Returns the checksums (ints) of the sender's outbox events that an {@link Acknowledgement}
     * names, and is refused like it.
     */
    READ_CHECKSUMS,
    /** Like {@code READ_CHECKSUMS}, but returns their {@link OutboxSequences}. */
    READ_SEQUENCES,
    /** Administrators only: a step of a backup or a restore. */
    TRANSFER,
    /**
     * Administrators only: returns a {@link RosterPage}, which follows a client id if there is one.
     */
    LIST_ROSTER
  }

  public static Operation readFrom(Decoder decoder) {
    return new Operation(
        decoder.getEnum(KINDS),
        decoder.getFixedBytes(Varint.readInt(decoder, "length", StateMachine.MAX_PAYLOAD_BYTES)));
  }

  @Override
  public void writeTo(Encoder encoder) {
    Varint.write(encoder.putEnum(kind), payload.length).putFixedBytes(payload);
  }
}
