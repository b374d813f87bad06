package io.gridcast.wormhole.admin;

import io.gridcast.wormhole.api.DataFileWatcher;
import java.util.List;

/**
 * A wormhole's answer to a request for its status. Counts run from the start of the process.
 *
 * @param processes one for each endpoint of each shard
 */
public record WormholeExport(
    long pid,
    String dataDirectory,
    DataFileWatcher.State fileState,
    CoreExport core,
    List<ReplicaProcess> processes,
    Channel channel,
    Lateness lateness,
    long transferBytesPerSecond) {
  /**
   * The replica on one endpoint.
   *
   * @param pid as the agent reports it: the replica itself, below any wrapper; the wrapper until it
   *     has connected; or 0
   * @param backpressureCount how often its socket was not read because it exceeded its call rate
   */
  public record ReplicaProcess(
      int shard, int endpoint, long incarnation, long pid, long backpressureCount) {}

  /**
   * The control channel. Bytes are UDP payload, authentication included.
   *
   * @param rejectedFrameCount frames that were malformed, unauthenticated or replayed
   * @param unsentFrameCount frames that were dropped because the send buffer was full
   * @param bufferBytes the smaller of the socket's buffers, which the kernel may have capped
   */
  public record Channel(
      long sentBytes,
      long sentFrameCount,
      long rejectedFrameCount,
      long unsentFrameCount,
      int bufferBytes,
      long budgetBytesPerSecond) {}

  /** How late the event loop ran its timers, and its longest log sync. */
  public record Lateness(long maxMicros, long over10MillisCount, long maxSyncMicros) {}
}
