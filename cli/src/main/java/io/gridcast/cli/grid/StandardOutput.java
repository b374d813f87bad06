package io.gridcast.cli.grid;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Standard output in whole lines, with operations that {@link System#out} lacks. */
public final class StandardOutput extends PrintWriter {
  private static final Path PATH = Path.of("/dev/stdout");

  // S_IFMT, S_IFIFO and S_IFSOCK of inode(7).
  private static final int FILE_TYPE_MASK = 0xf000;
  private static final int PIPE_TYPE = 0x1000;
  private static final int SOCKET_TYPE = 0xc000;

  private final FileChannel channel;
  private final WholeLineOutput lines;
  private final Runnable logBarrier;

  private StandardOutput(FileChannel channel, WholeLineOutput lines, Runnable logBarrier) {
    super(lines, true, StandardCharsets.UTF_8);
    this.channel = channel;
    this.lines = lines;
    this.logBarrier = logBarrier;
  }

  /** {@code logBarrier} runs before each {@code println}, so that earlier notes precede it. */
  public static StandardOutput open(Runnable logBarrier) {
    FileChannel channel = new FileOutputStream(FileDescriptor.out).getChannel();
    return new StandardOutput(channel, new WholeLineOutput(channel, PATH), logBarrier);
  }

  @Override
  public void println() {
    logBarrier.run();
    super.println();
  }

  /** Like {@link #checkWrites}, but a reader such as {@code head} may close its pipe early. */
  public void checkFileWrites() throws IOException {
    if (checkError()) {
      int fileType = (int) Files.getAttribute(PATH, "unix:mode") & FILE_TYPE_MASK;
      if (fileType != PIPE_TYPE && fileType != SOCKET_TYPE) {
        checkWrites();
      }
    }
  }

  /** Flushes, and throws with the cause if any write has failed. */
  void checkWrites() throws IOException {
    flush();
    IOException failure = lines.getFailure();
    if (failure != null) {
      throw new IOException(
          "standard output is closed or cannot be written: " + failure.getMessage(), failure);
    }
  }

  /** Makes the flushed lines durable, if the output is a file. */
  void syncFile() throws IOException {
    if (lines.isRegularFile() && channel.isOpen()) {
      channel.force(false);
    }
  }

  /** Fails a write that is blocked on a full pipe, and all later ones. */
  void abortWrites() throws IOException {
    channel.close();
  }
}
