package io.gridcast.grid.application;

/** The limits that bound the state that one client can create. */
public final class Quotas {
  public static final int MAX_POINTS_PER_SUBSTATION = 65_536;

  /** A record counts as its data plus {@link #RECORD_OVERHEAD_BYTES}. */
  public static final long MAX_RECORD_BYTES_PER_SUBSTATION = 17L << 30;

  public static final int RECORD_OVERHEAD_BYTES = 256;
  public static final int MAX_SELECTIONS_PER_CONSOLE_AND_SUBSTATION = 16;
  public static final int MAX_SELECTIONS_PER_SUBSTATION = 256;

  /** Substations that a console may command although they have never written to the group. */
  public static final int MAX_UNSEEN_SUBSTATIONS_PER_CONSOLE = 1024;

  public static final int RETAINED_COMMANDS_PER_SUBSTATION = 4096;

  /** An alarm leaves the history once this many entries have followed it. */
  public static final int RETAINED_HISTORY_PER_SUBSTATION = 1024;

  /** History entries of each kind: of commands, of tags, and of acknowledging and shelving. */
  public static final int RETAINED_ACTIONS_PER_KIND = 8192;

  public static final int MAX_TAGS_PER_POINT = 16;
  public static final int MAX_TAGS_PER_SUBSTATION = 4096;

  /** The records of an older connection are still published, but are not stored. */
  public static final int RETAINED_CONNECTIONS_PER_SUBSTATION = 256;

  private Quotas() {}
}
