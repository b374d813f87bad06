package io.gridcast.replica.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.link.Network;
import io.gridcast.replica.UnusedNetwork;
import io.gridcast.replica.storage.FileSystemDisk;
import io.gridcast.replica.storage.MemoryDisk;
import io.gridcast.replica.storage.StoreOptions;
import io.gridcast.replica.storage.file.NodeFile;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayDeque;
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
    Network network = new UnusedNetwork();
    Queue<Runnable> tasks = new ArrayDeque<>();
    StateService service =
        new StateService(
            0,
            StoreOptions.DEFAULT,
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

    assertThat(tasks).hasSize(1);
  }
}
