package io.gridcast.storage;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a piece of work whose reads of one {@link StateStore} must not wait for the disk. A read
 * that would is started in the background, and the work is repeated after it. What was loaded stays
 * in memory until the work completes, so each repetition gets further. For the ordering thread.
 */
public interface NonBlockingReader {
  /** For a store that is in memory. */
  NonBlockingReader IMMEDIATE =
      new NonBlockingReader() {
        @Override
        public <T> T tryRead(Supplier<T> work) {
          return work.get();
        }

        @Override
        public boolean isLoading() {
          return false;
        }
      };

  /**
   * Returns the result of {@code work}, or null if it must be repeated once {@link #isLoading} is
   * false. The work must not suppress a {@link CacheMissException}, and must have changed nothing
   * before one that its repetition would not change in the same way.
   */
  <T> @Nullable T tryRead(Supplier<T> work);

  /** The store wakes the ordering thread when this turns false. */
  boolean isLoading();
}
