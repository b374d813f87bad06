package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.OutboxSequences;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.replica.execution.session.Sessions;
import io.gridcast.replica.execution.snapshot.AdoptionState;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.replica.execution.timer.Timers;
import io.gridcast.storage.RowStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Changes the state by single built-in operations, and by the effects of single calls. */
public final class OperationRunner {
  private static final byte[] NO_VALUE = new byte[0];

  private final RowStore store;
  private final Sessions sessions;
  private final Streams streams;
  private final StateQuota quota;
  private final Timers timers;
  private final AdoptionState adoption;

  OperationRunner(
      RowStore store,
      Sessions sessions,
      Streams streams,
      StateQuota quota,
      Timers timers,
      AdoptionState adoption) {
    this.adoption = adoption;
    this.store = store;
    this.sessions = sessions;
    this.streams = streams;
    this.quota = quota;
    this.timers = timers;
  }

  Outcome runBuiltIn(Operation operation, ClientId sender, Origin origin) {
    byte[] payload = operation.payload();
    return switch (operation.kind()) {
      case UPDATE, QUERY ->
          throw new IllegalArgumentException("kind=" + operation.kind() + " is not built in");
      case MULTICAST -> {
        streams.append(
            StreamKey.GROUP, origin, Event.Kind.MULTICAST, payload, Transaction.NO_EXPIRY);
        yield new Outcome(true, NO_VALUE);
      }
      case ACKNOWLEDGE, READ_CHECKSUMS, READ_SEQUENCES ->
          runWithArgument(
              payload,
              Acknowledgement::readFrom,
              named -> acknowledgeEvents(sender, named, operation.kind()));
      case LOCATE_STREAM ->
          runWithArgument(
              payload,
              decoder -> decoder.getEnum(StreamId.values()),
              id -> locateStream(sender, id));
      case REVOKE, PROVISION, UPDATE_ROSTER -> updateRoster(sender, operation);
      case TRANSFER ->
          sender.role() == Role.ADMINISTRATOR
              ? runWithArgument(
                  payload,
                  TransferOrder::readFrom,
                  order ->
                      adoption.answerOrder(order, sessions.getRoster(), origin.timestampMicros()))
              : createFailure(sender + " is not an administrator");
      case LIST_ROSTER ->
          sender.role() == Role.ADMINISTRATOR
              ? runWithArgument(
                  payload,
                  decoder ->
                      payload.length == 0
                          ? Optional.<ClientId>empty()
                          : Optional.of(ClientIds.read(decoder)),
                  after ->
                      new Outcome(true, sessions.getRoster().readPage(after.orElse(null)).encode()))
              : createFailure(sender + " is not an administrator");
      case READ_ROSTER ->
          sender.role() == Role.ADMINISTRATOR
              ? runWithArgument(payload, ClientIds::read, this::readRosterEntry)
              : createFailure(sender + " is not an administrator");
    };
  }

  /**
   * Applies the effects of {@code call} at the entry of {@code origin}, and returns its outcome.
   */
  Outcome applyEffects(Call call, Effects effects, Origin origin) {
    return switch (call.kind()) {
      case UPDATE, TIMER -> applyChanges(call, effects, origin);
      case QUERY -> effects.outcome;
      case VIEW -> {
        streams.append(
            StreamKey.GROUP, origin, Event.Kind.VIEW, call.payload(), Transaction.NO_EXPIRY);
        yield applyChanges(call, effects, origin);
      }
      case FOLLOW -> {
        ClientId sender = Objects.requireNonNull(origin.sender());
        yield effects.outcome.succeeded()
            ? locateStream(sender, StreamId.GROUP)
            : createFailure(sender + " may not follow the group stream");
      }
    };
  }

  private Outcome applyChanges(Call call, Effects effects, Origin origin) {
    if (call.number() != Call.NOT_QUEUED && !makeRoom(effects.emissions, call.origin())) {
      return createFailure("not applied: the call's events do not fit their outbox");
    }
    Outcome outcome = effects.chargeQuota(quota, origin.sender()).outcome;
    if (!outcome.succeeded()) {
      return outcome;
    }
    effects.applyWrites(store);
    if (effects.timerChanges != null) {
      effects.timerChanges.applyChanges(call, timers::replaceTimer);
    }
    // The events of a replayed call that precedes an outage must not be live after it.
    long maxExpiryMicros =
        call.origin().epochMicros() < origin.epochMicros()
            ? origin.epochMicros() - 1
            : Long.MAX_VALUE;
    for (int index = 0; index < effects.emissions.size(); index++) {
      effects.emissions.get(index).limitExpiry(maxExpiryMicros).appendTo(streams, origin);
    }
    if (effects.isUrgent) {
      streams.markUrgent();
    }
    if (effects.isKeptRejection) {
      return new Outcome(false, outcome.value());
    }
    if (call.kind() == Call.Kind.UPDATE) {
      byte[] payload = effects.streamPayload == null ? call.payload() : effects.streamPayload;
      streams.append(StreamKey.GROUP, origin, Event.Kind.UPDATE, payload, Transaction.NO_EXPIRY);
    }
    return outcome;
  }

  /** Drops the expired events that a worker has dropped from its overlay. */
  private boolean makeRoom(List<Effects.Emission> emissions, Origin callOrigin) {
    if (emissions.isEmpty()) {
      return true;
    }
    Map<StreamKey, Integer> eventCounts = new HashMap<>();
    Map<StreamKey, Integer> payloadBytes = new HashMap<>();
    for (Effects.Emission emission : emissions) {
      StreamKey stream = emission.stream();
      if (stream.id() == StreamId.OUTBOX
          && !streams.makeRoom(
              stream,
              eventCounts.merge(stream, 1, Integer::sum),
              payloadBytes.merge(stream, emission.payload().length, Integer::sum),
              callOrigin)) {
        return false;
      }
    }
    return true;
  }

  private static <T> Outcome runWithArgument(
      byte[] payload, Function<Decoder, T> reader, Function<T, Outcome> action) {
    T argument;
    try {
      argument = Decoder.decode(payload, reader);
    } catch (MalformedDataException e) {
      return createFailure("malformed payload: " + e.getMessage());
    }
    return action.apply(argument);
  }

  /** A dry run removes nothing, and returns the checksums of the events that it would remove. */
  private Outcome acknowledgeEvents(
      ClientId sender, Acknowledgement acknowledgement, Operation.Kind kind) {
    long sequence = acknowledgement.lastSequence();
    StreamKey outbox = StreamKey.resolve(StreamId.OUTBOX, sender);
    long nextSequence = streams.getExtent(outbox).nextSequence();
    if (sequence >= nextSequence) { // A position of another history would drop unread events.
      return createFailure(
          "sequence="
              + sequence
              + " is past the end of the outbox, whose next sequence is "
              + nextSequence);
    }
    Encoder checksums = new Encoder(0);
    List<Long> sequences = new ArrayList<>();
    Predicate<Event> isRemoved =
        event -> {
          if (kind == Operation.Kind.READ_CHECKSUMS) {
            checksums.putInt(Acknowledgement.computeChecksum(event));
          } else if (kind == Operation.Kind.READ_SEQUENCES) {
            sequences.add(event.sequence());
          }
          return kind == Operation.Kind.ACKNOWLEDGE;
        };
    return streams.acknowledgeEvents(sender, acknowledgement, isRemoved)
        ? new Outcome(
            true,
            kind == Operation.Kind.READ_SEQUENCES
                ? new OutboxSequences(sequences).encode()
                : checksums.toBytes())
        : createFailure(
            "sequence="
                + sequence
                + " is not the acknowledged event: a restore or a replay has reused its number");
  }

  private Outcome locateStream(ClientId sender, StreamId id) {
    Streams.Extent extent = streams.getExtent(StreamKey.resolve(id, sender));
    return new Outcome(
        true,
        new Encoder(16).putLong(extent.firstSequence()).putLong(extent.nextSequence()).toBytes());
  }

  private Outcome readRosterEntry(ClientId client) {
    RosterEntry entry = sessions.getRoster().findEntry(client);
    return new Outcome(true, entry == null ? NO_VALUE : entry.toOperation().encode());
  }

  private Outcome updateRoster(ClientId sender, Operation operation) {
    if (sender.role() != Role.ADMINISTRATOR) {
      return createFailure(sender + " is not an administrator");
    }
    return runWithArgument(
        operation.payload(),
        decoder -> readRosterEntries(decoder, operation.kind()),
        entries -> {
          // The previous entry tells concurrent commands which of them was first.
          Outcome outcome =
              operation.kind() == Operation.Kind.PROVISION
                  ? readRosterEntry(entries.get(0).client())
                  : new Outcome(true, NO_VALUE);
          entries.forEach(sessions::applyRosterEntry);
          return outcome;
        });
  }

  public static List<RosterEntry> readRosterEntries(Decoder decoder, Operation.Kind kind) {
    return kind == Operation.Kind.UPDATE_ROSTER
        ? RosterUpdate.readFrom(decoder).getEntries()
        : List.of(RosterEntry.readFrom(decoder, kind));
  }

  public static Outcome createFailure(String reason) {
    int maxLength = StateMachine.MAX_UPDATE_RESULT_BYTES / 3; // A char takes at most 3 bytes.
    return new Outcome(
        false,
        reason.substring(0, Math.min(reason.length(), maxLength)).getBytes(StandardCharsets.UTF_8));
  }
}
