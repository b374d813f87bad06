package io.gridcast.wormhole.api;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** A second descriptor of a file, with O_DIRECT. It copies through reused, aligned buffers. */
public final class DirectFile implements AutoCloseable {
  private static final int ALIGNMENT_BYTES = 4096;
  private static final int MIN_BUFFER_BYTES = 64 * 1024;

  /** All files share it. It holds as many buffers as there have been concurrent calls. */
  private static final Queue<ByteBuffer> IDLE_BUFFERS = new ConcurrentLinkedQueue<>();

  private final FileChannel channel;

  private DirectFile(FileChannel channel) {
    this.channel = channel;
  }

  /** Returns null if the runtime or the file system has no direct I/O at this alignment. */
  public static @Nullable DirectFile tryOpen(Path path, boolean isWritable) {
    try {
      // javac warns about a plain reference to this class, and the warning cannot be suppressed.
      OpenOption direct =
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      if (ALIGNMENT_BYTES % Files.getFileStore(path).getBlockSize() != 0) {
        return null;
      }
      return new DirectFile(
          FileChannel.open(path, READ, isWritable ? WRITE : READ, NOFOLLOW_LINKS, direct));
    } catch (ReflectiveOperationException | IOException | UnsupportedOperationException e) {
      return null;
    }
  }

  public static boolean isAligned(long position, int length) {
    return position % ALIGNMENT_BYTES == 0 && length % ALIGNMENT_BYTES == 0;
  }

  public void writePieces(long position, List<ByteBuffer> pieces, int length) throws IOException {
    ByteBuffer buffer = takeBuffer(length);
    for (int index = 0; index < pieces.size(); index++) {
      buffer.put(pieces.get(index));
    }
    for (buffer.flip(); buffer.hasRemaining(); ) {
      channel.write(buffer, position + buffer.position());
    }
    IDLE_BUFFERS.add(buffer);
  }

  /** Returns false, with the pieces unchanged, if one read does not supply {@code length} bytes. */
  public boolean readPieces(long position, List<ByteBuffer> pieces, int length) throws IOException {
    int skippedBytes = (int) (position % ALIGNMENT_BYTES);
    int alignedLength = (skippedBytes + length + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
    ByteBuffer buffer = takeBuffer(alignedLength).limit(alignedLength);
    boolean complete = channel.read(buffer, position - skippedBytes) >= skippedBytes + length;
    if (complete) {
      buffer.position(skippedBytes);
      for (ByteBuffer piece : pieces) {
        piece.put(buffer.limit(buffer.position() + piece.remaining()));
      }
    }
    IDLE_BUFFERS.add(buffer);
    return complete;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static ByteBuffer takeBuffer(int length) {
    ByteBuffer buffer = IDLE_BUFFERS.poll();
    if (buffer != null && buffer.capacity() >= length) {
      return buffer.clear();
    }
    int capacity = 2 * Integer.highestOneBit(Math.max(length, MIN_BUFFER_BYTES) - 1);
    return ByteBuffer.allocateDirect(capacity + ALIGNMENT_BYTES).alignedSlice(ALIGNMENT_BYTES);
  }
}
