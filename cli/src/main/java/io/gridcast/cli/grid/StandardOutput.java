package io.gridcast.cli.grid;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Standard output with two operations that {@link System#out} lacks. */
public final class StandardOutput extends PrintWriter {
  private final FileChannel channel;
  private final boolean isRegularFile = Files.isRegularFile(Path.of("/dev/stdout"));

  public StandardOutput() {
    this(new FileOutputStream(FileDescriptor.out).getChannel());
  }

  StandardOutput(FileChannel channel) {
    super(Channels.newOutputStream(channel), true, StandardCharsets.UTF_8);
    this.channel = channel;
  }

  /** Makes the flushed lines durable, if the output is a file. */
  void syncFile() throws IOException {
    if (isRegularFile && channel.isOpen()) {
      channel.force(false);
    }
  }

  /** Fails a write that is blocked on a full pipe, and all later ones. */
  void abortWrites() throws IOException {
    channel.close();
  }
}
