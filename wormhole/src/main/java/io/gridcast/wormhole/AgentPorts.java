package io.gridcast.wormhole;

import io.gridcast.base.Digest;
import java.util.function.Consumer;

/**
 * The replicas' processes, images and directories, as the untrusted agent reports them. No method
 * may call back into the core.
 */
public interface AgentPorts {
  long MIN_FREE_BYTES = 16 << 20;

  /** Returns whether the agent has reported every shard. Only then are replicas started. */
  boolean isConnected();

  HostState getHostState();

  /** Notes that a replica has sent a call, which shows that the host runs. */
  void recordCall(long nowNanos);

  /** Returns the image that a new cell pins. */
  Image getConfiguredImage();

  /**
   * Checks that this host can start the image, and later passes the reason why not, or an empty
   * string. A host that does not answer has a reason too.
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

  /** Returns the space on the replicas' file system that they can use. */
  long getFreeBytes();

  /** Returns whether the replicas' file system has too little space for them to run. */
  default boolean isDiskFull() {
    return getFreeBytes() < MIN_FREE_BYTES;
  }
}
