package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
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
import io.gridcast.storage.StateStore;
import io.gridcast.worker.budget.Metered;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/** Carries out single operations and views, and confines the application's failures. */
final class OperationRunner {
  private static final byte[] NO_VALUE = new byte[0];

  private final StateMachine application;
  private final Metered stepMeter;
  private final StateStore store;
  private final Sessions sessions;
  private final Streams streams;
  private final WorkMeter meter;
  private final StateQuota quota;

  // Created once, since C1 allocates a capturing lambda through a call of the VM.
  private final BiFunction<byte[], BufferedTransaction, byte[]> updateCall;
  private final BiFunction<byte[], BufferedTransaction, byte[]> queryCall;

  OperationRunner(
      StateMachine application,
      StateStore store,
      Sessions sessions,
      Streams streams,
      WorkMeter meter,
      StateQuota quota) {
    this.application = application;
    this.stepMeter = Metered.getMeter(application);
    this.store = store;
    this.sessions = sessions;
    this.streams = streams;
    this.meter = meter;
    this.quota = quota;
    this.updateCall =
        (payload, state) ->
            application.applyUpdate(createMessage(payload, state.getOrigin()), state);
    this.queryCall =
        (payload, state) ->
            application.answerQuery(createMessage(payload, state.getOrigin()), state);
  }

  Outcome runOperation(Operation operation, ClientId sender, Origin origin) {
    byte[] payload = operation.payload();
    return switch (operation.kind()) {
      case UPDATE -> runUpdate(payload, origin);
      case QUERY -> callApplication(origin, false, queryCall, payload);
      case MULTICAST -> {
        streams.append(
            StreamKey.GROUP, origin, Event.Kind.MULTICAST, payload, Transaction.NO_EXPIRY);
        yield new Outcome(true, NO_VALUE);
      }
      case ACKNOWLEDGE, READ_CHECKSUMS, READ_SEQUENCES ->
          runBuiltIn(
              payload,
              Acknowledgement::readFrom,
              named -> acknowledgeEvents(sender, named, operation.kind()));
      case LOCATE_STREAM ->
          runBuiltIn(
              payload,
              decoder -> decoder.getEnum(StreamId.values()),
              id -> locateStream(sender, id));
      case REVOKE, PROVISION, UPDATE_ROSTER -> updateRoster(sender, operation);
      case READ_ROSTER ->
          sender.role() == Role.ADMINISTRATOR
              ? runBuiltIn(payload, ClientIds::read, this::readRosterEntry)
              : createFailure(sender + " is not an administrator");
    };
  }

  void runView(View view, Origin origin) {
    streams.append(StreamKey.GROUP, origin, Event.Kind.VIEW, view.encode(), Transaction.NO_EXPIRY);
    List<Long> incarnations = new ArrayList<>();
    for (Member member : view.slots()) {
      incarnations.add(member.state() == Member.State.MEMBER ? member.incarnation() : 0);
    }
    Membership membership =
        new Membership(view.number(), origin.logIndex(), origin.timestampMicros(), incarnations);
    callApplication(
        origin,
        true,
        (argument, transaction) -> {
          application.applyView(argument, transaction);
          return NO_VALUE;
        },
        membership);
  }

  /** For a subscription, which reaches each member at another point of the log. */
  boolean mayFollowGroupLocally(ClientId client) {
    stepMeter.setLocal(true);
    boolean isAllowed = mayFollowGroup(client);
    stepMeter.setLocal(false);
    return isAllowed;
  }

  void resetApplication() {
    stepMeter.resetFields();
  }

  long getResetNanos() {
    return stepMeter.getResetNanos();
  }

  private boolean mayFollowGroup(ClientId client) {
    return callApplication(
            new Origin(0, 0, 0, client),
            false,
            (follower, transaction) -> {
              if (!application.mayFollowGroup(follower)) {
                throw new RejectedMessageException("denied");
              }
              return NO_VALUE;
            },
            client)
        .succeeded();
  }

  private Outcome runUpdate(byte[] payload, Origin origin) {
    BufferedTransaction transaction = createTransaction(origin, meter);
    Outcome outcome = callApplication(transaction, true, updateCall, payload);
    if (outcome.succeeded()) {
      streams.append(
          StreamKey.GROUP,
          origin,
          Event.Kind.UPDATE,
          transaction.getStreamPayload(payload),
          Transaction.NO_EXPIRY);
    }
    return outcome;
  }

  private <T> Outcome callApplication(
      Origin origin,
      boolean isUpdate,
      BiFunction<T, BufferedTransaction, byte[]> call,
      T argument) {
    return callApplication(createTransaction(origin, meter), isUpdate, call, argument);
  }

  private <T> Outcome callApplication(
      BufferedTransaction transaction,
      boolean isUpdate,
      BiFunction<T, BufferedTransaction, byte[]> call,
      T argument) {
    Origin origin = transaction.getOrigin();
    stepMeter.setStepLimit(meter.getStepLimit(), meter.getToleratedSteps());
    Outcome outcome = runCall(isUpdate, call, argument, transaction);
    int stepCount = stepMeter.getUsedSteps();
    int repeatedStepCount = 0;
    if (stepMeter.getReloadNanos() == 0
        && (stepCount > meter.getStepLimit()
            || (origin.sender() != null && meter.needsRepetition(stepCount)))) {
      stepMeter.setStepLimit(meter.getStepLimit(), 0);
      Outcome repeated =
          runCall(isUpdate, call, argument, createTransaction(origin, meter.createScratchMeter()));
      repeatedStepCount = stepMeter.getUsedSteps();
      outcome = stepMeter.getReloadNanos() > 0 ? repeated : outcome;
    }
    if (stepMeter.getReloadNanos() > 0) {
      meter.chargeAbortedCall(stepMeter.getReloadNanos());
    } else {
      meter.chargeSteps(stepCount, repeatedStepCount);
    }
    if (isUpdate && outcome.succeeded()) {
      try {
        transaction.chargeQuota();
      } catch (RejectedMessageException e) {
        return createFailure(String.valueOf(e.getMessage()));
      }
      transaction.commit();
    }
    return outcome;
  }

  private BufferedTransaction createTransaction(Origin origin, WorkMeter callMeter) {
    return new BufferedTransaction(store, streams, sessions.getRoster(), callMeter, quota, origin);
  }

  private static <T> Outcome runCall(
      boolean isUpdate,
      BiFunction<T, BufferedTransaction, byte[]> call,
      T argument,
      BufferedTransaction transaction) {
    Outcome outcome;
    try {
      byte[] result = call.apply(argument, transaction);
      transaction.checkLength(
          "resultLength",
          result.length,
          isUpdate ? StateMachine.MAX_UPDATE_RESULT_BYTES : StateMachine.MAX_QUERY_RESULT_BYTES);
      outcome = new Outcome(true, result.clone());
    } catch (RejectedMessageException e) {
      outcome = createFailure(String.valueOf(e.getMessage()));
    } catch (VirtualMachineError e) {
      throw e; // Local to this process, so it must not become a replicated result.
    } catch (Throwable e) {
      outcome = createFailure("the application threw " + e.getClass().getName());
    }
    transaction.throwStoreFailure();
    RejectedMessageException rejection = transaction.getRejection();
    return rejection == null ? outcome : createFailure(String.valueOf(rejection.getMessage()));
  }

  private static <T> Outcome runBuiltIn(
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
    if (id == StreamId.GROUP && !mayFollowGroup(sender)) {
      return createFailure(sender + " may not follow the group stream");
    }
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
    return runBuiltIn(
        operation.payload(),
        decoder ->
            operation.kind() == Operation.Kind.UPDATE_ROSTER
                ? RosterUpdate.readFrom(decoder).getEntries()
                : List.of(RosterEntry.readFrom(decoder, operation.kind())),
        entries -> {
          entries.forEach(sessions::applyRosterEntry);
          return new Outcome(true, NO_VALUE);
        });
  }

  private static Message createMessage(byte[] payload, Origin origin) {
    ClientId sender = Objects.requireNonNull(origin.sender());
    return new Message(
        sender, origin.logIndex(), origin.timestampMicros(), origin.epochMicros(), payload.clone());
  }

  static Outcome createFailure(String reason) {
    int maxLength = StateMachine.MAX_UPDATE_RESULT_BYTES / 3; // A char takes at most 3 bytes.
    return new Outcome(
        false,
        reason.substring(0, Math.min(reason.length(), maxLength)).getBytes(StandardCharsets.UTF_8));
  }
}
