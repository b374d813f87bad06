package io.gridcast.grid.message;

/** How a gateway learned of a value. The ordinal is the wire code. */
public enum Evidence {
  /** The outstation reported a change. */
  REPORT,
  /** It answered a station interrogation. */
  INTERROGATION,
  /** It sent the value for any other cause, such as a cyclic or background scan. */
  SCAN
}
