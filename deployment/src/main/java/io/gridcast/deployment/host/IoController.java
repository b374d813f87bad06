package io.gridcast.deployment.host;

import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.file.Path;

/** The kernel's I/O accounting and limits for replicas, on the disk with number {@code device}. */
record IoController(ControlGroups groups, String device) {

  long countOperations(ReplicaEndpoint endpoint, boolean isRead) {
    Path directory = groups.getDirectory(endpoint);
    if (!groups.isVersion2()) {
      return KernelFiles.sumFields(
          directory.resolve("blkio.throttle.io_serviced"), device + (isRead ? " Read" : " Write"));
    }
    return KernelFiles.readText(directory.resolve("io.stat"))
        .lines()
        .filter(line -> line.startsWith(device + " "))
        .mapToLong(line -> KernelFiles.parseField(line, isRead ? " rios=" : " wios="))
        .sum();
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
