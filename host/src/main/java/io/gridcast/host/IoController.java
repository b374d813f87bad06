package io.gridcast.host;

import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;

/** The kernel's I/O accounting and limits for replicas, on the disk with number {@code device}. */
record IoController(ControlGroups groups, String device) {

  /** Returns the totals of the two metrics that count operations. */
  Map<IoMetric, Long> countOperations(ReplicaEndpoint endpoint) {
    boolean isVersion2 = groups.isVersion2();
    String fileName = isVersion2 ? "io.stat" : "blkio.throttle.io_serviced";
    String text =
        KernelFiles.readText(groups.getDirectory(endpoint).resolve(fileName))
            .lines()
            .filter(line -> line.startsWith(device + " "))
            .collect(Collectors.joining("\n"));
    return Map.of(
        IoMetric.READ_OPERATIONS, KernelFiles.parseField(text, isVersion2 ? " rios=" : " Read"),
        IoMetric.WRITE_OPERATIONS, KernelFiles.parseField(text, isVersion2 ? " wios=" : " Write"));
  }

  void setLimit(ReplicaEndpoint endpoint, IoMetric metric, long limit) throws IOException {
    boolean isUnlimited = limit == IoLimit.UNLIMITED;
    if (groups.isVersion2()) {
      String value = isUnlimited ? "max" : Long.toString(limit);
      groups.writeSetting(endpoint, "io.max", device + " " + metric.version2Key + "=" + value);
    } else {
      groups.writeSetting(endpoint, metric.version1File, device + " " + (isUnlimited ? 0 : limit));
    }
  }
}
