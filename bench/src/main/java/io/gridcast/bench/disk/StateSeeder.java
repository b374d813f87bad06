package io.gridcast.bench.disk;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.bench.Programs;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.bench.workload.Workload;
import io.gridcast.grid.message.RecordInfo;
import io.gridcast.host.Host;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.replica.delivery.ShardLogState;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.StateQuota;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.lsm.BulkLoader;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.storage.transfer.LsmService;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.core.InitialShard;
import io.gridcast.wormhole.log.Genesis;
import io.gridcast.wormhole.process.DataDirectories;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Writes the first checkpoint and the cell log of hosts that have never started, as an upgrade
 * does. Groups of equal size get clones of one template's files: see {@link RecordKeyMapper}.
 */
final class StateSeeder {
  private static final long CHECKPOINT_INDEX = 1;
  private static final String TEMPLATE_PREFIX = "state-0-";

  private record Shape(int recordCount, int recordBytes) {}

  private record Template(Path directory, Digest root) {}

  private final Workload workload;
  private final HostBundle firstHost;
  private final Path templateDirectory;
  private final Map<Integer, Digest> shardRoots = new TreeMap<>();
  private final Map<Shape, Template> templates = new HashMap<>();

  /** The files go to the state directory of {@code firstHost}. Its cell's hosts have equal ones. */
  StateSeeder(Workload workload, HostBundle firstHost) {
    this.workload = workload;
    this.firstHost = firstHost;
    templateDirectory = firstHost.getStateDirectory().resolve("templates");
  }

  void seedShards() throws IOException {
    for (Placement.Shard shard : firstHost.getShards()) {
      shardRoots.put(shard.id(), seedShard(firstHost, shard));
    }
    FileTrees.deleteTree(templateDirectory);
  }

  /** Follows {@link #seedShards}. {@code epochMicros} is in the past, and equal for all hosts. */
  void writeCellLog(HostBundle host, long epochMicros) throws IOException {
    Digest digest = host.image();
    Image image =
        new Image(digest, ImageManifest.read(host.getImageStore().getImageDirectory(digest)));
    List<InitialShard> shards = new ArrayList<>();
    shardRoots.forEach(
        (id, root) ->
            shards.add(
                new InitialShard(
                    id,
                    View.INITIAL,
                    new Checkpoint(CHECKPOINT_INDEX, root),
                    image.manifest().getTargetApplication())));
    DataDirectories.initializeDataDirectory(
        host.getWormholeDataDirectory(),
        host.getCellId(),
        host.getSlot(),
        new Genesis(
            new HistoryId(epochMicros),
            epochMicros,
            InitialShard.encodeCell(epochMicros, shards, image, "")));
  }

  /** Passes the rows that the preload would leave to {@code rowWriter}, in ascending key order. */
  static void writeRows(RecordLayout layout, BiConsumer<byte[], byte[]> rowWriter) {
    long usedBytes = 0;
    for (int table : List.of(RecordKeyMapper.INDEX_TABLE, RecordKeyMapper.DATA_TABLE)) {
      for (int ordinal = 0; ordinal < layout.getOwnerCount(); ordinal++) {
        int substation = layout.substations().get(ordinal);
        int recordCount = layout.countRecords(substation);
        for (long number = 0; number < recordCount; number++) {
          byte[] key =
              StateKeys.getApplicationKey(
                  new Encoder(13).putByte(table).putInt(ordinal).putLong(number).toBytes());
          byte[] value =
              table == RecordKeyMapper.INDEX_TABLE
                  ? new RecordInfo(number, 1, layout.recordBytes(), 0).encode()
                  : layout.createPreloadedData(substation, number);
          rowWriter.accept(key, value);
          usedBytes += StateQuota.getRowBytes(key, value);
        }
      }
    }
    rowWriter.accept(StateKeys.TOTAL_USAGE, new StateQuota.Usage(usedBytes, 0, 0).encode());
  }

  private Digest seedShard(HostBundle host, Placement.Shard shard) throws IOException {
    FileTrees.createPrivateDirectory(host.getReplicasDirectory());
    Path directory = Files.createDirectories(host.getReplicaDirectory(shard.id(), 0));
    SortedMap<Integer, Digest> roots = new TreeMap<>();
    for (int group : shard.groups()) {
      RecordLayout layout = RecordLayout.create(workload, group);
      if (layout.isSeeded()) {
        Template template =
            templates.computeIfAbsent(
                new Shape(layout.recordCount(), layout.recordBytes()),
                unused -> writeTemplate(layout));
        cloneFiles(template, directory, group);
        roots.put(group, template.root);
      }
    }
    LsmService.markVerified(FileSystemDisk.openWritable(directory));
    return new ShardManifest(
            roots, ShardLogState.encodeInitial(host.inventory().recovery().getGroupLimits()))
        .publishFile(FileSystemDisk.openWritable(directory), LsmOptions.DEFAULT);
  }

  private Template writeTemplate(RecordLayout layout) {
    Path directory = templateDirectory.resolve(Integer.toString(templates.size()));
    try (BulkLoader loader =
        new BulkLoader(FileSystemDisk.openWritable(directory), 0, LsmOptions.DEFAULT)) {
      writeRows(layout, loader::addRow);
      Template template = new Template(directory, loader.finishLoad());
      hashFiles(directory);
      return template;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Leaves the files as a host's earlier rebuilds would: sealed, and hashed by its own script. */
  private void hashFiles(Path directory) throws IOException {
    for (String name : List.of("hash.pl", "sealed-file.pl")) {
      try (InputStream script = Host.class.getResourceAsStream(name)) {
        Files.write(templateDirectory.resolve(name), Objects.requireNonNull(script).readAllBytes());
      }
    }
    // One process hashes about 200 MB/s, so each gets a directory with links to some files.
    int processCount = Runtime.getRuntime().availableProcessors();
    Path parts = templateDirectory.resolve("parts");
    int fileCount = 0;
    for (Path file : FileTrees.listDirectory(directory)) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
      Path part = Files.createDirectories(parts.resolve("part-" + fileCount++ % processCount));
      Files.createLink(part.resolve(String.valueOf(file.getFileName())), file);
    }
    Programs.runProgram(
        "sh",
        "-c",
        "printf '%s\\0' \"$1\"/* | xargs -0 -P 0 -n 1 perl \"$0\" ''",
        templateDirectory.resolve("hash.pl"),
        parts);
    FileTrees.deleteTree(parts);
  }

  /** A clone is a file of its own, with its own pages in the cache, unlike a hard link. */
  private static void cloneFiles(Template template, Path directory, int group) throws IOException {
    Path clones = directory.resolve("clones");
    Programs.runProgram("cp", "--archive", "--reflink=always", template.directory, clones);
    for (Path file : FileTrees.listDirectory(clones)) {
      String name = String.valueOf(file.getFileName());
      Files.move(file, directory.resolve(name.replace(TEMPLATE_PREFIX, "state-" + group + "-")));
    }
    Files.delete(clones);
  }
}
