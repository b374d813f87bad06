package io.gridcast.bench.disk;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;

/**
 * A device's content: the sectors that it has written, over a base image that several devices may
 * share. Each write is durable when it returns. Thread-safe.
 */
final class OverlayImage {
  /** The loop device's sector size, and so the alignment of every access. */
  static final int SECTOR_BYTES = 4096;

  private final FileChannel base;
  private final FileChannel overlay;
  private final BitSet writtenSectors = new BitSet();

  /** With equal paths it is a plain image, which outlives this process. */
  OverlayImage(Path basePath, Path overlayPath) throws IOException {
    base = FileChannel.open(basePath, READ);
    overlay = FileChannel.open(overlayPath, READ, WRITE, DSYNC);
  }

  long getSize() throws IOException {
    return base.size();
  }

  /** Fills the remainder of {@code target}, up to the end of the image. */
  void read(long position, ByteBuffer target) throws IOException {
    int firstSector = getSector(position);
    BitSet written;
    synchronized (writtenSectors) {
      written = writtenSectors.get(firstSector, getSector(position + target.remaining()));
    }
    int start = target.position();
    int end = target.limit();
    for (int count = 0; target.position() < end && count >= 0; ) {
      int offset = target.position() - start;
      int sector = offset / SECTOR_BYTES;
      boolean isWritten = written.get(sector);
      int endSector = isWritten ? written.nextClearBit(sector) : written.nextSetBit(sector);
      target.limit(endSector < 0 ? end : start + endSector * SECTOR_BYTES);
      count = (isWritten ? overlay : base).read(target, position + offset);
    }
  }

  void write(long position, ByteBuffer source) throws IOException {
    long endPosition = position + source.remaining();
    while (source.hasRemaining()) {
      overlay.write(source, endPosition - source.remaining());
    }
    synchronized (writtenSectors) {
      writtenSectors.set(getSector(position), getSector(endPosition));
    }
  }

  private static int getSector(long position) {
    return Math.toIntExact(position / SECTOR_BYTES);
  }
}
