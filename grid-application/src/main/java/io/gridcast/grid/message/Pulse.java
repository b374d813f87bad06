package io.gridcast.grid.message;

/** The output of a single, double or step command. The ordinal is IEC 104's qualifier. */
public enum Pulse {
  /** As the outstation is configured. */
  DEFAULT,
  SHORT,
  LONG,
  PERSISTENT
}
