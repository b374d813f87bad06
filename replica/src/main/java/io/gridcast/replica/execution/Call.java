package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.timer.PendingTimer;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One call of the application.
 *
 * @param number identifies a queued call, and increases along the queue
 * @param payload a message's bytes, or an encoded view or timer
 * @param acknowledgers the clients that acknowledge events between the round's previous call and
 *     this one
 */
public record Call(
    long number, Kind kind, Origin origin, byte[] payload, List<ClientId> acknowledgers)
    implements Encodable {
  /** The number of a call that is not in the queue. */
  public static final long NOT_QUEUED = -1;

  private static final Kind[] KINDS = Kind.values();

  /** The method of the state machine. */
  public enum Kind {
    UPDATE,
    QUERY,
    VIEW,
    FOLLOW,
    TIMER;

    /** Returns the call that {@code operation} needs, or null if it is built in. */
    public static @Nullable Kind findFor(Operation operation) {
      byte[] payload = operation.payload();
      return switch (operation.kind()) {
        case UPDATE -> UPDATE;
        case QUERY -> QUERY;
        case LOCATE_STREAM -> Arrays.equals(payload, GROUP_STREAM_ID) ? FOLLOW : null;
        default -> null;
      };
    }

    public boolean canWrite() {
      return this == UPDATE || this == VIEW || this == TIMER;
    }
  }

  private static final byte[] GROUP_STREAM_ID = new Encoder(1).putEnum(StreamId.GROUP).toBytes();

  public static Call createUnqueued(Kind kind, Origin origin, byte[] payload) {
    return new Call(NOT_QUEUED, kind, origin, payload, List.of());
  }

  /** Returns the call of {@code mayFollowGroup} for a subscription, which is not in the log. */
  public static Call createSubscriptionCheck(ClientId client) {
    return createUnqueued(Kind.FOLLOW, new Origin(0, 0, 0, client), GROUP_STREAM_ID);
  }

  public Message toMessage() {
    return new Message(
        Objects.requireNonNull(origin.sender()),
        origin.logIndex(),
        origin.timestampMicros(),
        origin.epochMicros(),
        payload.clone());
  }

  public DueTimer toTimer() {
    return PendingTimer.decode(payload).toTimer(origin);
  }

  public Membership toMembership() {
    View view = Decoder.decode(payload, View::readFrom);
    List<Long> incarnations = new ArrayList<>();
    for (Member member : view.slots()) {
      incarnations.add(member.state() == Member.State.MEMBER ? member.incarnation() : 0);
    }
    return new Membership(view.number(), origin.logIndex(), origin.timestampMicros(), incarnations);
  }

  public static Call readFrom(Decoder decoder) {
    return new Call(
        decoder.getLong(),
        decoder.getEnum(KINDS),
        new Origin(
            decoder.getLong(),
            decoder.getLong(),
            decoder.getLong(),
            decoder.getBoolean() ? ClientIds.read(decoder) : null),
        decoder.getBytes(StateMachine.MAX_PAYLOAD_BYTES),
        decoder.getList(decoder.getRemaining(), ClientIds::read));
  }

  @Override
  public void writeTo(Encoder encoder) {
    ClientId sender = origin.sender();
    encoder.putLong(number).putEnum(kind).putLong(origin.logIndex());
    encoder.putLong(origin.timestampMicros()).putLong(origin.epochMicros());
    encoder.putBoolean(sender != null);
    if (sender != null) {
      ClientIds.write(encoder, sender);
    }
    encoder.putBytes(payload).putInt(acknowledgers.size());
    for (int index = 0; index < acknowledgers.size(); index++) {
      ClientIds.write(encoder, acknowledgers.get(index));
    }
  }
}
