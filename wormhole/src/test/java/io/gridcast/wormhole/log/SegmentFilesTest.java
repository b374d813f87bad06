package io.gridcast.wormhole.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.core.MemoryStorage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SegmentFilesTest {
  private static final DiskOwner OWNER = new DiskOwner(new CellId(1), 0);

  private final MemoryStorage storage = new MemoryStorage();

  @Test
  void rotationDuringTheFirstWriteDoesNotRedirectTheRepair() {
    byte[] unreadable = new byte[Storage.BLOCK_BYTES];
    Arrays.fill(unreadable, Storage.UNREADABLE_BYTE);
    storage.replace("segment-1", () -> unreadable, () -> {});
    Queue<Runnable> tasks = new ArrayDeque<>();
    storage.setBackground(tasks::add);
    SegmentFiles files = new SegmentFiles(storage, OWNER, 1);
    files.recoverSegments();

    writeItem(files, 1);
    files.startNextSegment();
    runTasks(tasks);
    writeItem(files, 2);
    runTasks(tasks);

    List<Segment> segments = new SegmentFiles(storage, OWNER, 1).recoverSegments();
    assertThat(segments).noneMatch(segment -> segment.damaged);
    assertThat(segments.stream().flatMap(segment -> segment.blocks.stream()))
        .extracting(block -> (int) block.items()[0])
        .containsExactly(1, 2);
  }

  private static void writeItem(SegmentFiles files, int value) {
    files.appendItem(new byte[] {(byte) value});
    files.writeItems(() -> {});
  }

  private static void runTasks(Queue<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
