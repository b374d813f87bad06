package io.gridcast.storage.backup;

import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.protocol.transfer.TransferStatus;
import io.gridcast.storage.engine.StagedManifest;
import io.gridcast.storage.transfer.ShardConnection;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Fetches, for each group, a committed checkpoint that covers all that preceded this backup. */
public final class ShardBackup extends ShardTransfer {
  private static final long MIN_RESTART_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final List<Export> exports = new ArrayList<>();
  private final LongSupplier random;
  private long frozenMoveId;
  private long progressBytes;
  private long restartNanos = MIN_RESTART_NANOS;

  public ShardBackup(
      ShardConnection connection,
      TransferPort port,
      List<GroupDescriptor> groups,
      LongSupplier random,
      long nowNanos) {
    super(connection, port, nowNanos);
    this.random = random;
    groups.forEach(group -> exports.add(new Export(group)));
  }

  /**
   * Has the groups frozen for {@code moveId} before their export. Call it before the first poll.
   */
  public void freezeGroups(long moveId) {
    frozenMoveId = moveId;
  }

  /** Returns whether {@link #listSnapshots} is valid. The transfers may still be open. */
  public boolean hasAllFiles() {
    return exports.stream().allMatch(Export::hasAllFiles);
  }

  @Override
  public boolean isComplete() {
    return exports.stream().allMatch(export -> export.isComplete);
  }

  @Override
  public Progress getProgress() {
    long completeBytes = 0;
    long totalBytes = 0;
    for (Export export : exports) {
      StagedManifest download = export.download;
      if (download != null && download.getRemainingBytes() != Long.MAX_VALUE) {
        totalBytes += download.getTotalBytes();
        completeBytes += download.getTotalBytes() - download.getRemainingBytes();
      }
    }
    return new Progress(completeBytes, totalBytes);
  }

  public long getFetchedBytes() {
    return connection.getFetchedBytes();
  }

  /** Returns the groups of a complete backup. Their files are verified and synced. */
  public List<GroupSnapshot> listSnapshots() {
    return exports.stream().map(export -> Objects.requireNonNull(export.snapshot)).toList();
  }

  @Override
  protected void advanceGroups(long nowNanos) {
    long byteCount = connection.getFetchedBytes() + getProgress().completeBytes();
    if (byteCount > progressBytes) {
      recordProgress();
      restartNanos = MIN_RESTART_NANOS;
    }
    progressBytes = byteCount;
    if (getIdleNanos() > restartNanos) {
      // The members that retained a checkpoint may be gone. A newer one shares most of its files.
      restartNanos = 2 * restartNanos + MIN_RESTART_NANOS;
      exports.forEach(export -> export.isEnding = true);
    }
    exports.forEach(Export::sendNextOrder);
  }

  private final class Export {
    final int group;
    final VerificationKey authorityKey;
    long transferId = random.getAsLong();
    @Nullable GroupSnapshot snapshot;
    @Nullable StagedManifest download;
    boolean isEnding;
    boolean isComplete;

    Export(GroupDescriptor descriptor) {
      group = descriptor.group();
      authorityKey = descriptor.authorityKey();
    }

    void sendNextOrder() {
      if (isComplete) {
        return;
      }
      if (isEnding || hasAllFiles()) {
        endTransfer(group, transferId, this::finishExport);
        return;
      }
      TransferStatus candidate = download == null ? findAgreedStatus() : null;
      if (candidate != null) {
        expireOrder(group);
      }
      TransferOrder.Step step =
          frozenMoveId == 0 ? TransferOrder.Step.EXPORT : TransferOrder.Step.FREEZE;
      repeatOrder(
          group,
          new TransferOrder(step, transferId, null, frozenMoveId),
          reply -> {
            // The reply follows the checkpoint, and its view shows that the 3 senders are still
            // members.
            if (candidate != null && candidate.equals(findAgreedStatus())) {
              startDownload(candidate, reply);
            }
          });
    }

    private boolean hasAllFiles() {
      return download != null && download.getRemainingBytes() == 0;
    }

    private @Nullable TransferStatus findAgreedStatus() {
      return connection.findAgreedExport(group, transferId);
    }

    private void startDownload(TransferStatus status, TransferPort.Reply reply) {
      snapshot =
          new GroupSnapshot(
              group,
              status.root(),
              status.lastIndex(),
              reply.timestampMicros(),
              reply.historyId(),
              reply.forks(),
              authorityKey,
              reply.result().summary());
      download = connection.startDownload(group, status.root());
    }

    private void finishExport() {
      isComplete = hasAllFiles();
      if (!isComplete) {
        isEnding = false;
        transferId = random.getAsLong();
        download = null;
      }
    }
  }
}
