package io.gridcast.grid.gateway;

import io.gridcast.grid.iec104.Asdu;
import io.gridcast.wormhole.api.BootClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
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

    /** How long after {@code unblockedAtNanos} a missing confirmation is expected. */
    long timeoutNanos;

    Entry(Asdu confirmation, boolean mirrorsRequest, boolean isUnresolved) {
      this.confirmation = confirmation;
      this.mirrorsRequest = mirrorsRequest;
      this.isUnresolved = isUnresolved;
      isTerminated = confirmation.describeRefusal() != null && !isUnresolved;
    }
  }

  /** The newest is first. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  private final long confirmationTimeoutNanos;

  /** The timeout of the last entry that has taken a confirmation from a command in progress. */
  private long takenTimeoutNanos;

  ConfirmationHistory(Duration confirmationTimeout) {
    confirmationTimeoutNanos = confirmationTimeout.toNanos();
  }

  /**
   * Ends the wait for each missing confirmation that no backlog explains. An outstation that has
   * confirmed a later command has also processed the earlier one, so a shorter timeout suffices.
   */
  void advanceTime(long nowNanos, boolean isReceiveWindowFull) {
    long timeoutNanos = confirmationTimeoutNanos;
    for (Entry entry : entries) {
      entry.timeoutNanos = Math.min(entry.timeoutNanos, timeoutNanos);
      if (!entry.isUnresolved) {
        timeoutNanos = Math.min(timeoutNanos, HELD_RESPONSE_TIMEOUT_NANOS);
      } else if (isReceiveWindowFull) {
        entry.unblockedAtNanos = nowNanos;
      } else if (nowNanos - entry.unblockedAtNanos >= entry.timeoutNanos) {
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
    addMissingConfirmation(expected, confirmationTimeoutNanos);
  }

  /**
   * Like {@link #addMissingConfirmation(Asdu)}, for a command whose only confirmation was taken for
   * an earlier one's. It gets the rest of that one's timeout: with a new one, each retry would take
   * the confirmation of the next.
   *
   * @param waitNanos the time since its write in which the receive window was not full
   */
  void addIgnoredConfirmation(Asdu expected, long waitNanos) {
    long minTimeoutNanos = Math.min(confirmationTimeoutNanos, HELD_RESPONSE_TIMEOUT_NANOS);
    addMissingConfirmation(expected, Math.max(takenTimeoutNanos, minTimeoutNanos) - waitNanos);
  }

  private void addMissingConfirmation(Asdu expected, long timeoutNanos) {
    addConfirmation(expected, expected, true);
    Entry entry = entries.getFirst();
    entry.isMissing = timeoutNanos > 0;
    entry.unblockedAtNanos = BootClock.getNanos();
    entry.timeoutNanos = timeoutNanos;
  }

  /**
   * Returns, once for each such command, whether {@code response} is its missing confirmation. The
   * outstation answers equal commands in order.
   *
   * @param request the command in progress, if {@code response} could also answer it
   */
  boolean takeMissingConfirmation(Asdu response, @Nullable Asdu request) {
    boolean mirrorsRequest = request != null && response.hasSameObjects(request);
    for (Entry entry : entries) {
      if (entry.isMissing
          // A mirrored time tag identifies the command.
          && (!mirrorsRequest || response.hasSameObjects(entry.confirmation))
          && response.isResponseTo(entry.confirmation)
          && (response.getCause() == entry.confirmation.getCause()
              || response.hasUnknownFieldCause())) {
        entry.isMissing = false;
        takenTimeoutNanos = request == null ? takenTimeoutNanos : entry.timeoutNanos;
        entry.isTerminated |= response.describeRefusal() != null;
        return true;
      }
    }
    return false;
  }

  void recordTermination(Asdu termination) {
    entries.stream()
        .filter(entry -> termination.hasSameObjects(entry.confirmation))
        .findFirst()
        .ifPresent(entry -> entry.isTerminated = true);
  }
}
