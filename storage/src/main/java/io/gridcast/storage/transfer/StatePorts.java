package io.gridcast.storage.transfer;

import io.gridcast.protocol.link.Network;
import io.gridcast.storage.Disk;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Everything outside the state store and its transfer. The process and the simulator each supply
 * their own.
 *
 * @param predecessorDisk the read-only directory that a rebuild replaced, if any
 * @param network connects to the transfer ports of the other slots
 * @param workers runs disk and hash work later, never inside {@code execute}, in any order or in
 *     parallel; no task waits for another, so one thread is enough
 * @param readers the same for the reads that messages wait for, which no stalled write may delay
 * @param wakeOrdering makes the ordering thread poll soon; called from any thread
 * @param wakeTransfer makes the transfer thread poll soon; called from any thread
 * @param seed a value that clients and peers cannot predict
 */
public record StatePorts(
    Disk disk,
    @Nullable Disk predecessorDisk,
    Network network,
    Executor workers,
    Executor readers,
    Runnable wakeOrdering,
    Runnable wakeTransfer,
    long seed) {
  /** For a store that serves no messages. */
  public StatePorts(
      Disk disk,
      @Nullable Disk predecessorDisk,
      Network network,
      Executor workers,
      Runnable wakeOrdering,
      Runnable wakeTransfer,
      long seed) {
    this(disk, predecessorDisk, network, workers, workers, wakeOrdering, wakeTransfer, seed);
  }
}
