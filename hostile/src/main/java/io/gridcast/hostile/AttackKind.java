package io.gridcast.hostile;

import java.util.List;
import java.util.stream.Stream;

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
  EVADE_REBUILD,
  STOLEN_KEYS,
  EXHAUST_HOST,
  TAMPER_FILES,
  LATE_VOTE,
  REPLAY_ORDERS;

  /** The kinds that attack the protocol, and need no operating system, move or restore. */
  public static List<AttackKind> listProtocolKinds() {
    return Stream.of(values())
        .filter(kind -> kind != EXHAUST_HOST && kind != TAMPER_FILES)
        .filter(kind -> kind != LATE_VOTE && kind != REPLAY_ORDERS)
        .toList();
  }
}
