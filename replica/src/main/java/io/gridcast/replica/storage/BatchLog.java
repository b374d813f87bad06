package io.gridcast.replica.storage;

import io.gridcast.wormhole.api.Digest;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Batches on disk, by digest. It starts with every batch that it can verify in its directory. */
public interface BatchLog {
  /** Returns whether the batch is stored. If so, it is durable after the next {@link #sync}. */
  boolean contains(Digest digest);

  /** Returns the batch if it is stored and matches its digest. A damaged one is dropped. */
  byte @Nullable [] read(Digest digest);

  /** Like {@link #read}, from the directory that a rebuild replaced. The last resort. */
  byte @Nullable [] readFromPredecessor(Digest digest);

  /** Stores the batch, which nobody may change afterwards, unless it is stored already. */
  void append(Digest digest, byte[] batch);

  /** Passes the stored batches to the device, and does not flush its cache. */
  void writeBatches();

  /** Blocks until all stored batches are durable. It costs nothing if they are. */
  void sync();

  /**
   * Allows the space of the batches that are not needed to be reused. Does not wait for the disk.
   */
  void truncate(Predicate<Digest> isNeeded);
}
