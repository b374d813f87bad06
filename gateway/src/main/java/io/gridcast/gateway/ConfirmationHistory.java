package io.gridcast.gateway;

import io.gridcast.base.BootClock;
import io.gridcast.gateway.iec104.Asdu;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The recent confirmations of one connection, of which the outstation may send copies. */
final class ConfirmationHistory {
  private static final int RETAINED_CONFIRMATIONS = 64;

  /** An outstation sends a response that its window has held back within this time. */
  private static final long HELD_RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How a response relates to the last confirmation with the same objects. */
  enum Match {
    NONE,
    /** It has the time tag of an earlier command. */
    COPY,
    POSSIBLE_COPY,
    /** The earlier command was terminated or refused, so no termination of it is outstanding. */
    POSSIBLE_COPY_OF_TERMINATED
  }

  private static final class Entry {
    final Asdu confirmation;
    final boolean mirrorsRequest;

    /** Whether the command's genuine response, positive or negative, may still arrive. */
    final boolean isUnresolved;

    boolean isTerminated;

    /** Whether {@code confirmation} has not arrived yet. */
    boolean isMissing;

    /** Since when a missing confirmation has not been held back by a full receive window. */
    long unblockedAtNanos;

    /** Whether the command was given up with a confirmation that was taken for an earlier one's. */
    boolean isRetry;

    /** What is left of a retry's confirmation timeout. */
    long remainingNanos;

    /** The {@code totalUnblockedNanos} at which the first command of a retry chain was given up. */
    long chainStartNanos;

    Entry(Asdu confirmation, boolean mirrorsRequest, boolean isUnresolved) {
      this.confirmation = confirmation;
      this.mirrorsRequest = mirrorsRequest;
      this.isUnresolved = isUnresolved;
      isTerminated = confirmation.describeRefusal() != null && !isUnresolved;
    }

    boolean expects(Asdu response) {
      return isMissing
          && response.isResponseTo(confirmation)
          && (response.getCause() == confirmation.getCause() || response.hasUnknownFieldCause());
    }
  }

  /** The newest is first. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  private final long confirmationTimeoutNanos;

  private long polledAtNanos = BootClock.getNanos();

  /** The time of this connection in which the receive window was not full. */
  private long totalUnblockedNanos;

  ConfirmationHistory(Duration confirmationTimeout) {
    confirmationTimeoutNanos = confirmationTimeout.toNanos();
  }

  /**
   * Ends the wait for each missing confirmation that no backlog explains. An outstation that has
   * confirmed a later command has also processed the earlier one, so a shorter timeout suffices. A
   * retry may have been given up early, and always gets the rest of its own timeout.
   */
  void advanceTime(long nowNanos, boolean isReceiveWindowFull) {
    long timeoutNanos = confirmationTimeoutNanos;
    long unblockedNanos = isReceiveWindowFull ? 0 : nowNanos - polledAtNanos;
    polledAtNanos = nowNanos;
    totalUnblockedNanos += unblockedNanos;
    for (Entry entry : entries) {
      if (!entry.isUnresolved) {
        timeoutNanos = Math.min(timeoutNanos, HELD_RESPONSE_TIMEOUT_NANOS);
      } else if (entry.isRetry) {
        entry.remainingNanos -= unblockedNanos;
        entry.isMissing &= entry.remainingNanos > 0;
      } else if (isReceiveWindowFull) {
        entry.unblockedAtNanos = nowNanos;
      } else if (nowNanos - entry.unblockedAtNanos >= timeoutNanos) {
        entry.isMissing = false;
      }
    }
  }

  Match findMatch(Asdu response, Asdu request) {
    boolean isTermination = response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION;
    for (Entry entry : entries) {
      if (response.hasSameObjects(entry.confirmation)
          && (isTermination
              || entry.isUnresolved
              || response.causeOctet() == entry.confirmation.causeOctet())) {
        // An outstation that substitutes its own time tag may use the same one each time.
        if (entry.mirrorsRequest && !response.hasSameObjects(request)) {
          return Match.COPY;
        }
        return entry.isTerminated ? Match.POSSIBLE_COPY_OF_TERMINATED : Match.POSSIBLE_COPY;
      }
    }
    return Match.NONE;
  }

  void addConfirmation(Asdu confirmation, Asdu request, boolean isUnresolved) {
    entries.addFirst(new Entry(confirmation, confirmation.hasSameObjects(request), isUnresolved));
    if (entries.size() > RETAINED_CONFIRMATIONS) {
      entries.removeLast();
    }
  }

  /** Records the {@code expected} confirmation of a command that was given up without one. */
  void addMissingConfirmation(Asdu expected) {
    addConfirmation(expected, expected, true);
    entries.getFirst().isMissing = true;
    entries.getFirst().unblockedAtNanos = BootClock.getNanos();
    entries.getFirst().chainStartNanos = totalUnblockedNanos;
  }

  /**
   * Like {@link #addMissingConfirmation}, for a command whose only confirmation was taken for an
   * earlier one's. It gets the rest of its own timeout: with a new one, each retry would take the
   * confirmation of the next.
   *
   * @param waitNanos the time since its write in which the receive window was not full
   */
  void addIgnoredConfirmation(Asdu expected, long waitNanos) {
    addMissingConfirmation(expected);
    Entry entry = entries.getFirst();
    entries.stream()
        .skip(1)
        .filter(earlier -> earlier.isUnresolved && expected.isResponseTo(earlier.confirmation))
        .findFirst()
        .ifPresent(earlier -> entry.chainStartNanos = earlier.chainStartNanos);
    entry.isRetry = true;
    entry.remainingNanos = confirmationTimeoutNanos - waitNanos;
    entry.isMissing = entry.remainingNanos > 0;
  }

  /**
   * Returns whether {@code confirmation} would be taken for the missing one of a retry whose chain
   * has lasted for {@code minChainNanos}, excluding periods with a full receive window.
   */
  boolean expectsRetryConfirmation(Asdu confirmation, long minChainNanos) {
    return entries.stream()
        .filter(entry -> entry.isRetry && entry.expects(confirmation))
        .anyMatch(entry -> totalUnblockedNanos - entry.chainStartNanos >= minChainNanos);
  }

  /**
   * Returns, once for each such command, whether {@code response} is its missing confirmation. The
   * outstation answers equal commands in order.
   *
   * @param request the command in progress, if {@code response} could also answer it
   */
  boolean takeMissingConfirmation(Asdu response, @Nullable Asdu request) {
    boolean mirrorsRequest = request != null && response.hasSameObjects(request);
    for (Iterator<Entry> iterator = entries.descendingIterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      // A mirrored time tag identifies the command.
      if (entry.expects(response)
          && (!mirrorsRequest || response.hasSameObjects(entry.confirmation))) {
        entry.isMissing = false;
        entry.isTerminated |= response.describeRefusal() != null;
        iterator.forEachRemaining(this::restartTimeout);
        return true;
      }
    }
    return false;
  }

  /** An outstation that processes commands sequentially may only now begin a later one. */
  private void restartTimeout(Entry entry) {
    entry.unblockedAtNanos = polledAtNanos;
    entry.remainingNanos = confirmationTimeoutNanos;
  }

  void recordTermination(Asdu termination) {
    entries.stream()
        .filter(entry -> termination.hasSameObjects(entry.confirmation))
        .findFirst()
        .ifPresent(entry -> entry.isTerminated = true);
  }
}
