package io.gridcast.wormhole;

import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeNotice;

/**
 * The clocks, the control channel and the replicas' sockets. No method may call back into the core.
 */
public interface WormholePorts {
  /**
   * The longest frame passed to {@link #sendControl}. With its headers and 3 tags it fits 1,280
   * bytes, the least MTU of IPv6, so it needs neither fragments nor path MTU discovery.
   */
  int MAX_FRAME_BYTES = 1140;

  /** Returns the monotonic clock, which is the same for all processes until the machine reboots. */
  long getNanos();

  /** Identifies this boot of the machine. */
  long getMachineBootId();

  /** Returns the highest value passed to {@link #recordSync} in this boot of the machine, or 0. */
  long getSyncedMicros();

  /** Keeps the timestamp of a synced record where no rollback of the storage changes it. */
  void recordSync(long timestampMicros);

  /** Returns the local time since the Unix epoch, which may be wrong and may jump. */
  long getWallMicros();

  /** Returns random bits, which must differ between boots. */
  long getRandomLong();

  /** Sends an authenticated frame, which may be lost, delayed, reordered or duplicated. */
  void sendControl(int host, byte[] frame);

  /**
   * Passes a notice to the shard's replica on {@code endpoint}, reliably and in order.
   *
   * @return false if the notice was not taken; {@code WormholeCore#onReplicaWritable} must follow
   */
  boolean trySendNotice(int shard, int endpoint, WormholeNotice notice);

  /**
   * Signs {@code unsigned}, and passes it to the replica if that incarnation is still connected.
   */
  void sendCertificate(int endpoint, long incarnation, ViewCertificate unsigned);

  /** Reports a committed event. After a restart, events since the last snapshot are repeated. */
  void recordAudit(AuditEvent event);

  /** Writes {@code message} to this wormhole's log, without blocking. */
  default void logMessage(String message) {}
}
