package io.gridcast.storage.transfer;

import io.gridcast.base.Digest;
import io.gridcast.storage.BoundedExecutor;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileImport;
import io.gridcast.storage.engine.ImportTarget;
import io.gridcast.wormhole.api.View;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the files that the groups lack. During a restore it first verifies the own directory,
 * into which the host has linked the predecessor's sealed files. The rest comes from all peers and,
 * at the same time, from the predecessor's directory, so nothing ever waits for that directory.
 */
final class FileImporter {
  /** Each makes three small reads of a file. */
  private static final int MAX_OPENING_TASKS = 24;

  /** Each hashes and then writes a fetched piece, so few writes are ahead of a sync. */
  private static final int MAX_STORING_TASKS = 5;

  /** All members stage a snapshot at once, so no quorum avoids the disks that it keeps busy. */
  private static final int MAX_STAGING_TASKS = 1;

  private static final long REREAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A replay fetches the output of one compaction step after another. New links for each would
   * repeat the handshakes, and start with windows of one request. So slow ones are kept this long.
   */
  private static final long IDLE_LINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final TransferContext context;
  private final PieceQueue queue = new PieceQueue();
  private final PeerFetcher peers;
  private final Executor openers;
  private final VerificationQueue verifications;

  /** Null unless the directory is a replica's. */
  private final @Nullable DeferredVerifier deferredVerifier;

  private final Map<ImportTarget, Map<Digest, PendingFile>> pendingFiles = new LinkedHashMap<>();

  private final PredecessorCopier copier;
  private boolean isFetching;
  private long idleDeadlineNanos;
  private int stagedFileCount;
  private long nextRereadNanos = Long.MIN_VALUE;

  FileImporter(TransferContext context, @Nullable DeferredVerifier deferredVerifier) {
    this.deferredVerifier = deferredVerifier;
    this.context = context;
    copier = new PredecessorCopier(context);
    openers = new BoundedExecutor(context.tasks(), MAX_OPENING_TASKS);
    verifications = new VerificationQueue(context);
    Executor storing = new BoundedExecutor(context.tasks(), MAX_STORING_TASKS);
    Executor staging = new BoundedExecutor(context.tasks(), MAX_STAGING_TASKS);
    peers =
        new PeerFetcher(
            context, queue, task -> (stagedFileCount > 0 ? staging : storing).execute(task));
  }

  PeerSource getAdministratorSource() {
    return peers.getAdministratorSource();
  }

  void updateView(View view, long nowNanos) {
    peers.updateView(view, nowNanos);
  }

  @Nullable BlockFile findPartialFile(ImportTarget target, Digest digest) {
    PendingFile pending = getPendingFiles(target).get(digest);
    return pending == null ? null : pending.file.getPartialFile();
  }

  /** Starts and ends imports to match {@link ImportTarget#getMissingFiles}. */
  void updateImports(ImportTarget target) {
    Map<Digest, PendingFile> files = getPendingFiles(target);
    files.values().forEach(PendingFile::discardIfUnneeded);
    for (Digest digest : target.getMissingFiles()) {
      if (!files.containsKey(digest)) {
        PendingFile pending = new PendingFile(target, digest);
        files.put(digest, pending);
        pending.startImport();
      }
    }
  }

  /** Returns when to poll again. */
  long poll(long nowNanos) {
    copier.startNextCopy(nowNanos);
    if (queue.hasMissingPieces()) {
      isFetching = true;
      idleDeadlineNanos = nowNanos + IDLE_LINK_TIMEOUT_NANOS;
      if (peers.poll(nowNanos)) {
        context.counters().isRestoreBlocked =
            !copier.maySupplyFiles(nowNanos)
                && streamPendingFiles().anyMatch(PendingFile::blocksRestore);
        streamPendingFiles()
            .filter(PendingFile::isUnsupplied)
            .forEach(pending -> pending.target.onFileUnsupplied());
        rereadUnsuppliedFiles(nowNanos);
      }
      return nowNanos + PeerFetcher.TICK_NANOS;
    }
    context.counters().isRestoreBlocked = false;
    if (isFetching && pendingFiles.values().stream().allMatch(Map::isEmpty)) {
      if (nowNanos < idleDeadlineNanos && peers.areAllSourcesSlow()) {
        return idleDeadlineNanos;
      }
      isFetching = false;
      peers.disconnectAll(nowNanos);
    }
    return Long.MAX_VALUE;
  }

  void closeFiles() {
    streamPendingFiles().forEach(pending -> pending.file.closePartialFile());
  }

  /** A read error may be transient, and the own directory may hold the last copy of a file. */
  private void rereadUnsuppliedFiles(long nowNanos) {
    if (nowNanos < nextRereadNanos) {
      return;
    }
    List<PendingFile> files = streamPendingFiles().filter(PendingFile::needsReread).toList();
    if (files.isEmpty()) {
      return;
    }
    nextRereadNanos = Long.MAX_VALUE;
    files.forEach(pending -> pending.stage = Stage.VERIFYING);
    openers.execute(
        () -> {
          FileImport.rereadStoredPieces(files.stream().map(pending -> pending.file).toList());
          context
              .mailbox()
              .postAction(
                  endNanos -> {
                    nextRereadNanos = endNanos + REREAD_INTERVAL_NANOS;
                    files.forEach(PendingFile::resumeFetching);
                  });
        });
  }

  private Stream<PendingFile> streamPendingFiles() {
    return pendingFiles.values().stream().flatMap(files -> files.values().stream());
  }

  private Map<Digest, PendingFile> getPendingFiles(ImportTarget target) {
    return pendingFiles.computeIfAbsent(target, unused -> new LinkedHashMap<>());
  }

  private void runTask(Executor workers, Runnable task, Runnable onDone) {
    workers.execute(
        () -> {
          task.run();
          context.mailbox().postAction(nowNanos -> onDone.run());
        });
  }

  private enum Stage {
    VERIFYING,
    FETCHING,
    /** The file is being published or deleted. Until then no other import may use its name. */
    ENDING
  }

  private final class PendingFile {
    final FileImport file;
    private Stage stage = Stage.VERIFYING;
    private boolean isStoredLocally;
    private final boolean isStaged;
    private final ImportTarget target;
    private final Map<Integer, MissingPiece> missingPieces = new HashMap<>();

    PendingFile(ImportTarget target, Digest digest) {
      this.target = target;
      isStaged = target.isStaged(digest);
      file = new FileImport(target.getFiles().getCatalog(), digest);
    }

    void startImport() {
      target.getFiles().beginImport();
      stagedFileCount += isStaged ? 1 : 0;
      if (target.isRestoring() && deferredVerifier != null && deferredVerifier.mayOpen(file)) {
        runTask(openers, () -> deferredVerifier.tryOpenFile(file), this::verifyUnlessOpen);
      } else {
        verifyUnlessOpen();
      }
    }

    private void verifyUnlessOpen() {
      if (mayBeOnHost() && !file.isComplete()) {
        verifications.addFile(file, this::startFetching);
      } else {
        startFetching();
      }
    }

    boolean blocksRestore() {
      return target.isRestoring() && isUnsupplied();
    }

    boolean isUnsupplied() {
      return missingPieces.values().stream().anyMatch(MissingPiece::isUnsupplied);
    }

    boolean needsReread() {
      return stage == Stage.FETCHING && file.hasReadError() && isUnsupplied();
    }

    void resumeFetching() {
      stage = Stage.FETCHING;
      updatePieces();
      discardIfUnneeded();
    }

    void discardIfUnneeded() {
      if (stage == Stage.FETCHING && !target.getMissingFiles().contains(file.getDigest())) {
        stopFetching();
        runTask(context.tasks(), file::discardImport, this::endImport);
      }
    }

    /** Queues exactly the pieces that the file lacks, or publishes it. */
    void updatePieces() {
      if (stage != Stage.FETCHING) {
        return;
      }
      for (int index = BlockFile.DIGEST_LIST_INDEX; index < file.getPieceCount(); index++) {
        if (file.hasPiece(index)) {
          removePiece(index);
        } else if (!missingPieces.containsKey(index)) {
          addPiece(index);
        }
      }
      if (file.isComplete()) {
        stopFetching();
        target
            .getFiles()
            .publishFiles(
                () -> List.of(file.finishImport()),
                () -> {
                  if (!isStoredLocally) {
                    target.onFileFetched(file.getDigest());
                  }
                  endImport();
                });
      }
    }

    private boolean mayBeOnHost() {
      return target.isRestoring() || isStaged;
    }

    private void startFetching() {
      isStoredLocally = file.isComplete();
      resumeFetching();
      if (mayBeOnHost()) {
        copier.addFile(file, this::updatePieces);
      }
    }

    private void addPiece(int index) {
      MissingPiece piece = new MissingPiece(file, index, this::updatePieces);
      missingPieces.put(index, piece);
      queue.addPiece(piece);
    }

    private void removePiece(int index) {
      MissingPiece piece = missingPieces.remove(index);
      if (piece != null) {
        queue.removePiece(piece);
      }
    }

    private void stopFetching() {
      stage = Stage.ENDING;
      List.copyOf(missingPieces.keySet()).forEach(this::removePiece);
    }

    private void endImport() {
      getPendingFiles(target).remove(file.getDigest());
      target.getFiles().endImport();
      stagedFileCount -= isStaged ? 1 : 0;
    }
  }
}
