package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.link.Network;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.UnusedNetwork;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.file.NodeSlice;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PredecessorScanTest {
  @TempDir Path predecessorDirectory;

  @Test
  void hugePredecessorFileOccupiesOneWorker() throws IOException {
    try (RandomAccessFile file =
        new RandomAccessFile(predecessorDirectory.resolve(NodeFile.FILE_NAME).toFile(), "rw")) {
      file.setLength(16L << 30);
    }

    Queue<Runnable> tasks = new ArrayDeque<>();
    startScan(predecessorDirectory, StoreOptions.DEFAULT, tasks);

    assertThat(tasks).hasSize(1);
  }

  /** The index of these records needs 48 MiB, as that of a crafted 3 GiB needs the default 768. */
  @Test
  void predecessorFileWithManyRecordsDoesNotExhaustTheMemory() throws Exception {
    Disk disk = FileSystemDisk.openWritable(predecessorDirectory);
    try (NodeFile file = new NodeFile(disk, StoreOptions.TINY, 1)) {
      List<NodeSlice> nodes = new ArrayList<>();
      for (long value = 0; value < 500_000; value++) {
        byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
        nodes.add(new NodeSlice(Digest.compute(bytes), bytes, 0, bytes.length));
        if (nodes.size() == 1000) {
          file.writeVerifiedNodes(nodes);
          nodes.clear();
        }
      }
    }

    Process successor =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                PredecessorScanTest.class.getName(),
                predecessorDirectory.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(successor.inputReader(StandardCharsets.UTF_8).lines()).contains("scanned");
  }

  /** Scans the directory in {@code arguments[0]} as a successor does. */
  public static void main(String[] arguments) {
    Queue<Runnable> tasks = new ArrayDeque<>();
    StateService service = startScan(Path.of(arguments[0]), StoreOptions.TINY, tasks);
    tasks.remove().run();
    service.getStore().isRestored(); // It throws the failure of a task.
    System.out.println("scanned");
  }

  /** Returns a successor whose peers have been silent for 10 s. */
  private static StateService startScan(
      Path predecessorDirectory, StoreOptions options, Queue<Runnable> tasks) {
    Network network = new UnusedNetwork();
    StateService service =
        new StateService(
            0,
            options,
            new StatePorts(
                new MemoryDisk(),
                FileSystemDisk.openReadOnly(predecessorDirectory),
                network,
                tasks::add,
                () -> {},
                () -> {},
                1));
    service.getStore().updateView(View.INITIAL);
    service.getStore().startRestore(new Checkpoint(1, new Digest(1, 0, 0, 0)));
    for (int second = 0; second < 4; second++) {
      service.poll(second * TestCluster.SECOND);
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }

    service.poll(10 * TestCluster.SECOND);
    return service;
  }
}
