package io.gridcast.wormhole;

import java.util.function.Supplier;

/** A wormhole's durable files. A failure is an unchecked exception, which ends the wormhole. */
public interface Storage {
  /** Syncs the file and returns its content, which is empty if the file does not exist. */
  byte[] read(String name);

  /**
   * Writes and syncs in the background, creating or extending the file as needed, then runs {@code
   * onDurable} as a separate event of the core. A write begins when all earlier ones are durable,
   * and a crash may lose any part of it.
   */
  void write(String name, int offset, byte[] bytes, Runnable onDurable);

  /**
   * Replaces the file atomically in the background, then runs {@code onDurable} as a separate event
   * of the core. No write to that file is in progress.
   */
  void replace(String name, byte[] content, Runnable onDurable);

  /** The same, but {@code content} may be computed in the background as well. */
  default void replace(String name, Supplier<byte[]> content, Runnable onDurable) {
    replace(name, content.get(), onDurable);
  }
}
