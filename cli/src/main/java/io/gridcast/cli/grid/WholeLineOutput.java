package io.gridcast.cli.grid;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Writes each line with one call, and leaves no part of a line in a file. After a failure it writes
 * nothing more, so that the output has no hole.
 */
final class WholeLineOutput extends OutputStream {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final FileChannel channel;
  private final Path path;
  private final boolean isRegularFile;
  private final ByteArrayOutputStream pendingBytes = new ByteArrayOutputStream();
  private boolean hasWritten;
  private volatile @Nullable IOException failure;

  /** {@code path} names the file of {@code channel}, which may be open for writing only. */
  WholeLineOutput(FileChannel channel, Path path) {
    this.channel = channel;
    this.path = path;
    isRegularFile = Files.isRegularFile(path);
  }

  boolean isRegularFile() {
    return isRegularFile;
  }

  @Nullable IOException getFailure() {
    return failure;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int wholeLength = length;
    while (wholeLength > 0 && bytes[offset + wholeLength - 1] != '\n') {
      wholeLength--;
    }
    if (wholeLength > 0) {
      pendingBytes.write(bytes, offset, wholeLength);
      flush();
    }
    pendingBytes.write(bytes, offset + wholeLength, length - wholeLength);
  }

  @Override
  public void flush() throws IOException {
    byte[] lines = pendingBytes.toByteArray();
    pendingBytes.reset();
    if (failure != null) {
      throw failure;
    }
    if (lines.length == 0) {
      return;
    }
    try {
      if (!hasWritten && isRegularFile && hasUnterminatedLine()) {
        writeLines(new byte[] {'\n'});
      }
      hasWritten = true;
      writeLines(lines);
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  private void writeLines(byte[] lines) throws IOException {
    long startSize = isRegularFile ? channel.size() : 0;
    ByteBuffer buffer = ByteBuffer.wrap(lines);
    try {
      while (buffer.hasRemaining()) {
        if (channel.write(buffer) == 0) { // The parent process has made the pipe non-blocking.
          LockSupport.parkNanos(RETRY_DELAY_NANOS);
        }
      }
    } catch (IOException e) {
      try {
        // With any other size, the end of the file belongs to another writer.
        if (isRegularFile
            && buffer.position() > 0
            && channel.size() == startSize + buffer.position()) {
          channel.truncate(startSize);
        }
      } catch (IOException truncationFailure) {
        e.addSuppressed(truncationFailure);
      }
      throw e;
    }
  }

  /** A power failure leaves one, and so does a full disk in a file that cannot be truncated. */
  private boolean hasUnterminatedLine() {
    try (FileChannel file = FileChannel.open(path)) {
      long size = file.size();
      ByteBuffer lastByte = ByteBuffer.allocate(1);
      return size > 0 && file.read(lastByte, size - 1) == 1 && lastByte.get(0) != '\n';
    } catch (IOException e) {
      return false; // A service manager can pass a file that this user may not read.
    }
  }
}
