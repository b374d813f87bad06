package io.gridcast.storage.transfer;

import io.gridcast.storage.Disk;
import io.gridcast.storage.blockfile.FileImport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Copies missing files from the directory that a rebuild replaced, for the transfer thread. A
 * running hostile predecessor can block a worker for ever, so this takes only one, and nothing
 * waits for it.
 */
final class PredecessorCopier {
  /** A directory that yields no verified piece for this long counts as lacking the rest. */
  private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final TransferContext context;

  /** Copied from the end, while the peers supply the start. */
  private final Deque<Copy> waitingCopies = new ArrayDeque<>();

  private volatile boolean hasNewPiece;
  private boolean isCopying;
  private long progressDeadlineNanos = Long.MAX_VALUE;

  private record Copy(FileImport file, Disk source, Runnable onDone) {}

  PredecessorCopier(TransferContext context) {
    this.context = context;
  }

  void addFile(FileImport file, Runnable onDone) {
    Disk source = context.ports().predecessorDisk();
    if (source != null) {
      waitingCopies.add(new Copy(file, source, onDone));
    }
  }

  void startNextCopy(long nowNanos) {
    while (!isCopying && !waitingCopies.isEmpty()) {
      Copy copy = waitingCopies.removeLast();
      if (copy.file.needsPieces()) {
        isCopying = true;
        context.tasks().execute(() -> copyFile(copy));
      }
    }
    if (hasNewPiece || !isCopying) {
      hasNewPiece = false;
      progressDeadlineNanos = Long.MAX_VALUE;
    }
    if (isCopying) {
      progressDeadlineNanos = Math.min(progressDeadlineNanos, nowNanos + PROGRESS_TIMEOUT_NANOS);
    }
  }

  /** Returns whether the directory may yet supply a file that the peers lack. */
  boolean maySupplyFiles(long nowNanos) {
    return isCopying && nowNanos < progressDeadlineNanos;
  }

  private void copyFile(Copy copy) {
    copy.file.copyFromDirectory(copy.source, () -> hasNewPiece = true);
    context
        .mailbox()
        .postAction(
            nowNanos -> {
              isCopying = false;
              copy.onDone.run();
            });
  }
}
