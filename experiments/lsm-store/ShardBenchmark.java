import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.lsm.OfflineShard;
import io.gridcast.storage.lsm.ShardManifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;

/**
 * A shard that has only one copy on the disk. Arguments: copy DIRECTORY SHARD_DIRECTORY, or restore
 * SHARD_DIRECTORY, as in README.md.
 */
public final class ShardBenchmark {
  public static void main(String[] args) throws Exception {
    if (args[0].equals("copy")) {
      copyGroups(Path.of(args[1]), Path.of(args[2]));
    } else {
      measureRestore(Path.of(args[1]));
    }
  }

  /** Each group gets its own copy of the state that ScatteredBenchmark left. */
  private static void copyGroups(Path source, Path target) throws Exception {
    Disk disk = FileSystemDisk.openWritable(target);
    List<Disk> sources = List.of(FileSystemDisk.openReadOnly(source));
    Digest groupRoot;
    try (OfflineShard shard =
        OfflineShard.importCheckpoint(
            disk, BenchmarkReplica.readRoot(source), sources, BenchmarkReplica.FORMAT)) {
      groupRoot = shard.getManifest().getGroupRoot(0);
    }
    List<String> names = disk.listFiles();
    TreeMap<Integer, Digest> groupRoots = new TreeMap<>();
    for (int group = 0; group < BenchmarkReplica.GROUP_COUNT; group++) {
      groupRoots.put(group, groupRoot);
      for (String name : names) {
        String newName = name.replace("state-0-", "state-" + group + "-");
        Files.copy(target.resolve(name), target.resolve(newName));
      }
    }
    Digest root =
        new ShardManifest(groupRoots, new byte[0]).publishFile(disk, BenchmarkReplica.FORMAT);
    Files.writeString(target.resolve("root"), root.toString());
  }

  private static void measureRestore(Path directory) throws Exception {
    Measurements usage = new Measurements();
    long startNanos = System.nanoTime();
    FutureTask<BenchmarkReplica> restore =
        new FutureTask<>(() -> BenchmarkReplica.openReplica(directory));
    new Thread(restore).start();
    String syncs = SyncProbe.measureSyncs(directory.resolve("probe"), () -> !restore.isDone());
    try (BenchmarkReplica replica = restore.get()) {
      System.out.printf(
          "restore: ms=%d state_mib=%d resident_mib=%d %s %s%n",
          (System.nanoTime() - startNanos) / 1_000_000,
          replica.shard.getStatistics().stateBytes() >> 20,
          replica.getResidentBytes() >> 20,
          usage.formatUsage().split(" heap")[0],
          syncs);
    }
  }
}
