package io.gridcast.grid.gateway;

import io.gridcast.grid.iec104.Asdu;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** The recent confirmations of one connection, of which the outstation may send copies. */
final class ConfirmationHistory {
  /** A termination within this time of its confirmation does not wait for the equipment. */
  private static final long PROMPT_TERMINATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int RETAINED_CONFIRMATIONS = 64;

  /** How a response relates to the last confirmation with the same objects. */
  enum Match {
    NONE,
    /** It has the time tag of an earlier command. */
    COPY,
    POSSIBLE_COPY,
    /** The earlier command was terminated promptly, so a genuine confirmation will be, too. */
    POSSIBLE_COPY_OF_TERMINATED
  }

  private static final class Entry {
    final Asdu confirmation;
    final boolean mirrorsRequest;
    final long receivedAtNanos;
    boolean isTerminatedPromptly;

    Entry(Asdu confirmation, boolean mirrorsRequest, long receivedAtNanos) {
      this.confirmation = confirmation;
      this.mirrorsRequest = mirrorsRequest;
      this.receivedAtNanos = receivedAtNanos;
    }
  }

  /** The newest is first. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  Match findMatch(Asdu response, Asdu request) {
    boolean isTermination = response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION;
    for (Entry entry : entries) {
      if (response.hasSameObjects(entry.confirmation)
          && (isTermination || response.getCause() == entry.confirmation.getCause())) {
        // An outstation that substitutes its own time tag may use the same one each time.
        if (entry.mirrorsRequest && !response.hasSameObjects(request)) {
          return Match.COPY;
        }
        return entry.isTerminatedPromptly ? Match.POSSIBLE_COPY_OF_TERMINATED : Match.POSSIBLE_COPY;
      }
    }
    return Match.NONE;
  }

  void addConfirmation(Asdu confirmation, Asdu request, long receivedAtNanos) {
    entries.addFirst(
        new Entry(confirmation, confirmation.hasSameObjects(request), receivedAtNanos));
    if (entries.size() > RETAINED_CONFIRMATIONS) {
      entries.removeLast();
    }
  }

  void recordTermination(Asdu termination, long nowNanos) {
    entries.stream()
        .filter(entry -> termination.hasSameObjects(entry.confirmation))
        .findFirst()
        .ifPresent(
            entry ->
                entry.isTerminatedPromptly |=
                    nowNanos - entry.receivedAtNanos <= PROMPT_TERMINATION_NANOS);
  }
}
