package io.gridcast.simulator.fault;

/** The faults that a random run injects. A suite of seeds must reach every one. */
public enum FaultKind {
  KILL_REPLICA,
  PAUSE_REPLICA,
  EMPTY_REPLICA_DISK,
  STALE_REPLICA_DISK,
  DAMAGE_REPLICA_DISK,
  ORDER_REBUILD,
  /** A pin of an application with other behaviour, sometimes faulty, and rebuilds of a group. */
  ROLL_OUT_IMAGE,
  /** Every incarnation of a slot is frozen before it can join. */
  STALL_JOINER,
  KILL_WORMHOLE,
  /** A host's agent and replicas end, noticed or not, while its wormhole runs on. */
  CUT_HOST_LINK,
  PAUSE_WORMHOLE,
  PAUSE_HOST,
  POWER_OFF_HOST,
  EMPTY_HOST_DISK,
  STALE_HOST_DISK,
  DAMAGE_WORMHOLE_DISK,
  /** Whole blocks inside the cell log are overwritten. */
  DAMAGE_LOG_BLOCKS,
  /** Blocks inside the cell log fail every read until they are written again. */
  UNREADABLE_LOG_BLOCKS,
  /** A wormhole runs for a while on the disk of another host, cell or history. */
  FOREIGN_DISK,
  SLOW_DISK,
  /** One wormhole's syncs take up to a second for the rest of the run, convergence included. */
  CONSTANTLY_SLOW_DISK,
  /** Syncs fail, and what they should have written stays readable in the page cache. */
  FAIL_SYNCS,
  FULL_DISK,
  /** The disk fills, with root's reserve, while the wormhole replaces a file. */
  FULL_DISK_IN_REPLACEMENT,
  /** One host's wall clock is wrong by up to an hour. */
  SKEW_CLOCK,
  /** All hosts' wall clocks are stepped by up to an hour, in either direction. */
  STEP_CELL_CLOCK,
  /** Minutes pass at once, past every retention time and deadline. */
  SUSPEND_ALL_MACHINES,
  /** Four to seven hosts lose power at once, and some return late or with a lost disk. */
  POWER_OFF_CELL,
  /** All hosts stop for longer than the exposure bound, and not every machine reboots. */
  LONG_OUTAGE,
  /** All hosts lose power, and an operator forces the four or five that return first to start. */
  FORCE_COLD_START,
  PARTITION_HOST,
  PARTITION_LINKS,
  PARTITION_CONTROL_CHANNEL,
  PARTITION_ONE_WAY,
  DELAY_LINKS,
  RESET_LINKS,
  /** Loss, duplication, delay and hence reordering. */
  DEGRADE_CONTROL_CHANNEL,
  PAUSE_CLIENT,
  RESTART_CLIENT,
  EVICT_SESSION,
  /** Hundreds of messages within milliseconds, some of the largest size. */
  MESSAGE_STORM,
  /** The fewest correct replicas store a batch, and then those replicas are wiped or crash. */
  ENDANGER_LAST_COPY
}
