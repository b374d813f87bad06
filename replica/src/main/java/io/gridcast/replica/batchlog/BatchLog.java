package io.gridcast.replica.batchlog;

import io.gridcast.base.Digest;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Batches on disk, by digest. It starts with every batch that it can verify in its directory. */
public interface BatchLog {
  /** Returns whether the batch is stored. If so, it is durable after the next {@link #sync}. */
  boolean contains(Digest digest);

  /**
   * Returns the batch if it is stored and matches its digest. A damaged one is dropped. An
   * unreadable one counts as missing until {@link #retryFailedRead} recovers it.
   */
  byte @Nullable [] read(Digest digest);

  /**
   * Repeats the least recently failed read, and passes the digests that it has made available to
   * {@code consumer}. Returns false if there is none, or it has failed again.
   */
  boolean retryFailedRead(Consumer<Digest> consumer);

  /**
   * Searches the next part of the directory that a rebuild replaced, and passes each missing batch
   * that verifies to {@code consumer}. Returns false at the end of a pass over that directory.
   */
  boolean scanPredecessor(Predicate<Digest> isMissing, BiConsumer<Digest, byte[]> consumer);

  /** Stores the batch, which nobody may change afterwards, unless it is stored already. */
  void append(Digest digest, byte[] batch);

  /**
   * Returns whether an earlier write is still in progress on another thread. The caller then lets
   * batches gather for one larger write, and is polled once that is possible.
   */
  default boolean isWriting() {
    return false;
  }

  /**
   * Makes all stored batches durable before any later call reaches the wormhole. It costs nothing
   * if they are.
   */
  void sync();

  /**
   * Allows the space of the batches that are not needed to be reused. It waits for the disk only if
   * it has to move needed ones.
   *
   * @return false if it has stopped after dropping {@code maxCount} batches
   */
  boolean truncate(Predicate<Digest> isNeeded, int maxCount);
}
