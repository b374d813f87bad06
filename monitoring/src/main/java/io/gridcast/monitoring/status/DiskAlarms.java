package io.gridcast.monitoring.status;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.DataFileWatcher.State;
import io.gridcast.wormhole.tools.Alarms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Adds the alarms about a host's disks that need not be raised by trusted code. */
public final class DiskAlarms {
  private static final long MIN_FREE_BYTES = 2L << 30;
  private static final long MIN_FREE_INODES = 10_000;

  /** A host rebuilds this many replicas at once, each beside its predecessor's directory. */
  private static final int CONCURRENT_REBUILD_COUNT = 4;

  /**
   * The threshold is at most this part of a file system, also when a replica lies about its size.
   */
  private static final int THRESHOLD_DIVISOR = 10;

  private DiskAlarms() {}

  /**
   * Returns {@code status}, of a wormhole on this machine, with those and the {@link HostAlarms}.
   */
  static WormholeStatus addAlarms(HostBundle bundle, WormholeStatus status) {
    List<Alarm> alarms = new ArrayList<>(HostAlarms.readAlarms(bundle));
    long maxStateBytes = 0;
    for (ShardStatus shard : status.cell().shards()) {
      List<Long> counters = shard.local().counters();
      maxStateBytes = Math.max(maxStateBytes, counters.get(ReplicaCounter.STATE_BYTES.ordinal()));
      long fileState = counters.get(ReplicaCounter.DATA_FILE_STATE.ordinal());
      if (fileState != State.INTACT.ordinal()) {
        State state = fileState == State.RESTORED.ordinal() ? State.RESTORED : State.LOST;
        alarms.add(Alarm.createForFiles(state, shard.shard(), status.host()));
      }
    }
    for (WormholeExport.ReplicaProcess replica : status.replicas()) {
      Alarm alarm = Alarm.createForFiles(State.LOST, replica.shard(), status.host());
      if (bundle.runsReplicas() && hasLostDirectory(bundle, replica) && !alarms.contains(alarm)) {
        alarms.add(alarm);
      }
    }
    alarms.addAll(listSpaceAlarms(bundle, maxStateBytes));
    return Alarms.addAlarms(status, alarms);
  }

  /** Needs no wormhole, since a full disk ends that process. */
  static List<Alarm> listSpaceAlarms(HostBundle bundle, long maxStateBytes) {
    List<Path> directories = bundle.listDataDirectories();
    return findByteShortage(directories, maxStateBytes)
        .or(() -> findInodeShortage(directories))
        .map(message -> new Alarm(CellStatus.AlarmType.DISK_LOW, -1, bundle.getSlot(), message))
        .stream()
        .toList();
  }

  private static Optional<String> findByteShortage(List<Path> directories, long maxStateBytes) {
    for (Path directory : directories) {
      long freeBytes = directory.toFile().getUsableSpace();
      long minFreeBytes = computeMinFreeBytes(directory.toFile().getTotalSpace(), maxStateBytes);
      if (freeBytes < minFreeBytes) {
        return Optional.of(
            "directory=%s has freeMib=%s, below minFreeMib=%s"
                .formatted(directory, freeBytes >> 20, minFreeBytes >> 20));
      }
    }
    return Optional.empty();
  }

  /** A file system without a limit reports 0 inodes in total, and so has a threshold of 0. */
  private static Optional<String> findInodeShortage(List<Path> directories) {
    for (InodeCounts counts : InodeCounts.readCounts(directories)) {
      long minFreeInodes = Math.min(counts.totalCount() / THRESHOLD_DIVISOR, MIN_FREE_INODES);
      if (counts.freeCount() < minFreeInodes) {
        return Optional.of(
            "directory=%s has freeInodes=%s, below minFreeInodes=%s"
                .formatted(counts.directory(), counts.freeCount(), minFreeInodes));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether the directory that is mounted in the replica's sandbox is no longer the one at
   * its path. The replica can then not restore its files.
   */
  public static boolean hasLostDirectory(HostBundle bundle, WormholeExport.ReplicaProcess replica) {
    Path directory = bundle.getReplicaDirectory(replica.shard(), replica.endpoint());
    // In this order, since a rebuild moves the directory only after the process has exited.
    Optional<Object> hostKey = findFileKey(directory);
    Optional<Object> sandboxKey =
        findFileKey(Path.of("/proc/" + replica.pid() + "/root", directory.toString()));
    return sandboxKey.isPresent() && !sandboxKey.equals(hostKey);
  }

  static long computeMinFreeBytes(long totalBytes, long maxStateBytes) {
    long rebuildBytes = CONCURRENT_REBUILD_COUNT * Math.min(totalBytes, maxStateBytes);
    return Math.min(totalBytes / THRESHOLD_DIVISOR, Math.max(MIN_FREE_BYTES, rebuildBytes));
  }

  private static Optional<Object> findFileKey(Path path) {
    try {
      return Optional.ofNullable(Files.readAttributes(path, BasicFileAttributes.class).fileKey());
    } catch (IOException absentOrForbidden) {
      return Optional.empty();
    }
  }
}
