package io.gridcast.storage.transfer;

import io.gridcast.storage.blockfile.FileImport;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Verifies the files in the own directory, several at a time. It adds tasks only while that does
 * not lengthen each read, so it hides a device's latency without queueing ahead of its syncs. For
 * the transfer thread.
 */
final class VerificationQueue {
  /** Each reads and then hashes a piece, so about 3 reads are ahead of a sync on the device. */
  static final int MIN_TASK_COUNT = 4;

  /** About 1 GB/s with reads of 5 ms. */
  static final int MAX_TASK_COUNT = 12;

  /** The time of a smaller file is mostly that of opening it. */
  private static final int MIN_TIMED_PIECE_COUNT = 4;

  private static final long UNKNOWN_NANOS = Long.MIN_VALUE;

  private record Task(FileImport file, Runnable onDone) {}

  private final TransferContext context;
  private final Queue<Task> waitingTasks = new ArrayDeque<>();
  private int runningCount;
  private int maxRunningCount = MIN_TASK_COUNT;
  private long minPieceNanos = Long.MAX_VALUE;

  VerificationQueue(TransferContext context) {
    this.context = context;
  }

  void addFile(FileImport file, Runnable onDone) {
    waitingTasks.add(new Task(file, onDone));
    startTasks(UNKNOWN_NANOS);
  }

  /**
   * Returns the limit that follows {@code limit}, after a file that took {@code pieceNanos} each.
   */
  static int adjustLimit(int limit, long pieceNanos, long minPieceNanos) {
    boolean isQueueing = pieceNanos > minPieceNanos + minPieceNanos / 5;
    return Math.max(MIN_TASK_COUNT, Math.min(MAX_TASK_COUNT, limit + (isQueueing ? -1 : 1)));
  }

  private void startTasks(long startNanos) {
    for (; runningCount < maxRunningCount && !waitingTasks.isEmpty(); runningCount++) {
      Task task = waitingTasks.remove();
      context
          .tasks()
          .execute(
              () -> {
                task.file.recoverStoredPieces();
                context.mailbox().postAction(nowNanos -> finishTask(task, startNanos, nowNanos));
              });
    }
  }

  private void finishTask(Task task, long startNanos, long nowNanos) {
    int pieceCount = task.file.isComplete() ? task.file.getPieceCount() : 0;
    if (startNanos != UNKNOWN_NANOS && pieceCount >= MIN_TIMED_PIECE_COUNT) {
      long pieceNanos = (nowNanos - startNanos) / pieceCount;
      minPieceNanos = Math.min(minPieceNanos, pieceNanos);
      maxRunningCount = adjustLimit(maxRunningCount, pieceNanos, minPieceNanos);
    }
    runningCount--;
    startTasks(nowNanos);
    task.onDone.run();
  }
}
