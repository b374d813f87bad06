package io.gridcast.host.agent;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.link.ImageError;
import java.util.function.Consumer;

/**
 * A host's processes, images and directories. The operations on one endpoint take effect in order,
 * in the background. Their callbacks run later, as events of the {@link AgentCore}.
 */
public interface Supervisor {
  /** Follows one incarnation. Either method may be called more than once. */
  interface Listener {
    void onRunning(long pid);

    /** With an {@code error}, the process was not started. */
    void onExited(ImageError error);
  }

  void startReplica(ReplicaLaunch launch, long token, Listener listener);

  /** Finds the replica below its wrappers, and from then on notices its exit early. */
  void watchReplica(ReplicaEndpoint endpoint);

  void killReplica(ReplicaEndpoint endpoint);

  void eraseDirectory(ReplicaEndpoint endpoint, Runnable onErased);

  void checkImage(Digest image, Consumer<ImageError> onChecked);

  boolean hasDirectory(ReplicaEndpoint endpoint);

  /** Returns the space on the replicas' file system that they can use. */
  long getFreeBytes();
}
