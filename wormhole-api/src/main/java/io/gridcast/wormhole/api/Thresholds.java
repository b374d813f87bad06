package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;

/** Every threshold, derived from f and k. None is lowered because a view is small. */
public final class Thresholds {
  /** f: replicas of a shard that may be hostile at once. */
  public static final int MAX_HOSTILE = 2;

  /** k: replicas of a shard that may be in a rebuild at once. */
  public static final int MAX_REBUILDING = 1;

  /** Slots in a shard, and hosts in a cell. */
  public static final int SLOT_COUNT = 2 * MAX_HOSTILE + 2 * MAX_REBUILDING + 1;

  /** Votes, progress reports or accusations that decide; also a majority of a cell's wormholes. */
  public static final int QUORUM = MAX_HOSTILE + MAX_REBUILDING + 1;

  /** The smallest number of replicas that includes a correct one. */
  public static final int MATCHING_COPIES = MAX_HOSTILE + 1;

  private Thresholds() {}

  /** Reads a slot or host index. */
  public static int readSlot(Decoder decoder) {
    return Decoder.checkRange("slot", decoder.getByte(), SLOT_COUNT - 1);
  }
}
