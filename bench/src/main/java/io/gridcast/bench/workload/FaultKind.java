package io.gridcast.bench.workload;

import java.util.Locale;

/** The value of a fault's {@code kind} key. */
public enum FaultKind {
  SILENT(Scope.ATTACK),
  SLOW(Scope.ATTACK),
  CENSOR(Scope.ATTACK),
  EQUIVOCATE(Scope.ATTACK),
  LIE(Scope.ATTACK),
  FORGE(Scope.ATTACK),
  FALSE_ACK(Scope.ATTACK),
  FALSE_ACCUSE(Scope.ATTACK),
  FLOOD(Scope.ATTACK),
  GARBAGE(Scope.ATTACK),
  CORRUPT_STATE(Scope.ATTACK),
  SLOW_STATE(Scope.ATTACK),
  EVADE_REBUILD(Scope.ATTACK),
  STOLEN_KEYS(Scope.ATTACK),
  EXHAUST_HOST(Scope.ATTACK),
  TAMPER_FILES(Scope.ATTACK),
  HOSTILE_HOST(Scope.ATTACK),
  KILL(Scope.REPLICA),
  PAUSE(Scope.REPLICA),
  EMPTY_DISK(Scope.REPLICA),
  STALE_DISK(Scope.REPLICA),
  PARTITION(Scope.REPLICA),
  REBUILD(Scope.REPLICA),
  KILL_HOST(Scope.HOST),
  PAUSE_HOST(Scope.HOST),
  PARTITION_HOST(Scope.HOST),
  EMPTY_DISK_HOST(Scope.HOST),
  STALE_DISK_HOST(Scope.HOST),
  KILL_WORMHOLE(Scope.HOST),
  PAUSE_WORMHOLE(Scope.HOST),
  PARTITION_SITE(Scope.HOST),
  PARTITION_CLIENTS(Scope.CLIENT_NETWORK),
  HOSTILE_CLIENT(Scope.CLIENT),
  EXPENSIVE_CLIENT(Scope.CLIENT);

  private enum Scope {
    ATTACK,
    REPLICA,
    HOST,
    CLIENT,
    CLIENT_NETWORK
  }

  private final Scope scope;

  FaultKind(Scope scope) {
    this.scope = scope;
  }

  /** Returns the spelling in a workload file. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether it runs hostile code in a replica. */
  public boolean isAttack() {
    return scope == Scope.ATTACK;
  }

  /** Returns whether {@code replicas} names slots of the listed groups. */
  public boolean targetsReplicas() {
    return scope == Scope.ATTACK || scope == Scope.REPLICA;
  }

  /** Returns whether {@code replicas} names hosts of every cell. */
  public boolean targetsHosts() {
    return scope == Scope.HOST;
  }

  /** Returns whether it runs additional substations. */
  public boolean addsClients() {
    return scope == Scope.CLIENT;
  }

  /** Returns whether it acts once, so that {@code for_s} has no meaning. */
  public boolean isInstantaneous() {
    return this == KILL || this == EMPTY_DISK || this == STALE_DISK || this == REBUILD;
  }

  /** Returns whether it can act only while another replica fetches the state. */
  public boolean needsJoiner() {
    return this == CORRUPT_STATE || this == SLOW_STATE;
  }

  /** Returns whether a replica carries it out, which needs the test kit's replica main class. */
  public boolean needsInstrumentedReplica() {
    return isAttack() || this == PARTITION || this == PARTITION_HOST;
  }
}
