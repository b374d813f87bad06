package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.Machine;
import io.gridcast.simulator.runtime.ProcessAbort;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.BlockFileWriter;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.BulkLoader;
import io.gridcast.storage.lsm.OfflineCheckpoint;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The batch log and the node file on a disk that tears blocks, fails syncs or is full. */
class DiskFaultTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int SEGMENT_BYTES = 64 * 1024;
  private static final byte[] KEY = {1};

  private final SeededRandom random = new SeededRandom(SEED);
  private final Machine machine = new Machine(0, "host", random);
  private final DiskDevice device = new DiskDevice(machine, 0, random);
  private final SimulatedDirectory disk = new SimulatedDirectory(device);

  DiskFaultTest() {
    System.out.println("seed=" + SEED);
    machine.setRunningProcess(new SimulatedProcess(new Scheduler(), machine, "replica"));
  }

  @Test
  void tornBlockDestroysNoSyncedBatch() {
    List<Digest> syncedDigests = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      BatchLog log = openLog();
      assertThat(syncedDigests).allMatch(log::contains);
      for (int count = random.nextInt(12); count > 0; count--) {
        syncedDigests.add(appendBatch(log));
        if (random.nextBoolean(0.7)) {
          log.sync();
        }
      }
      log.sync();
      for (int count = 0; count < 3; count++) {
        appendBatch(log);
      }
      interruptSync(log);
      disk.losePower(1, random);
    }
  }

  /** Power fails between a write and its sync, over reused segments. */
  @Test
  void powerFailureDuringASyncLosesNoSyncedBatch() {
    Set<Digest> durableDigests = new HashSet<>();
    int syncCount = 0;
    for (int round = 0; round < 300; round++) {
      BatchLog log = openLog();
      assertThat(durableDigests).as("durable batches").allMatch(log::contains);
      Set<Digest> neededDigests = new HashSet<>(durableDigests);
      for (int step = random.nextInt(60); step > 0; step--) {
        if (random.nextBoolean(0.005)) {
          neededDigests.removeAll(durableDigests);
          durableDigests.clear();
          log.truncate(neededDigests::contains, Integer.MAX_VALUE);
        } else if (random.nextBoolean(0.45)) {
          log.sync();
          durableDigests.addAll(neededDigests);
          syncCount++;
        } else {
          byte[] batch = random.nextBytes(16 + (int) random.nextLogUniform(1, 8000));
          neededDigests.add(Digest.compute(batch));
          log.append(Digest.compute(batch), batch);
        }
      }
      interruptSync(log);
      disk.losePower(0.5, random);
    }
    assertThat(syncCount).isGreaterThan(1000);
  }

  @Test
  void syncedSmallBatchesShareBlocks() {
    BatchLog log = openLog();
    for (int count = 0; count < 800; count++) {
      byte[] batch = random.nextBytes(400);
      log.append(Digest.compute(batch), batch);
      log.sync();
    }

    assertThat(disk.getTotalBytes()).isLessThan(800L * DiskFile.BLOCK_BYTES / 4);
  }

  /** Writes the appended batches, and leaves them unsynced. */
  private void interruptSync(BatchLog log) {
    device.armSyncFault(
        () -> {
          throw new ProcessAbort();
        });
    try {
      log.sync();
    } catch (ProcessAbort expected) {
      // The power fails next.
    }
    device.armSyncFault(null);
  }

  @Test
  void tornBlockDestroysNoSyncedState() {
    List<Digest> syncedRoots = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      assertThat(syncedRoots).allMatch(root -> restoreValue(root) != null);
      syncedRoots.add(writeState(disk, drawBytes()));
      new BlockFileWriter(new FileCatalog(disk, 0, LsmOptions.DEFAULT), () -> false)
          .finishFile(drawBytes());
      disk.losePower(1, random);
    }
  }

  @Test
  void batchIsWrittenAgainAfterFailedSync() {
    byte[] batch = drawBytes();
    Digest digest = Digest.compute(batch);
    BatchLog log = openLog();
    log.append(digest, batch);
    failSync(log::sync);

    BatchLog restarted = openLog();
    restarted.append(digest, batch);
    restarted.sync();
    disk.losePower(0, random);

    assertThat(openLog().read(digest)).isEqualTo(batch);
  }

  @Test
  void stateIsWrittenAgainAfterFailedSync() {
    byte[] value = drawBytes();
    failSync(() -> writeState(disk, value));

    Digest root = writeState(disk, value);
    disk.losePower(0, random);

    assertThat(restoreValue(root)).isEqualTo(value);
  }

  @Test
  void resumedImportDoesNotTrustThePagesOfAFailedSync() {
    byte[] value = drawBytes();
    Disk source = new SimulatedDirectory(device);
    Digest root = writeState(source, value);
    failSync(() -> restoreValue(root, source));

    assertThat(restoreValue(root, source)).isEqualTo(value);
    disk.losePower(0, random);

    assertThat(restoreValue(root)).isEqualTo(value);
  }

  @Test
  void restartsAddNoBatchFileWhetherOrNotTheDiskIsFull() {
    device.changeSpaceFaultCount(1);
    for (int restart = 0; restart < 5; restart++) {
      assertThatThrownBy(this::restartAndSyncBatch).hasMessageContaining("No space left");
    }
    device.changeSpaceFaultCount(-1);
    for (int restart = 0; restart < 5; restart++) {
      restartAndSyncBatch();
    }

    assertThat(disk.listFiles()).hasSize(1);
  }

  @Test
  void smallBatchesThatAreSyncedSinglyShareBlocks() {
    BatchLog log = openLog();
    for (int count = 0; count < 1000; count++) {
      byte[] batch = random.nextBytes(400);
      log.append(Digest.compute(batch), batch);
      log.sync();
    }

    assertThat(disk.getTotalBytes()).isLessThan(1000 * 700);
  }

  private void restartAndSyncBatch() {
    BatchLog log = openLog();
    appendBatch(log);
    log.sync();
  }

  private void failSync(Runnable sync) {
    device.changeSyncFaultCount(1);
    assertThatThrownBy(sync::run).isInstanceOf(UncheckedIOException.class);
    device.changeSyncFaultCount(-1);
  }

  private BatchLog openLog() {
    return new SegmentedBatchLog(disk, null, SEGMENT_BYTES);
  }

  private static Digest writeState(Disk target, byte[] value) {
    try (BulkLoader loader = new BulkLoader(target, 0, LsmOptions.DEFAULT)) {
      loader.addRow(KEY, value);
      return loader.finishLoad();
    }
  }

  private byte[] restoreValue(Digest root, Disk... sources) {
    try (OfflineCheckpoint checkpoint =
        OfflineCheckpoint.importCheckpoint(disk, 0, root, List.of(sources), LsmOptions.DEFAULT)) {
      return checkpoint.openState().get(KEY);
    }
  }

  private Digest appendBatch(BatchLog log) {
    byte[] batch = drawBytes();
    log.append(Digest.compute(batch), batch);
    return Digest.compute(batch);
  }

  private byte[] drawBytes() {
    return random.nextBytes((int) random.nextLogUniform(32, 6000));
  }
}
