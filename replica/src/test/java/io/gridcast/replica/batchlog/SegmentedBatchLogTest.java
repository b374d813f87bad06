package io.gridcast.replica.batchlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.wormhole.api.DataFileWatcher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentedBatchLogTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int SEGMENT_BYTES = 16 * 1024;

  @TempDir Path directory;
  @TempDir Path successorDirectory;
  private final Random random = new Random(SEED);
  private int stepCount;

  @BeforeEach
  void printSeed() {
    System.out.println("seed=" + SEED);
  }

  @Test
  void recoversEveryBatchAfterARestart() {
    List<byte[]> batches = appendBatches(openLog(), 100);
    BatchLog reopened = openLog();
    batches.forEach(batch -> assertThat(reopened.read(Digest.compute(batch))).isEqualTo(batch));
  }

  @Test
  void losesOnlyTheDamagedBatch() throws IOException {
    BatchLog log = openLog();
    List<byte[]> batches = appendBatches(log, 5);
    Path file = directory.resolve("batches-0");
    byte[] content = Files.readAllBytes(file);
    content[50] ^= 1;
    Files.write(file, content);
    Digest damaged = Digest.compute(batches.get(0));
    BatchLog reopened = openLog();
    assertThat(reopened.contains(damaged)).isFalse();
    batches
        .subList(1, 5)
        .forEach(batch -> assertThat(reopened.read(Digest.compute(batch))).isEqualTo(batch));
    assertThat(log.read(damaged)).isNull();
    log.append(damaged, batches.get(0));
    assertThat(log.read(damaged)).isEqualTo(batches.get(0));
  }

  @Test
  void losesOnlyTheBatchesOfAnUnreadableBlock() {
    MemoryDisk disk = new MemoryDisk();
    List<byte[]> batches = appendBatches(new SegmentedBatchLog(disk, null, SEGMENT_BYTES), 30);
    BatchLog runningLog = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);
    disk.failReads("batches-0", 50);

    BatchLog restartedLog = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);

    assertThat(runningLog.read(Digest.compute(batches.get(0)))).isNull();
    assertThat(restartedLog.contains(Digest.compute(batches.get(0)))).isFalse();
    assertThat(batches.subList(DiskFile.BLOCK_BYTES / Segment.SECTOR_BYTES, batches.size()))
        .allMatch(batch -> restartedLog.read(Digest.compute(batch)) != null);
  }

  @Test
  void overwritesNoBlockThatIsUnreadableForAWhile() {
    MemoryDisk disk = new MemoryDisk();
    byte[] batch = appendBatches(new SegmentedBatchLog(disk, null, SEGMENT_BYTES), 1).get(0);
    disk.failReads("batches-0", 50);
    appendBatches(new SegmentedBatchLog(disk, null, SEGMENT_BYTES), 1);

    disk.failReads("batches-0", -1);

    assertThat(new SegmentedBatchLog(disk, null, SEGMENT_BYTES).read(Digest.compute(batch)))
        .isEqualTo(batch);
  }

  @Test
  void recoversABatchAfterATransientReadErrorBesideAPermanentOne() {
    MemoryDisk disk = new MemoryDisk();
    List<byte[]> batches = appendBatches(new SegmentedBatchLog(disk, null, SEGMENT_BYTES), 30);
    disk.failReads("batches-1", 50);
    BatchLog log = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);
    Digest digest = Digest.compute(batches.get(0));
    disk.failReads("batches-0", 50);
    assertThat(log.read(digest)).isNull();
    assertThat(retryFailedReads(log)).doesNotContain(digest);
    assertThat(log.contains(digest)).as("a vote needs a readable copy").isFalse();

    disk.failReads("batches-0", -1);

    assertThat(retryFailedReads(log)).contains(digest);
    assertThat(log.read(digest)).isEqualTo(batches.get(0));
  }

  @Test
  void recoversABatchThatWasUnreadableAtTheStart() {
    MemoryDisk disk = new MemoryDisk();
    byte[] batch = appendBatches(new SegmentedBatchLog(disk, null, SEGMENT_BYTES), 1).get(0);
    disk.failReads("batches-0", 50);
    BatchLog log = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);

    disk.failReads("batches-0", -1);

    assertThat(retryFailedReads(log)).containsExactly(Digest.compute(batch));
    assertThat(log.read(Digest.compute(batch))).isEqualTo(batch);
  }

  @Test
  void recoversNoBatchFromAReleasedSegment() {
    MemoryDisk disk = new MemoryDisk();
    BatchLog log = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);
    Digest digest = Digest.compute(appendBatches(log, 30).get(0));
    disk.failReads("batches-0", 50);
    assertThat(log.read(digest)).isNull();
    disk.failReads("batches-0", -1);

    log.truncate(unused -> false, Integer.MAX_VALUE);

    assertThat(retryFailedReads(log)).isEmpty();
    assertThat(log.contains(digest)).isFalse();
  }

  @Test
  void compactionKeepsTheSegmentOfAnUnreadableBatch() {
    MemoryDisk disk = new MemoryDisk();
    BatchLog log = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);
    Set<Digest> neededDigests = new HashSet<>();
    byte[] smallestBatch = new byte[32];
    neededDigests.add(Digest.compute(smallestBatch));
    log.append(Digest.compute(smallestBatch), smallestBatch);
    appendBatches(log, 30);
    for (int round = 0; round < 200; round++) {
      neededDigests.add(Digest.compute(appendBatches(log, 10).get(0)));
    }
    disk.failReads("batches-0", 50);
    for (int round = 0; round < 100; round++) {
      log.truncate(neededDigests::contains, Integer.MAX_VALUE);
    }

    disk.failReads("batches-0", -1);

    assertThat(neededDigests).allMatch(new SegmentedBatchLog(disk, null, SEGMENT_BYTES)::contains);
  }

  @Test
  void overwritesNoSegmentThatTheFirstListingLacked() {
    MemoryDisk otherDisk = new MemoryDisk();
    byte[] batch = appendBatches(new SegmentedBatchLog(otherDisk, null, SEGMENT_BYTES), 1).get(0);
    otherDisk.renameFile("batches-0", "batches-1");
    MemoryDisk disk = new MemoryDisk();
    BatchLog log = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);
    disk.linkFilesOf(otherDisk);

    appendBatches(log, 30);

    assertThat(log.read(Digest.compute(batch))).isEqualTo(batch);
  }

  @Test
  void keepsTheBatchesOfAnInterruptedRestoreThroughTheNextOne() throws IOException {
    List<byte[]> batches = appendBatches(openLog(), 1);
    Files.move(directory.resolve("batches-0"), directory.resolve("batches-0.tmp"));
    DataFileWatcher watcher = new DataFileWatcher(line -> {});
    BatchLog log =
        new SegmentedBatchLog(FileSystemDisk.openWritable(directory, watcher), null, SEGMENT_BYTES);
    batches.addAll(appendBatches(log, 30));
    Files.delete(directory.resolve("batches-0"));

    watcher.checkFiles();

    assertThat(batches).map(Digest::compute).allMatch(openLog()::contains);
  }

  @Test
  void reusesSpaceButKeepsNeededBatches() {
    BatchLog log = openLog();
    byte[] needed = appendBatches(log, 1).get(0);
    for (int round = 0; round < 50; round++) {
      appendBatches(log, 20);
      log.truncate(Digest.compute(needed)::equals, Integer.MAX_VALUE);
    }
    assertThat(FileSystemDisk.openReadOnly(directory).listFiles()).hasSizeLessThan(8);
    assertThat(openLog().read(Digest.compute(needed))).isEqualTo(needed);
  }

  @Test
  void keepsABatchThatIsAppendedAgainBetweenTwoStepsOfATruncation() {
    BatchLog log = openLog();
    List<byte[]> batches = appendBatches(log, 100);
    assertThat(log.truncate(digest -> false, 1)).isFalse();
    List<byte[]> dropped =
        batches.stream().filter(batch -> !log.contains(Digest.compute(batch))).toList();
    assertThat(dropped).hasSize(1);

    Digest neededDigest = Digest.compute(dropped.get(0));
    log.append(neededDigest, dropped.get(0));
    for (int round = 0; round < 100; round++) {
      appendBatches(log, 3);
      log.truncate(neededDigest::equals, 7);
    }

    assertThat(log.truncate(neededDigest::equals, 100)).isTrue();
    assertThat(openLog().read(neededDigest)).isEqualTo(dropped.get(0));
  }

  @Test
  void deletesOneSurplusSegmentForEachTruncation() {
    BatchLog log = openLog();
    appendBatches(log, 300);
    int fileCount = FileSystemDisk.openReadOnly(directory).listFiles().size();

    log.truncate(digest -> false, Integer.MAX_VALUE);
    assertThat(FileSystemDisk.openReadOnly(directory).listFiles()).hasSize(fileCount - 1);

    for (int round = 0; round < fileCount; round++) {
      log.truncate(digest -> false, Integer.MAX_VALUE);
    }
    assertThat(FileSystemDisk.openReadOnly(directory).listFiles())
        .as("8 spare, 1 active")
        .hasSize(9);
  }

  @Test
  void keepsEveryBatchWhenASegmentIsCreatedBeforeADeletedOneIsRestored() throws IOException {
    DataFileWatcher watcher = new DataFileWatcher(line -> {});
    BatchLog log =
        new SegmentedBatchLog(FileSystemDisk.openWritable(directory, watcher), null, SEGMENT_BYTES);
    List<byte[]> batches = appendBatches(log, 1);
    Files.delete(directory.resolve("batches-0"));
    batches.addAll(appendBatches(log, 30));

    watcher.checkFiles();

    assertThat(batches).map(Digest::compute).allMatch(openLog()::contains);
  }

  @Test
  void readsThePredecessorOnlyOnRequest() {
    byte[] batch = appendBatches(openLog(), 1).get(0);
    BatchLog successor = openSuccessorLog();
    assertThat(successor.read(Digest.compute(batch))).isNull();
    assertThat(scanPredecessor(successor, Digest.compute(batch))).containsExactly(batch);
  }

  @Test
  void scansAPredecessorOfAnySizeInBoundedSteps() throws IOException {
    byte[] batch = appendBatches(openLog(), 1).get(0);
    Path segment = directory.resolve("batches-0");
    byte[] records = Files.readAllBytes(segment);
    try (FileChannel channel =
        FileChannel.open(segment, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
      channel.write(ByteBuffer.wrap(records), 1024L * SEGMENT_BYTES);
    }

    assertThat(scanPredecessor(openSuccessorLog(), Digest.compute(batch))).containsExactly(batch);
    assertThat(stepCount).isGreaterThan(1024);
  }

  @Test
  void forgedHeadersCountTowardTheStepAndHideNoBatch() throws IOException {
    byte[] batch = appendBatches(openLog(), 1).get(0);
    Path segment = directory.resolve("batches-0");
    byte[] records = Files.readAllBytes(segment);
    int headerCount = 200;
    ByteBuffer content = ByteBuffer.allocate(headerCount * Segment.SECTOR_BYTES + records.length);
    for (int index = 0; index < headerCount; index++) {
      int offset = content.position();
      content.put(records, 0, Segment.SECTOR_BYTES).putInt(offset + Integer.BYTES, SEGMENT_BYTES);
    }
    Files.write(segment, content.put(records).array());

    assertThat(scanPredecessor(openSuccessorLog(), Digest.compute(batch))).containsExactly(batch);
    assertThat(stepCount).isGreaterThan(headerCount);
  }

  @Test
  void smallNeededBatchesPinNoSegmentsOfUnneededOnes() {
    MemoryDisk disk = new MemoryDisk();
    BatchLog log = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);
    Set<Digest> neededDigests = new HashSet<>();
    for (int round = 0; round < 200; round++) {
      neededDigests.add(Digest.compute(appendBatches(log, 15).get(0)));
      log.truncate(neededDigests::contains, Integer.MAX_VALUE);
      if (round % 50 == 49) {
        assertThat(neededDigests)
            .as("before the power failure")
            .map(log::read)
            .doesNotContainNull();
        disk.losePower(random);
        log = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);
        assertThat(neededDigests).as("after the power failure").allMatch(log::contains);
      }
    }

    // The needed batches fill 17 segments. Twice that, 32 extra, 8 spare and the active one.
    assertThat(disk.listFiles()).hasSizeLessThan(80);
  }

  @Test
  void movedBatchesAreDurableBeforeTheirSegmentsAreDeleted() {
    MemoryDisk disk = new MemoryDisk();
    BatchLog log = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);
    Set<Digest> neededDigests = new HashSet<>();
    for (int round = 0; round < 200; round++) {
      neededDigests.add(Digest.compute(appendBatches(log, 10).get(0)));
    }
    int fileCount = disk.listFiles().size();
    for (int round = 0; round < 100; round++) {
      log.truncate(neededDigests::contains, Integer.MAX_VALUE);
    }
    assertThat(disk.listFiles()).hasSizeLessThan(fileCount / 2);

    disk.syncDirectory();
    disk.losePower(random);

    assertThat(neededDigests).allMatch(new SegmentedBatchLog(disk, null, SEGMENT_BYTES)::contains);
  }

  private static List<Digest> retryFailedReads(BatchLog log) {
    List<Digest> digests = new ArrayList<>();
    for (int attempt = 0; attempt < 2; attempt++) {
      log.retryFailedRead(digests::add);
    }
    return digests;
  }

  private List<byte[]> scanPredecessor(BatchLog log, Digest missingDigest) {
    List<byte[]> batches = new ArrayList<>();
    stepCount = 1;
    while (log.scanPredecessor(missingDigest::equals, (digest, batch) -> batches.add(batch))) {
      stepCount++;
    }
    return batches;
  }

  private BatchLog openSuccessorLog() {
    return new SegmentedBatchLog(
        FileSystemDisk.openWritable(successorDirectory),
        FileSystemDisk.openReadOnly(directory),
        SEGMENT_BYTES);
  }

  private BatchLog openLog() {
    return new SegmentedBatchLog(FileSystemDisk.openWritable(directory), null, SEGMENT_BYTES);
  }

  private List<byte[]> appendBatches(BatchLog log, int batchCount) {
    List<byte[]> batches = new ArrayList<>();
    for (int index = 0; index < batchCount; index++) {
      byte[] batch = new byte[32 + random.nextInt(2000)];
      random.nextBytes(batch);
      log.append(Digest.compute(batch), batch);
      batches.add(batch);
    }
    log.sync();
    return batches;
  }
}
