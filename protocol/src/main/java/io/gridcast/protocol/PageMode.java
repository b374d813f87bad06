package io.gridcast.protocol;

/** How one member sends a subscription's events that are smaller than {@link #MAX_EVENT_BYTES}. */
public enum PageMode {
  /** Each in a frame of its own, so that a thin link need not wait for a whole page. */
  NONE,
  /** Whole, in a {@link ReplicaFrame.Page}. */
  WHOLE,
  /** As digests in a {@link ReplicaFrame.Page}, unless those would be as long. */
  DIGESTS,
  /** Like {@link #WHOLE}, but like {@link #DIGESTS} from {@link #MAX_SPARE_EVENTS_PER_SECOND}. */
  SPARE;

  /** From this rate on, 4 copies delay the events more than the timeout for a single one does. */
  public static final int MAX_SPARE_EVENTS_PER_SECOND = 1000;

  /** The size of a {@link ReplicaFrame.Delivery} from which it never shares a frame. */
  public static final int MAX_EVENT_BYTES = 4096;
}
