package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Kills each replica that exceeds its {@link ResourceLimits}, and orders its rebuild. */
final class ResourceMonitor {
  /** Descriptors and mappings cost most to read, so only some polls scan them. */
  private static final int POLLS_PER_SCAN = 5;

  /** Memory is scarce once less than this part of it is available. */
  private static final int SCARCITY_DIVISOR = 10;

  private static final Path MEMORY_INFO = Path.of("/proc/meminfo");

  private final HostBundle bundle;
  private final DirectoryReplacer replacer;
  private final StatusSource statusSource;
  private final ToLongFunction<ReplicaEndpoint> chargedMemoryBytes;
  private final SandboxProcesses.KillListener onKill;
  private final Map<Integer, ResourceLimits> limitsByShard = new HashMap<>();
  private final Set<ReplicaEndpoint> pendingRebuilds = new HashSet<>();
  private final DiskScanPolicy scanPolicy = new DiskScanPolicy();
  private long pollCount;

  interface StatusSource {
    CellStatus getStatus() throws IOException;
  }

  /** Call it before the replicas start. {@code chargedMemoryBytes} returns 0 if unknown. */
  ResourceMonitor(
      HostBundle bundle,
      DirectoryReplacer replacer,
      StatusSource statusSource,
      ToLongFunction<ReplicaEndpoint> chargedMemoryBytes,
      SandboxProcesses.KillListener onKill)
      throws IOException {
    this.bundle = bundle;
    this.replacer = replacer;
    this.statusSource = statusSource;
    this.chargedMemoryBytes = chargedMemoryBytes;
    this.onKill = onKill;
    ResourceLimits limits = ResourceLimits.compute(bundle);
    bundle.getShardIds().forEach(shard -> limitsByShard.put(shard, limits));
    measureDirectories()
        .forEach(
            (endpoint, usage) ->
                limitsByShard.put(
                    endpoint.shard(),
                    limitsByShard
                        .getOrDefault(endpoint.shard(), limits)
                        .withStoredBytes(usage.getByteCount())));
  }

  void raiseLimits(ResourceLimits minimum) {
    limitsByShard.replaceAll((shard, limits) -> limits.raiseTo(minimum));
  }

  void enforceLimits(List<SandboxProcesses> sandboxes) throws IOException {
    pollCount++;
    boolean isMemoryScarce =
        KernelFiles.sumFields(MEMORY_INFO, "MemAvailable:")
            < KernelFiles.sumFields(MEMORY_INFO, "MemTotal:") / SCARCITY_DIVISOR;
    Map<ReplicaEndpoint, DiskUsage> usages = measureDirectories();
    if (pollCount % POLLS_PER_SCAN == 0
        || usages.keySet().stream().anyMatch(endpoint -> isOversized(endpoint, usages))) {
      raiseDiskLimits();
    }
    for (SandboxProcesses sandbox : sandboxes) {
      DiskUsage disk = Objects.requireNonNull(usages.get(sandbox.endpoint()));
      ResourceLimits limits = Objects.requireNonNull(limitsByShard.get(sandbox.endpoint().shard()));
      Optional<String> violation =
          findViolation(sandbox, disk, isMemoryScarce ? limits.withScarceMemory() : limits);
      if (violation.isPresent() && sandbox.kill(violation.get(), onKill)) {
        pendingRebuilds.add(sandbox.endpoint());
      }
    }
    eraseOversizedDirectories(sandboxes, usages);
    for (ReplicaEndpoint endpoint : List.copyOf(pendingRebuilds)) {
      replacer.replaceDirectory(endpoint);
      pendingRebuilds.remove(endpoint);
    }
  }

  /**
   * Clients' replies, outboxes and reserves are on top of {@code state_mib}. The hostile replicas
   * alone cannot raise the reported size, and deleted rows take space until a merge.
   */
  private void raiseDiskLimits() {
    try {
      CellStatus status = statusSource.getStatus();
      for (int index = 0; index < status.shards().size(); index++) {
        long stateBytes = status.diagnostics().shards().get(index).stateBytes();
        limitsByShard.computeIfPresent(
            status.shards().get(index).shard(),
            (shard, limits) -> limits.withStoredBytes(stateBytes));
      }
    } catch (IOException | RefusedException e) {
      // The previous limits are enforced without the wormhole.
    }
  }

  /** A directory that this poll skips counts as empty. */
  private Map<ReplicaEndpoint, DiskUsage> measureDirectories() throws IOException {
    List<ReplicaEndpoint> endpoints = bundle.listEndpoints();
    long freeBytes = bundle.getReplicasDirectory().toFile().getUsableSpace();
    boolean isComplete = scanPolicy.needsCompleteScan(freeBytes);
    long maxFileCount =
        limitsByShard.values().stream().mapToLong(ResourceLimits::getMaxFileCount).max().orElse(0);
    Map<Path, DiskUsage> usages =
        DiskUsage.measureTrees(
            endpoints.stream()
                .filter(endpoint -> isComplete || isScanDue(endpoint))
                .map(bundle::getReplicaDirectory)
                .toList(),
            maxFileCount);
    if (isComplete) {
      scanPolicy.recordCompleteScan(
          usages.values().stream().mapToLong(DiskUsage::getFileCount).sum(), freeBytes);
    }
    return endpoints.stream()
        .collect(
            Collectors.toMap(
                endpoint -> endpoint,
                endpoint ->
                    usages.getOrDefault(
                        bundle.getReplicaDirectory(endpoint), new DiskUsage(maxFileCount))));
  }

  private boolean isScanDue(ReplicaEndpoint endpoint) {
    return (pollCount + endpoint.shard()) % POLLS_PER_SCAN == 0;
  }

  private Optional<String> findViolation(
      SandboxProcesses sandbox, DiskUsage disk, ResourceLimits limits) throws IOException {
    long processBytes = sandbox.measureMemoryBytes();
    if (isScanDue(sandbox.endpoint())) {
      List<Path> descriptors = sandbox.listDescriptors(limits.descriptorCount() + 1);
      List<Path> mappings = sandbox.listMappings(ResourceLimits.MAX_MAPPING_COUNT + 1);
      Optional<String> violation =
          ResourceLimits.findViolation(
                  "descriptorCount", descriptors.size(), limits.descriptorCount())
              .or(
                  () ->
                      ResourceLimits.findViolation(
                          "mappingCount", mappings.size(), ResourceLimits.MAX_MAPPING_COUNT));
      if (violation.isPresent()) {
        return violation;
      }
      Object device = Files.getAttribute(bundle.getReplicasDirectory(), "unix:dev");
      List<Path> links = Stream.concat(descriptors.stream(), mappings.stream()).toList();
      List<Path> diskLinks = new ArrayList<>();
      for (SandboxProcesses.UnlinkedFile file : SandboxProcesses.listUnlinkedFiles(links)) {
        if (file.device().equals(device)) {
          diskLinks.add(file.link());
        } else {
          processBytes += Math.min(file.attributes().size(), limits.memoryBytes()); // A memfd.
        }
      }
      disk.addLinkedFiles(diskLinks);
    }
    long memoryBytes = Math.max(processBytes, chargedMemoryBytes.applyAsLong(sandbox.endpoint()));
    return ResourceLimits.findViolation("memoryBytes", memoryBytes, limits.memoryBytes())
        .or(() -> limits.findDiskViolation(disk));
  }

  /**
   * A removed replica's directory normally stays until the successor has joined, which the
   * successor cannot do on a full disk.
   */
  private void eraseOversizedDirectories(
      List<SandboxProcesses> sandboxes, Map<ReplicaEndpoint, DiskUsage> usages) throws IOException {
    List<ReplicaEndpoint> running = sandboxes.stream().map(SandboxProcesses::endpoint).toList();
    for (ReplicaEndpoint endpoint : running) {
      Path directory = bundle.getReplicaDirectory(endpoint.getOther());
      if (!running.contains(endpoint.getOther())
          && isOversized(endpoint.getOther(), usages)
          && isOtherDirectoryObsolete(endpoint)) {
        // After a failure the next poll tries again.
        ChildProcesses.findFailure(
            List.of("find", directory.toString(), "-xdev", "-mindepth", "1", "-delete"));
      }
    }
  }

  private boolean isOversized(ReplicaEndpoint endpoint, Map<ReplicaEndpoint, DiskUsage> usages) {
    return Objects.requireNonNull(limitsByShard.get(endpoint.shard()))
        .findDiskViolation(Objects.requireNonNull(usages.get(endpoint)))
        .isPresent();
  }

  /**
   * An oversized replica may have been correct, and have the last copy of a commit. That is ruled
   * out once {@code instance} is a member, or 4 other slots have stored a checkpoint that includes
   * the current view, and so every entry for which the replica could vote.
   */
  private boolean isOtherDirectoryObsolete(ReplicaEndpoint instance) throws IOException {
    CellStatus status = statusSource.getStatus();
    int index = status.shards().stream().map(ShardStatus::shard).toList().indexOf(instance.shard());
    ShardStatus.Slot slot = status.shards().get(index).slots().get(bundle.getSlot());
    return slot.endpoint() == instance.index()
        && (slot.state() == Member.State.MEMBER
            || status.diagnostics().shards().get(index).isViewCheckpointed());
  }
}
