package io.gridcast.gateway.outstation;

import java.util.EnumSet;
import java.util.Set;

/**
 * The behaviours in which outstations differ.
 *
 * @param sendWindow k: sent I frames that may be unacknowledged
 */
public record OutstationVariant(
    EventBuffer eventBuffer,
    TimeTags timeTags,
    Confirmations confirmations,
    int sendWindow,
    Set<Deviation> deviations) {
  public static final OutstationVariant DEFAULT =
      new OutstationVariant(EventBuffer.SHARED, TimeTags.EXACT, Confirmations.SINGLE, 12, Set.of());

  private static final int MAX_SEND_WINDOW = 32_767;

  /** What becomes of an event that no connection has acknowledged. */
  public enum EventBuffer {
    /** It is lost with its connection, or if there is none. */
    NONE,
    /** The next connection gets it. Its STARTDT closes the previous connection. */
    SHARED,
    /** Each redundancy group has its own queue, and gets every event. */
    PER_GATEWAY,
    /** STARTDT only stops the previous connection, whose events are replayed once it closes. */
    LATE_REPLAY
  }

  /** The time tag of a reported change. */
  public enum TimeTags {
    NONE,
    EXACT,
    /** The clock has a resolution of 30 s. */
    COARSE,
    /** The standard's double transmission: first without a time tag, then with one. */
    DOUBLE
  }

  /** How a command is confirmed. */
  public enum Confirmations {
    SINGLE,
    /** Half of the commands first get a copy of the last equal command's confirmation. */
    REPEATED,
    /** Confirmations are buffered and replayed like events. */
    EVENT_QUEUE
  }

  /** A behaviour that the default outstation does not have. */
  public enum Deviation {
    /** Cyclic values are buffered and replayed like events. */
    BUFFERED_SCANS,
    /** Responses wait behind earlier events, instead of overtaking them. */
    QUEUED_RESPONSES,
    /** A confirmation has an invalid time tag instead of the command's. */
    UNMIRRORED_TIME_TAG,
    /** No activation termination follows an execute. */
    NO_TERMINATIONS,
    /** A connection is refused while another is open. */
    ONE_CONNECTION,
    /** Violates an assumption of the gateway: events are 400 ms apart, even in an open window. */
    PACED_EVENTS,
    /** Violates an assumption of the gateway: events overtake older interrogated values. */
    EVENTS_FIRST
  }

  public OutstationVariant {
    if (sendWindow < 1 || sendWindow > MAX_SEND_WINDOW) {
      throw new IllegalArgumentException("k=" + sendWindow + " is outside 1.." + MAX_SEND_WINDOW);
    }
    deviations = Set.copyOf(deviations);
  }

  public boolean hasDeviation(Deviation deviation) {
    return deviations.contains(deviation);
  }

  public OutstationVariant withEventBuffer(EventBuffer value) {
    return new OutstationVariant(value, timeTags, confirmations, sendWindow, deviations);
  }

  public OutstationVariant withTimeTags(TimeTags value) {
    return new OutstationVariant(eventBuffer, value, confirmations, sendWindow, deviations);
  }

  public OutstationVariant withConfirmations(Confirmations value) {
    return new OutstationVariant(eventBuffer, timeTags, value, sendWindow, deviations);
  }

  public OutstationVariant withDeviation(Deviation deviation) {
    Set<Deviation> union = EnumSet.of(deviation);
    union.addAll(deviations);
    return new OutstationVariant(eventBuffer, timeTags, confirmations, sendWindow, union);
  }
}
