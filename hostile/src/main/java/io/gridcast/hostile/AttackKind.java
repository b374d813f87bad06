package io.gridcast.hostile;

/** The hostile behaviours of a replica. A workload names each in lower case. */
public enum AttackKind {
  SILENT,
  SLOW,
  CENSOR,
  EQUIVOCATE,
  LIE,
  FORGE,
  FALSE_ACK,
  FALSE_ACCUSE,
  FLOOD,
  GARBAGE,
  CORRUPT_STATE,
  SLOW_STATE,
  STOLEN_KEYS
}
