package io.gridcast.provisioning.move;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.transfer.Ownership;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the shards that have committed {@code assignment} answer about its group. A truncation or a
 * restore of the hosts' disks can leave the newest rows in any shard, and older ones in others.
 */
record GroupCopies(GroupAssignment assignment, Map<Integer, Copy> copiesByShard) {
  /** {@code arrivalMicros} is the agreed time at which the shard has adopted its rows, or 0. */
  record Copy(int shard, Ownership ownership, long arrivalMicros) {
    boolean isInState(Ownership.State state) {
      return ownership.state() == state;
    }
  }

  @Nullable Copy findSource() {
    return copiesByShard.get(assignment.sourceShard());
  }

  @Nullable Copy findTarget() {
    return copiesByShard.get(assignment.targetShard());
  }

  /** Returns whether no other shard's answer can change {@link #findNewest}. */
  boolean isConclusive() {
    Copy source = findSource();
    Copy target = findTarget();
    return target != null
        && (servesClients(target)
            || (source != null
                && source.ownership.state().hasData()
                && source.ownership.moveId() == assignment.id()));
  }

  /** Returns the copy that has the latest confirmed writes, or null if no shard has rows. */
  @Nullable Copy findNewest() {
    return copiesByShard.values().stream()
        .filter(copy -> copy.ownership.state().hasData() && !isOutdatedTarget(copy))
        .max(Comparator.comparing(this::servesClients).thenComparingLong(Copy::arrivalMicros))
        .orElse(null);
  }

  private boolean servesClients(Copy copy) {
    return copy.isInState(Ownership.State.SERVING) && copy.shard == assignment.getRoutedShard();
  }

  /** A source whose freeze was undone has served clients after the target's adoption. */
  private boolean isOutdatedTarget(Copy copy) {
    Copy source = findSource();
    return assignment.phase() == GroupAssignment.Phase.COPYING
        && copy.shard == assignment.targetShard()
        && source != null
        && source.ownership.frozenMicros() > copy.arrivalMicros;
  }
}
