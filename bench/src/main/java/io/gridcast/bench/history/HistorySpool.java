package io.gridcast.bench.history;

import io.gridcast.base.Decoder;
import io.gridcast.bench.BenchException;
import io.gridcast.bench.Tasks;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Records the history in one temporary binary file per group. Callers only enqueue, so encoding and
 * writing stay off the threads that measure latency, and memory does not grow with the run.
 */
public final class HistorySpool implements AutoCloseable {
  private static final int QUEUE_CAPACITY = 1 << 22;
  private static final int POLL_MILLIS = 10;

  /** Dirty pages are written in small steps; one large writeback would stall replicas' syncs. */
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private final Path directory;
  private final Map<Integer, GroupFile> files = new HashMap<>();

  /** It has no lock, whose holder could be a follower's thread that waits for a core. */
  private final Queue<HistoryEntry> queue = new ConcurrentLinkedQueue<>();

  private final AtomicInteger queuedCount = new AtomicInteger();
  private final CompletableFuture<Void> writer;
  private volatile boolean closing;
  private volatile boolean overflowed;

  public HistorySpool(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    writer = Tasks.startThread("bench-history", this::writeEntries);
  }

  /** Never blocks; if the disk falls behind by the whole queue, {@link #close} fails the run. */
  public void append(HistoryEntry entry) {
    if (overflowed || queuedCount.incrementAndGet() > QUEUE_CAPACITY) {
      overflowed = true;
    } else {
      queue.add(entry);
    }
  }

  /** Writes every entry that was appended. */
  @Override
  public void close() {
    closing = true;
    writer.join();
    if (overflowed) {
      throw new BenchException(
          "the history in " + directory + " fell over " + QUEUE_CAPACITY + " entries behind");
    }
  }

  /** Reads one group's history, after {@link #close}, with times relative to the origin. */
  public GroupHistory readGroup(int group, long originEpochMicros) throws IOException {
    GroupHistory history = new GroupHistory(group, new ArrayList<>(), new ArrayList<>());
    GroupFile file = files.get(group);
    if (file == null) {
      return history;
    }
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file.path), 1 << 16))) {
      for (long index = 0; index < file.entryCount; index++) {
        Decoder decoder = new Decoder(input.readNBytes(input.readInt()));
        HistoryEntry entry = HistoryEntry.readFrom(decoder, originEpochMicros);
        if (entry instanceof Call call) {
          history.calls().add(call);
        } else {
          history.deliveries().add((Delivery) entry);
        }
      }
    }
    return history;
  }

  private void writeEntries() throws IOException, InterruptedException {
    while (!closing || !queue.isEmpty()) {
      Thread.sleep(POLL_MILLIS); // Polling spares each append the cost of a wake-up.
      int entryCount = 0;
      for (HistoryEntry entry;
          entryCount < QUEUE_CAPACITY / 16 && (entry = queue.poll()) != null;
          entryCount++) {
        GroupFile file = files.get(entry.group());
        if (file == null) {
          file = new GroupFile(directory.resolve("group-" + entry.group()));
          files.put(entry.group(), file);
        }
        file.writeEntry(entry.encode());
      }
      queuedCount.addAndGet(-entryCount);
    }
    for (GroupFile file : files.values()) {
      file.output.close();
    }
  }

  private static final class GroupFile {
    final Path path;
    final FileOutputStream file;
    final DataOutputStream output;
    long entryCount;
    int unsyncedBytes;

    GroupFile(Path path) throws IOException {
      this.path = path;
      file = new FileOutputStream(path.toFile());
      output = new DataOutputStream(new BufferedOutputStream(file, 1 << 16));
    }

    void writeEntry(byte[] bytes) throws IOException {
      output.writeInt(bytes.length);
      output.write(bytes);
      entryCount++;
      unsyncedBytes += bytes.length;
      if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
        unsyncedBytes = 0;
        file.getFD().sync();
      }
    }
  }
}
