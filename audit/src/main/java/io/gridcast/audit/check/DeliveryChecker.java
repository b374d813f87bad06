package io.gridcast.audit.check;

import io.gridcast.api.ClientId;
import io.gridcast.audit.check.OrderChecker.AppliedWrite;
import io.gridcast.audit.history.Call;
import io.gridcast.audit.history.Delivery;
import io.gridcast.audit.history.Subscriber;
import io.gridcast.protocol.StreamId;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that each subscriber got exactly the applied writes that are meant for it. */
final class DeliveryChecker {
  /** The default {@code retention_s}. */
  static final long RETENTION_MICROS = 900_000_000;

  /** A stream evicts events from seven eighths of the default {@code stream_mib}. */
  private static final long RETENTION_BYTES = 56L << 20;

  /** Half of a stream is divided among its senders, and can hold events of any age. */
  private static final long SENDER_SHARES_BYTES = 32L << 20;

  /** An upper bound on the size of a recorded event, without its call's payload. */
  private static final int MAX_EVENT_BYTES = 512;

  /** An upper bound on a page of a stream. The last eviction can pass its target by one. */
  private static final long MAX_PAGE_BYTES = 128 << 10;

  private final GroupHistory history;
  private final Verdict verdict;
  private final List<AppliedWrite> writes;
  private final Map<Long, Long> numbersByCallId;
  private final long lastEvictableSequence;

  DeliveryChecker(
      GroupHistory history,
      Verdict verdict,
      List<AppliedWrite> writes,
      Map<Long, Long> numbersByCallId) {
    this.history = history;
    this.verdict = verdict;
    this.writes = writes;
    this.numbersByCallId = numbersByCallId;
    lastEvictableSequence = findLastEvictableSequence(writes);
  }

  /** Returns the sequence of the newest write that a full stream may have evicted, or 0. */
  private static long findLastEvictableSequence(List<AppliedWrite> writes) {
    long byteCount = 0;
    long sequence = 0;
    for (int index = writes.size() - 1; index >= 0; index--) {
      AppliedWrite write = writes.get(index);
      byteCount += MAX_EVENT_BYTES + write.call().payloadLength();
      if (sequence == 0 && byteCount > RETENTION_BYTES - SENDER_SHARES_BYTES) {
        sequence = write.event().sequence();
      }
    }
    return byteCount > RETENTION_BYTES ? sequence : 0;
  }

  void checkSubscriber(Subscriber subscriber) {
    String name = subscriber.formatName();
    Map<Long, AppliedWrite> expectedWrites = new LinkedHashMap<>();
    writes.stream()
        .filter(write -> isRecipient(subscriber, write.call()))
        .forEach(write -> expectedWrites.put(write.call().id(), write));
    Set<Long> deliveredIds = new HashSet<>();
    long lastSequence = 0;
    for (Delivery delivery :
        subscriber.deliveries().stream().filter(Delivery::isMessage).toList()) {
      Call call = history.findWrite(delivery);
      AppliedWrite write = call == null ? null : expectedWrites.get(call.id());
      verdict.checkCondition(
          Promise.NO_FORGERY,
          write != null && matchesWrite(subscriber, delivery, write),
          "an event matches no applied write for this recipient",
          name,
          delivery);
      if (write != null) {
        verdict.checkCondition(
            Promise.NO_DUPLICATE,
            deliveredIds.add(write.call().id()),
            "a write was delivered twice",
            name,
            delivery);
        verdict.checkCondition(
            Promise.ONE_ORDER,
            write.event().sequence() >= lastSequence,
            "the order differs from that of the group stream",
            name,
            delivery);
        lastSequence = write.event().sequence();
        checkExpiry(subscriber, delivery, write);
      }
    }
    List<Delivery> gaps =
        subscriber.deliveries().stream()
            .filter(delivery -> delivery.type() == Delivery.Type.GAP)
            .toList();
    long droppableCount = gaps.stream().mapToLong(gap -> gap.number() - gap.sequence()).sum();
    long evictableSequence =
        isStreamFull(subscriber, gaps, expectedWrites.values(), deliveredIds)
            ? lastEvictableSequence
            : 0;
    for (AppliedWrite write : expectedWrites.values()) {
      boolean accounted =
          deliveredIds.contains(write.call().id())
              || (mayDrop(subscriber, gaps, write, evictableSequence) && droppableCount-- > 0);
      verdict.checkCondition(Promise.NO_LOSS, accounted, "a write was not delivered", name, write);
    }
  }

  /**
   * Returns whether the stream may still hold {@link #RETENTION_BYTES}, below which it evicts
   * nothing. Events before the subscription's start, and those dropped by age, count as held.
   */
  private static boolean isStreamFull(
      Subscriber subscriber,
      List<Delivery> gaps,
      Collection<AppliedWrite> expectedWrites,
      Set<Long> deliveredIds) {
    long viewCount =
        subscriber.deliveries().stream()
            .filter(event -> event.type() == Delivery.Type.VIEW)
            .count();
    long heldBytes = subscriber.startSequence() * MAX_PAGE_BYTES + viewCount * MAX_EVENT_BYTES;
    long lastEvictedBytes = 0;
    for (AppliedWrite write : expectedWrites) {
      long byteCount = (long) MAX_EVENT_BYTES + write.call().payloadLength();
      if (deliveredIds.contains(write.call().id()) || isBeyondRetentionTime(gaps, write)) {
        heldBytes += byteCount;
      } else {
        lastEvictedBytes = byteCount;
      }
    }
    return heldBytes + lastEvictedBytes > RETENTION_BYTES;
  }

  private boolean matchesWrite(Subscriber subscriber, Delivery delivery, AppliedWrite write) {
    long expectedNumber =
        subscriber.stream() == StreamId.GROUP
            ? 0
            : numbersByCallId.getOrDefault(write.call().id(), delivery.number());
    return delivery.sender().equals(write.call().client())
        && delivery.logIndex() == write.event().logIndex()
        && delivery.number() == expectedNumber;
  }

  private void checkExpiry(Subscriber subscriber, Delivery delivery, AppliedWrite write) {
    if (subscriber.stream() != StreamId.OUTBOX) {
      verdict.checkCondition(
          Promise.NO_LOSS,
          delivery.type() == Delivery.Type.EVENT,
          "an event without an expiry was reported as expired",
          subscriber.formatName(),
          delivery);
    } else if (delivery.type() == Delivery.Type.EVENT) {
      verdict.checkCondition(
          Promise.EXPIRY,
          delivery.receiveMicros() <= write.computeCommandExpiry() + Checker.CLOCK_TOLERANCE_MICROS,
          "an expired command was delivered as live",
          subscriber.formatName(),
          delivery);
    }
  }

  /**
   * A live subscriber may miss only expired commands. A replay may also miss acknowledged commands,
   * and events beyond a shared stream's retention.
   */
  private static boolean mayDrop(
      Subscriber subscriber, List<Delivery> gaps, AppliedWrite write, long evictableSequence) {
    if (subscriber.stream() == StreamId.OUTBOX) {
      return subscriber.replay() || hasGapAfter(gaps, write.computeCommandExpiry());
    }
    return subscriber.replay()
        && (write.event().sequence() <= evictableSequence || isBeyondRetentionTime(gaps, write));
  }

  private static boolean isBeyondRetentionTime(List<Delivery> gaps, AppliedWrite write) {
    return hasGapAfter(gaps, write.event().timestampMicros() + RETENTION_MICROS);
  }

  private static boolean hasGapAfter(List<Delivery> gaps, long timeMicros) {
    return gaps.stream()
        .anyMatch(gap -> gap.receiveMicros() + Checker.CLOCK_TOLERANCE_MICROS >= timeMicros);
  }

  private static boolean isRecipient(Subscriber subscriber, Call call) {
    return switch (subscriber.stream()) {
      case GROUP -> true;
      case ROLE -> call.kind() == Call.Kind.ALARM;
      case OUTBOX ->
          call.kind() == Call.Kind.COMMAND
              && subscriber.client().equals(ClientId.ofSubstation(call.substation()).toString());
    };
  }
}
