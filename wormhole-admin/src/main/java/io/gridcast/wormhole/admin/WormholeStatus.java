package io.gridcast.wormhole.admin;

import io.gridcast.wormhole.admin.WormholeExport.Channel;
import io.gridcast.wormhole.admin.WormholeExport.Lateness;
import io.gridcast.wormhole.admin.WormholeExport.ReplicaProcess;
import java.util.List;

/**
 * Everything that one wormhole process reports. Counts run from the start of the process.
 *
 * @param replicas this host's replica of each shard, followed by its successor if it has one
 * @param receiveDropCount control frames that the kernel dropped, which the launcher counts
 */
public record WormholeStatus(
    int host,
    long pid,
    String dataDirectory,
    CellStatus cell,
    List<ReplicaProcess> replicas,
    Channel channel,
    long receiveDropCount,
    Lateness lateness,
    long transferBytesPerSecond) {
  public WormholeStatus withReceiveDropCount(long count) {
    return new WormholeStatus(
        host, pid, dataDirectory, cell, replicas, channel, count, lateness, transferBytesPerSecond);
  }
}
