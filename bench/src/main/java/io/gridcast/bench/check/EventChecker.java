package io.gridcast.bench.check;

import io.gridcast.api.ClientId;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.Delivery;
import io.gridcast.bench.history.EventContent;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.protocol.StreamId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that each subscriber received exactly the events that the calls imply, once, in order. */
final class EventChecker {
  /** The completion time of a call that a receiver did not accept. */
  static final long NOT_DELIVERED = Long.MAX_VALUE;

  static final long COMMAND_LIFETIME_MICROS = Command.DEFAULT_LIFETIME_MILLIS * 1000L;

  private final ViolationLog violations;
  private final Set<Integer> unrecordedSubstations;
  private final List<Integer> consoles;
  private final Map<Subscriber, Map<EventContent, Call>> expectedEvents = new LinkedHashMap<>();
  private final Map<List<Long>, ClientId> commandSenders = new HashMap<>();
  private final Set<Integer> unknownCallChecksums = new HashSet<>();
  private final Map<Long, EventContent> alarmsBySequence = new HashMap<>();
  private final Map<Long, Long> deliveryMicrosByCall = new HashMap<>();

  private record Subscriber(ClientId client, StreamId stream) {}

  EventChecker(
      Set<Integer> unrecordedSubstations, List<Integer> consoles, ViolationLog violations) {
    this.unrecordedSubstations = unrecordedSubstations;
    this.consoles = consoles;
    this.violations = violations;
  }

  /** Notes a call whose outcome is unknown: its event may or may not arrive. */
  void addUnknownCall(Call call) {
    unknownCallChecksums.add(call.invocation().checksum());
  }

  /** Notes the events of the next applied call in the agreed order. */
  void addAppliedCall(Call call) {
    int substation = call.invocation().substation();
    switch (call.getKind()) {
      case ALARM ->
          consoles.forEach(
              console ->
                  expectEvent(
                      ClientId.ofConsole(console), StreamId.ROLE, EventContent.Kind.ALARM, call));
      case COMMAND -> {
        commandSenders.put(identifyCommand(call), call.invocation().client());
        expectEvent(
            ClientId.ofSubstation(substation), StreamId.OUTBOX, EventContent.Kind.COMMAND, call);
      }
      case COMMAND_RESULT -> {
        ClientId console = commandSenders.get(identifyCommand(call));
        if (console == null) {
          addUnknownCall(call); // It reports a command whose own outcome is unknown.
        } else if (Receipts.hasResult(call, CommandResult.Receipt.DELIVERED)) {
          expectEvent(console, StreamId.OUTBOX, EventContent.Kind.COMMAND_RESULT, call);
        }
      }
      default -> {}
    }
  }

  /** Checks all deliveries of the group, once every call has been added. */
  void checkDeliveries(List<Delivery> deliveries) {
    Map<Subscriber, List<Delivery>> received = new LinkedHashMap<>();
    expectedEvents.keySet().forEach(subscriber -> received.put(subscriber, new ArrayList<>()));
    for (Delivery delivery : deliveries) {
      Subscriber subscriber = new Subscriber(delivery.receiver(), delivery.stream());
      received.computeIfAbsent(subscriber, unused -> new ArrayList<>()).add(delivery);
    }
    received.forEach(
        (subscriber, stream) -> {
          checkSequenceNumbers(stream);
          if (subscriber.stream != StreamId.GROUP) {
            checkContents(subscriber, stream);
          }
        });
  }

  /** Returns when the sender and all receivers had accepted an applied call, or NOT_DELIVERED. */
  long getCompletionMicros(Call call) {
    return Math.max(
        call.answeredMicros(), deliveryMicrosByCall.getOrDefault(call.getId(), Long.MIN_VALUE));
  }

  static List<Long> identifyCommand(Call call) {
    return List.of((long) call.invocation().substation(), Receipts.getNumber(call));
  }

  private void expectEvent(ClientId receiver, StreamId stream, EventContent.Kind kind, Call call) {
    Invocation invocation = call.invocation();
    expectedEvents
        .computeIfAbsent(new Subscriber(receiver, stream), unused -> new LinkedHashMap<>())
        .put(
            new EventContent(
                kind,
                invocation.substation(),
                Receipts.getNumber(call),
                call.logIndex(),
                invocation.checksum()),
            call);
  }

  private void checkSequenceNumbers(List<Delivery> stream) {
    // Only the group stream is not followed from its first event.
    long expectedSequence =
        !stream.isEmpty() && stream.get(0).stream() == StreamId.GROUP
            ? stream.get(0).sequence()
            : 1;
    for (Delivery delivery : stream) {
      if (delivery.sequence() != expectedSequence) {
        long shownSequence = expectedSequence;
        violations.add(
            Kind.REORDERED_EVENT, () -> delivery + " arrived instead of sequence=" + shownSequence);
      }
      expectedSequence = delivery.nextSequence();
      if (delivery.stream() == StreamId.ROLE && delivery.status() != Delivery.Status.GAP) {
        EventContent other = alarmsBySequence.putIfAbsent(delivery.sequence(), delivery.content());
        if (other != null && !other.equals(delivery.content())) {
          violations.add(
              Kind.REORDERED_EVENT, () -> delivery + " is " + other + " for another console");
        }
      }
    }
  }

  private void checkContents(Subscriber subscriber, List<Delivery> stream) {
    Map<EventContent, Call> expected = expectedEvents.getOrDefault(subscriber, Map.of());
    Set<EventContent> seen = new HashSet<>();
    Map<ClientId, Call> previousBySender = new HashMap<>();
    long previousLogIndex = 0;
    for (Delivery delivery : stream) {
      Call cause = expected.get(delivery.content());
      if (delivery.status() == Delivery.Status.GAP
          || unrecordedSubstations.contains(delivery.content().substation())) {
        continue;
      }
      if (cause == null || delivery.receivedMicros() < cause.invocation().sentMicros()) {
        if (!unknownCallChecksums.contains(delivery.content().checksum())) {
          violations.add(Kind.FORGED_EVENT, () -> "no applied call caused " + delivery);
        }
      } else if (!seen.add(delivery.content())) {
        violations.add(Kind.DUPLICATED_EVENT, () -> delivery + " repeats the event of " + cause);
      } else {
        Call previous = previousBySender.put(cause.invocation().client(), cause);
        if (cause.logIndex() < previousLogIndex
            || (previous != null && previous.getId() > cause.getId())) {
          violations.add(Kind.REORDERED_EVENT, () -> delivery + " was overtaken; it is " + cause);
        }
        previousLogIndex = cause.logIndex();
        boolean isAccepted = delivery.status() == Delivery.Status.ACCEPTED;
        recordDelivery(cause, isAccepted ? delivery.receivedMicros() : NOT_DELIVERED);
      }
    }
    checkMissingEvents(
        subscriber,
        expected.entrySet().stream()
            .filter(entry -> !seen.contains(entry.getKey()))
            .map(Map.Entry::getValue)
            .toList(),
        stream);
  }

  /** Only a command may be missing, and only if a gap, reported after its expiry, covers it. */
  private void checkMissingEvents(Subscriber subscriber, List<Call> causes, List<Delivery> stream) {
    Deque<Long> gapMicros = new ArrayDeque<>();
    for (Delivery gap : stream) {
      if (gap.status() == Delivery.Status.GAP) {
        long length = Math.min(gap.nextSequence() - gap.sequence(), causes.size());
        gapMicros.addAll(Collections.nCopies((int) Math.max(0, length), gap.receivedMicros()));
      }
    }
    for (Call cause : causes) {
      recordDelivery(cause, NOT_DELIVERED);
      Long reportedMicros = gapMicros.poll();
      if (cause.getKind() != Invocation.Kind.COMMAND
          || reportedMicros == null
          || reportedMicros < Receipts.getEarliestExpiryMicros(cause)) {
        violations.add(
            Kind.LOST_EVENT, () -> subscriber.client + " never received the event of " + cause);
      }
    }
  }

  private void recordDelivery(Call cause, long timeMicros) {
    deliveryMicrosByCall.merge(cause.getId(), timeMicros, Math::max);
  }
}
