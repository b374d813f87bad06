package io.gridcast.storage.backup;

import io.gridcast.base.Digest;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.lsm.OfflineCheckpoint;
import io.gridcast.storage.transfer.ShardConnection;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Has the members of a shard stage the files of some snapshots, and then adopt them. */
public final class ShardRestore extends ShardTransfer {
  /**
   * Once a quorum has all files, the other members get this long, or as long as that took. One that
   * lacks them at the adoption stops answering for the group, and delays its shard's checkpoints.
   */
  private static final long MIN_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final List<Source> sources;
  private final Map<Integer, Long> totalBytes = new HashMap<>();
  private final Set<Integer> adoptedGroups = new HashSet<>();
  private final long transferId;
  private final long startNanos;
  private long adoptionNanos = Long.MAX_VALUE;
  private long progressBytes;

  /** A snapshot with its verified files. */
  public record Source(GroupSnapshot snapshot, OfflineCheckpoint files) {}

  public ShardRestore(
      ShardConnection connection,
      TransferPort port,
      List<Source> sources,
      long transferId,
      long nowNanos) {
    super(connection, port, nowNanos);
    this.sources = List.copyOf(sources);
    this.transferId = transferId;
    startNanos = nowNanos;
    sources.forEach(
        source ->
            totalBytes.put(source.snapshot.group(), source.files.getManifest().getTotalBytes()));
    connection.startUpload(this::findFile);
  }

  @Override
  public boolean isComplete() {
    return adoptedGroups.size() == sources.size();
  }

  /** Returns what a quorum of members has synced. */
  @Override
  public Progress getProgress() {
    long byteCount = totalBytes.values().stream().mapToLong(Long::longValue).sum();
    return new Progress(byteCount - sumRemainingBytes(Thresholds.QUORUM), byteCount);
  }

  @Override
  protected void advanceGroups(long nowNanos) {
    Progress progress = getProgress();
    if (progress.completeBytes() > progressBytes) {
      recordProgress();
    }
    progressBytes = progress.completeBytes();
    if (nowNanos < adoptionNanos && progress.completeBytes() == progress.totalBytes()) {
      long graceNanos =
          sumRemainingBytes(Thresholds.SLOT_COUNT) == 0
              ? 0
              : Math.max(MIN_GRACE_NANOS, nowNanos - startNanos);
      adoptionNanos = Math.min(adoptionNanos, nowNanos + graceNanos);
      recordProgress();
    }
    TransferOrder.Step step =
        nowNanos < adoptionNanos ? TransferOrder.Step.STAGE : TransferOrder.Step.ADOPT;
    for (Source source : sources) {
      int group = source.snapshot.group();
      if (!adoptedGroups.contains(group)) {
        repeatOrder(
            group,
            new TransferOrder(step, transferId, source.snapshot),
            reply -> {
              if (reply.result().isAdopted()) {
                adoptedGroups.add(group);
              }
            });
      }
    }
  }

  /** Returns the bytes that are left until {@code memberCount} members have each group's files. */
  private long sumRemainingBytes(int memberCount) {
    long byteCount = 0;
    for (Map.Entry<Integer, Long> total : totalBytes.entrySet()) {
      if (!adoptedGroups.contains(total.getKey())) {
        byteCount +=
            connection.listStatuses(total.getKey(), transferId).stream()
                .mapToLong(status -> Math.min(status.remainingBytes(), total.getValue()))
                .sorted()
                .skip(memberCount - 1L)
                .findFirst()
                .orElse(total.getValue());
      }
    }
    return byteCount;
  }

  private @Nullable BlockFile findFile(Digest digest) {
    return sources.stream()
        .map(source -> source.files.findFile(digest))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
