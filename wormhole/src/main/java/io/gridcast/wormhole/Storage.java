package io.gridcast.wormhole;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A wormhole's durable files. A failure is an unchecked exception, which ends the wormhole. */
public interface Storage {
  /** The unit in which a device fails a read. A write of a whole block repairs it. */
  int BLOCK_BYTES = 4096;

  /** {@link #read} fills each block that the device cannot read with this byte. */
  byte UNREADABLE_BYTE = '?';

  /** Syncs the file and returns its content, which is empty if the file does not exist. */
  byte[] read(String name);

  /** Returns whether the file, which must exist, may have been copied since its last write. */
  default boolean isCopy(String name) {
    return false;
  }

  /**
   * Writes and syncs in the background, creating or extending the file as needed, then runs {@code
   * onDurable} as a separate event of the core. A write begins when all earlier ones are durable,
   * and a crash may lose any part of it.
   */
  void write(String name, int offset, byte[] bytes, Runnable onDurable);

  /**
   * Replaces the file atomically in the background, where {@code content} may be computed as well.
   * No write to that file is in progress. {@code onDurable} is as in {@link #write}.
   */
  void replace(String name, Supplier<byte[]> content, Runnable onDurable);

  /**
   * Like {@link #read} for the log copy, which is on another volume, so that a restore of the other
   * files leaves it. Returns null if it is unreadable.
   */
  byte @Nullable [] readLogCopy();

  /**
   * Like {@link #write} for the log copy, and concurrently with those writes. A failure does not
   * end the wormhole: {@code onFinished} gets whether {@code bytes} are durable.
   */
  void writeLogCopy(int offset, byte[] bytes, Consumer<Boolean> onFinished);
}
