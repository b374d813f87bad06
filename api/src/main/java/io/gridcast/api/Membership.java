package io.gridcast.api;

import java.util.List;

/**
 * A view of the group, delivered in order with the messages.
 *
 * @param viewNumber increases with each view
 * @param logIndex the position of the view in the group's log
 * @param timestampMicros the agreed time since the Unix epoch
 * @param incarnations for each slot, its member's incarnation, or 0 if it has no member. The
 *     numbers start anew when the group moves to another shard.
 */
public record Membership(
    long viewNumber, long logIndex, long timestampMicros, List<Long> incarnations) {
  public Membership {
    incarnations = List.copyOf(incarnations);
  }
}
