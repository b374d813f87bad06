package io.gridcast.wormhole.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * The empty file whose sync flushes the replicas' device. ext4 compares the 32-bit id of the file's
 * last transaction with the journal's, and sends no flush once it is 2^31 commits old. So the file
 * is created again at each start, and periodically by {@link #run}.
 */
final class FlushFile implements Runnable {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final Path path;
  private final Duration renewalInterval;
  private FileChannel channel;
  private boolean isRenewed;

  FlushFile(Path path, Duration renewalInterval) throws IOException {
    this.path = path;
    this.renewalInterval = renewalInterval;
    try {
      channel = createFile(path);
      isRenewed = true;
    } catch (IOException diskFull) { // A host must start on a full disk.
      channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
  }

  /** Replicas rely on this only where their host has checked that it flushes the whole device. */
  synchronized void flushDevice() {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot flush the device of file=" + path, e);
    }
  }

  /** Renews the file until the thread is interrupted. */
  @Override
  public void run() {
    while (true) {
      LockSupport.parkNanos((isRenewed ? renewalInterval : RETRY_INTERVAL).toNanos());
      if (Thread.currentThread().isInterrupted()) {
        return;
      }
      try {
        replaceChannel(createFile(path)).close();
        isRenewed = true;
      } catch (IOException e) { // The open file stays valid for far more than one interval.
        if (isRenewed) {
          System.err.println("wormhole: cannot renew file=" + path + ": " + e);
        }
        isRenewed = false;
      }
    }
  }

  private synchronized FileChannel replaceChannel(FileChannel renewed) {
    FileChannel previous = channel;
    channel = renewed;
    return previous;
  }

  /** Commits the creation, so that no flush waits for the file system's journal. */
  private static FileChannel createFile(Path path) throws IOException {
    Path temporary = Path.of(path + ".tmp");
    Files.deleteIfExists(temporary);
    FileChannel created =
        FileChannel.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    try {
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
      created.force(true);
      return created;
    } catch (IOException e) {
      created.close();
      throw e;
    }
  }
}
