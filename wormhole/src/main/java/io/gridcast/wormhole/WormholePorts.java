package io.gridcast.wormhole;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.function.Consumer;

/** Everything outside a {@code WormholeCore}. No method may call back into the core. */
public interface WormholePorts {
  /** The longest frame passed to {@link #sendControl}; with its headers it fits an MTU of 1500. */
  int MAX_FRAME_BYTES = 1380;

  long MIN_FREE_BYTES = 16 << 20;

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

  /**
   * Flushes the volatile cache of the replicas' device in the background, and then runs {@code
   * onFlushed} as an event of the core. A failure ends the wormhole.
   */
  void flushReplicaDevice(Runnable onFlushed);

  /** Returns the image that a new cell pins. */
  Image getConfiguredImage();

  /**
   * Checks that this host can start the image, and later passes the reason why not, or an empty
   * string.
   */
  void checkImage(Digest image, Consumer<String> onChecked);

  /** Starts a replica, after every earlier kill and erasure on its endpoint has taken effect. */
  void startReplica(ReplicaLaunch launch);

  /** Disconnects the replica on {@code endpoint} and kills its process tree, if there is one. */
  void killReplica(int shard, int endpoint);

  /**
   * Erases the directory of {@code endpoint}, if any, after every earlier kill on that endpoint.
   */
  void eraseDirectory(int shard, int endpoint);

  /** Returns whether {@code endpoint} has a directory. */
  boolean hasDirectory(int shard, int endpoint);

  /** Reports a committed event. After a restart, events since the last snapshot are repeated. */
  void recordAudit(AuditEvent event);

  /** Writes {@code message} to this wormhole's log, without blocking. */
  default void logMessage(String message) {}

  /** Returns the space on the replicas' file system that they can use. */
  long getFreeBytes();

  /** Returns whether the replicas' file system has too little space for them to run. */
  default boolean isDiskFull() {
    return getFreeBytes() < MIN_FREE_BYTES;
  }
}
