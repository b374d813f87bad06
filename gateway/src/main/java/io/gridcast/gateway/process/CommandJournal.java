package io.gridcast.gateway.process;

import io.gridcast.grid.message.GridEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The commands that were handed to the outstation, in a hash table of fixed size. An entry is
 * overwritten in place, within one sector, so recording needs no free space and cannot tear.
 */
final class CommandJournal {
  /** A command's number, expiry and checksum, 4 zero bytes, and a CRC-32C. All zero if unused. */
  private static final int ENTRY_BYTES = 32;

  private static final int CHECKSUM_OFFSET = ENTRY_BYTES - Integer.BYTES;

  /** Holds 4 entries, since a rollback gives one number to several commands. */
  private static final int BUCKET_BYTES = 4 * ENTRY_BYTES;

  /** 65,536 entries cover 100 commands a second for the longest lifetime. */
  static final int BUCKET_COUNT = 16_384;

  static final int FILE_BYTES = BUCKET_COUNT * BUCKET_BYTES;

  private static final ByteBuffer UNUSED_ENTRY =
      ByteBuffer.allocate(ENTRY_BYTES).asReadOnlyBuffer();

  private final Path file;

  /** A new journal is a file of {@link #FILE_BYTES} zeros. */
  CommandJournal(Path file) {
    this.file = file;
  }

  /** Throws unless the file is intact, and can be opened for writing and synced. */
  void verifyFile() throws IOException {
    try (FileChannel channel = openFile()) {
      for (int offset = 0; offset < FILE_BYTES; offset += DirectorySpool.MAX_TRANSFER_BYTES) {
        readEntries(channel, offset, DirectorySpool.MAX_TRANSFER_BYTES);
      }
      channel.force(false);
    }
  }

  boolean containsCommand(GridEvent.CommandIssued issued) throws IOException {
    try (FileChannel channel = openFile()) {
      return readEntries(channel, computeOffset(issued), BUCKET_BYTES)
          .contains(encodeEntry(issued));
    }
  }

  /** Replaces the entry with the earliest expiry in the command's bucket. */
  void recordCommand(GridEvent.CommandIssued issued) throws IOException {
    try (FileChannel channel = openFile()) {
      long offset = computeOffset(issued);
      List<ByteBuffer> bucket = readEntries(channel, offset, BUCKET_BYTES);
      long index =
          bucket.indexOf(
              Collections.min(
                  bucket, Comparator.comparingLong(entry -> entry.getLong(Long.BYTES))));
      channel.position(offset + index * ENTRY_BYTES);
      for (ByteBuffer entry = encodeEntry(issued); entry.hasRemaining(); ) {
        channel.write(entry);
      }
      channel.force(false);
    }
  }

  private FileChannel openFile() throws IOException {
    return FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  private List<ByteBuffer> readEntries(FileChannel channel, long offset, int length)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, offset + bytes.position()) < 0) {
        throw DirectorySpool.createDamageException(
            file, "size=" + channel.size() + ", expected " + FILE_BYTES);
      }
    }
    List<ByteBuffer> entries = new ArrayList<>();
    for (int start = 0; start < length; start += ENTRY_BYTES) {
      ByteBuffer entry = bytes.slice(start, ENTRY_BYTES);
      if (!entry.equals(UNUSED_ENTRY) && entry.getInt(CHECKSUM_OFFSET) != computeChecksum(entry)) {
        throw DirectorySpool.createDamageException(
            file, "the checksum at offset=" + (offset + start) + " does not match");
      }
      entries.add(entry);
    }
    return entries;
  }

  private static long computeOffset(GridEvent.CommandIssued issued) {
    return issued.commandNumber() % BUCKET_COUNT * BUCKET_BYTES;
  }

  private static ByteBuffer encodeEntry(GridEvent.CommandIssued issued) {
    ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES);
    entry
        .putLong(issued.commandNumber())
        .putLong(issued.expiryMicros())
        .putLong(issued.computeChecksum());
    return entry.putInt(CHECKSUM_OFFSET, computeChecksum(entry)).rewind();
  }

  private static int computeChecksum(ByteBuffer entry) {
    return SpoolFormat.computeChecksum(entry.slice(0, CHECKSUM_OFFSET));
  }
}
