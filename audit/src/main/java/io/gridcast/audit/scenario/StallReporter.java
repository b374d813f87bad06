package io.gridcast.audit.scenario;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Helps to tell a stall of this machine's disk, scheduler or hypervisor from the protocol's. */
final class StallReporter {
  /** The position of {@code steal} among the times of /proc/stat. Those after it are subtotals. */
  private static final int STEAL_INDEX = 7;

  private long previousTotalTicks;
  private long previousStealTicks;

  /** Returns the CPU time that was stolen since the last call, and each wormhole's worst delays. */
  String formatStalls(DeploymentStatus status) throws IOException {
    long[] ticks =
        Arrays.stream(Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1))
            .skip(1)
            .limit(STEAL_INDEX + 1)
            .mapToLong(Long::parseLong)
            .toArray();
    long totalTicks = Arrays.stream(ticks).sum();
    long stealPercent =
        100
            * (ticks[STEAL_INDEX] - previousStealTicks)
            / Math.max(1, totalTicks - previousTotalTicks);
    previousTotalTicks = totalTicks;
    previousStealTicks = ticks[STEAL_INDEX];
    List<WormholeExport.Lateness> stalls =
        status.hosts().stream()
            .map(HostReport::status)
            .filter(Objects::nonNull)
            .map(WormholeStatus::lateness)
            .toList();
    return "  stealPercent=%d; since each wormhole's start: maxSyncMillis=%s maxLatenessMillis=%s"
        .formatted(
            stealPercent,
            stalls.stream().map(stall -> stall.maxSyncMicros() / 1000).toList(),
            stalls.stream().map(stall -> stall.maxMicros() / 1000).toList());
  }
}
