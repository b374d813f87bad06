package io.gridcast.storage.transfer;

import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.file.NodeSlice;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies nodes that no peer supplies from the directory that a rebuild replaced. That directory may
 * be hostile or unreadable: each node is verified, and an I/O error only means that it is absent.
 */
final class PredecessorSource {
  private static final int MAX_TASKS = 4;

  /**
   * An entry takes up to 128 bytes of direct memory, whose limit is the heap's. The restore needs a
   * second index, so a state with more nodes could not be copied anyway.
   */
  private static final long MAX_INDEXED_RECORD_COUNT = Runtime.getRuntime().maxMemory() / 300;

  private final TransferContext context;
  private final RestoreQueue queue;
  private final Disk disk;
  private boolean scanStarted;
  private @Nullable NodeFile file;
  private boolean scanned;
  private volatile boolean hasScanFailed;
  private int taskCount;

  PredecessorSource(TransferContext context, RestoreQueue queue, Disk disk) {
    this.context = context;
    this.queue = queue;
    this.disk = disk;
  }

  boolean hasRunningTasks() {
    return taskCount > 0;
  }

  /** Returns whether a node that no peer supplies may still be found here. */
  boolean isSearching() {
    if (!scanned) {
      return !scanStarted || (file != null && !hasScanFailed);
    }
    return taskCount > 0 || queue.hasMissingNode(node -> node.needsPredecessor(false));
  }

  /** With {@code peersSilent}, every missing node counts as one that no peer supplies. */
  void poll(boolean peersSilent) {
    while ((scanned || !scanStarted) && taskCount < MAX_TASKS) {
      List<MissingNode> nodes = queue.selectNodes(node -> node.needsPredecessor(peersSilent));
      if (nodes.isEmpty()) {
        return;
      }
      if (scanned) {
        startCopy(Objects.requireNonNull(file), nodes);
      } else {
        startScan();
      }
    }
  }

  /** Closes the file, so that erasing the directory frees its space. A running scan then ends. */
  void closeFile() {
    if (file != null) {
      file.close();
    }
  }

  private void startScan() {
    scanStarted = true;
    runIgnoringIoErrors(
        () -> {
          if (disk.listFiles().contains(NodeFile.FILE_NAME)) {
            file = new NodeFile(disk, context.options(), context.ports().seed());
            NodeFile source = file;
            // On one worker: the regions of a hostile file could occupy all of them for hours.
            Runnable scan =
                () ->
                    source.startScan(
                        Runnable::run,
                        MAX_INDEXED_RECORD_COUNT,
                        () -> context.mailbox().postAction(nowNanos -> scanned = true));
            context.tasks().execute(() -> runIgnoringIoErrors(scan));
          }
        });
  }

  private void startCopy(NodeFile source, List<MissingNode> nodes) {
    nodes.forEach(MissingNode::markRequestedFromPredecessor);
    taskCount++;
    context
        .tasks()
        .execute(
            () -> {
              for (MissingNode node : nodes) {
                NodeSlice slice = tryReadNode(source, node.ref.digest());
                if (slice != null) {
                  int nodeBytes = slice.length();
                  queue.getNodeFile().writeVerifiedNodes(List.of(slice));
                  context.mailbox().postAction(nowNanos -> queue.completeNode(node, nodeBytes));
                }
              }
              context.mailbox().postAction(nowNanos -> taskCount--);
            });
  }

  private static @Nullable NodeSlice tryReadNode(NodeFile source, Digest digest) {
    try {
      return source.tryReadNode(digest);
    } catch (UncheckedIOException e) {
      return null;
    }
  }

  private void runIgnoringIoErrors(Runnable task) {
    try {
      task.run();
    } catch (UncheckedIOException e) {
      hasScanFailed = true; // The peers remain as sources.
    }
  }
}
