package io.gridcast.simulator.check;

import io.gridcast.api.Transaction;
import io.gridcast.protocol.Event;
import java.util.Arrays;
import java.util.List;

/** Checks that a subscriber gets exactly the events that were emitted, once each and in order. */
public final class StreamChecker {
  private final String name;
  private final List<ReferenceState.EmittedEvent> emitted;
  private final boolean isOutbox;
  private long nextSequence = 1;

  /** Earlier events were delivered in a previous history, and may have been acknowledged. */
  private long firstUndeliveredSequence;

  private boolean isCursorDiscarded;

  StreamChecker(String name, List<ReferenceState.EmittedEvent> emitted, boolean isOutbox) {
    this.name = name;
    this.emitted = emitted;
    this.isOutbox = isOutbox;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  /** Returns whether every event so far was delivered or reported as a gap. */
  public boolean isComplete() {
    return nextSequence > emitted.size();
  }

  /** Returns whether a truncation has discarded a delivered event since the last restart. */
  public boolean isCursorDiscarded() {
    return isCursorDiscarded;
  }

  /** Call it once the discarded events are removed from {@code emitted}. */
  void recordTruncation() {
    isCursorDiscarded |= nextSequence - 1 > emitted.size();
  }

  public void checkEvent(Event event) {
    if (event.sequence() != nextSequence || isComplete()) {
      throw Invariant.RIGHT_ANSWERS.createViolation(
          "%s delivered sequence=%d, expected %d of %d emitted",
          name, event.sequence(), nextSequence, emitted.size());
    }
    ReferenceState.EmittedEvent expected = getEmitted(nextSequence++);
    byte[] payload = event.kind() == Event.Kind.VIEW ? new byte[0] : event.payload();
    if (!Arrays.equals(payload, expected.payload())
        || event.expiryMicros() != expected.expiryMicros()) {
      throw Invariant.RIGHT_ANSWERS.createViolation(
          "%s delivered a forged event at sequence=%d", name, event.sequence());
    }
  }

  /** An outbox may drop only events that expire. No stream may skip events that do not exist. */
  public void checkGap(long firstMissing, long endSequence) {
    if (firstMissing != nextSequence || endSequence > emitted.size() + 1L) {
      throw Invariant.RIGHT_ANSWERS.createViolation(
          "%s reported a gap %d..%d at nextSequence=%d of %d emitted",
          name, firstMissing, endSequence, nextSequence, emitted.size());
    }
    for (; nextSequence < endSequence; nextSequence++) {
      if (isOutbox
          && nextSequence >= firstUndeliveredSequence
          && getEmitted(nextSequence).expiryMicros() == Transaction.NO_EXPIRY) {
        throw Invariant.DURABILITY.createViolation(
            "%s lost the unacknowledged sequence=%d", name, nextSequence);
      }
    }
  }

  /** A new history repeats the events that the stream retains. */
  public void restartAt(long sequence) {
    checkGap(nextSequence, sequence);
    firstUndeliveredSequence = Math.max(firstUndeliveredSequence, nextSequence);
    nextSequence = sequence;
    isCursorDiscarded = false;
  }

  private ReferenceState.EmittedEvent getEmitted(long sequence) {
    return emitted.get((int) sequence - 1);
  }

  @Override
  public String toString() {
    return name + " at " + (nextSequence - 1) + " of " + emitted.size();
  }
}
