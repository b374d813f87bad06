package io.gridcast.replica.batchlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.replica.process.worker.DaemonThreads;
import io.gridcast.storage.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class QueuedBatchLogTest {
  private final Random random = new Random(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Semaphore idleSignals = new Semaphore(0);
  private final WriteQueue queue =
      new WriteQueue(loop -> DaemonThreads.startThread("test-writes", loop), idleSignals::release);
  private final BatchLog log = new SegmentedBatchLog(disk, null, queue);

  @Test
  void stalledDiskBlocksNoCallerAndSignalsWhenItDrains() throws InterruptedException {
    Semaphore stall = new Semaphore(0);
    queue.addTask(0, stall::acquireUninterruptibly);

    Digest digest = appendBatch(100);
    log.sync();

    assertThat(log.read(digest)).hasSize(100);
    assertThat(log.isWriting()).isTrue();
    stall.release();
    idleSignals.acquire();
    assertThat(log.isWriting()).isFalse();
  }

  @Test
  void batchesAreReadableAtOnceAndDurableBeforeALaterTaskRuns() {
    List<Digest> digests = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      digests.add(appendBatch(count % 2 == 0 ? 100 : 400_000));
      log.sync();
      assertThat(log.read(digests.get(random.nextInt(digests.size())))).isNotNull();
    }

    queue.awaitTask(queue.addTask(0, () -> disk.losePower(random)));

    BatchLog reopened = new SegmentedBatchLog(disk, null, SegmentedBatchLog.DEFAULT_SEGMENT_BYTES);
    assertThat(digests).allMatch(reopened::contains);
  }

  private Digest appendBatch(int byteCount) {
    byte[] batch = new byte[byteCount];
    random.nextBytes(batch);
    log.append(Digest.compute(batch), batch);
    return Digest.compute(batch);
  }
}
