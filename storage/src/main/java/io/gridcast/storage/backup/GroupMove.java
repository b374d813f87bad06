package io.gridcast.storage.backup;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.storage.transfer.ShardConnection;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a group between two shards, without I/O of its own. It learns from the shards how far the
 * move has come, so a new instance continues after any interruption. See journal/group-move.md.
 */
public final class GroupMove {
  /** The freeze follows a round this short, since the last copy then takes about as long. */
  private static final long SHORT_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  private static final int MAX_ROUNDS = 6;

  /** In the first round, members beyond the quorum get this long, or as long as the quorum took. */
  private static final long MIN_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A target takes no snapshot from before a cold start, so one that stalls is exported again. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long ADOPTION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * The steps, in their order. Exporting and staging repeat until little has changed in between.
   */
  public enum Step {
    ANNOUNCING,
    CHECKING,
    EXPORTING,
    STAGING,
    FREEZING,
    ADOPTING,
    REDIRECTING,
    CHECKPOINTING,
    RELEASING,
    COMPLETING,
    COMPLETE
  }

  /** An administrator's access to the group in one shard, whatever the placement says. */
  public record Shard(ShardConnection connection, TransferPort port) {}

  /** Signs and distributes placements. */
  public interface Publisher {
    /** Starts to publish at least {@code phase}. The condition holds once both shards commit it. */
    BooleanSupplier publishPhase(GroupAssignment.Phase phase);
  }

  private final GroupAssignment assignment;
  private final GroupDescriptor descriptor;
  private final Shard sourceShard;
  private final MoveEndpoint source;
  private final MoveEndpoint target;
  private final Publisher publisher;
  private final LongSupplier random;
  private final long stagingId;
  private Step step = Step.ANNOUNCING;
  private BooleanSupplier isPublished;
  private @Nullable ShardBackup export;
  private int roundCount;
  private long roundStartNanos;
  private long stepStartNanos;
  private long graceEndNanos;
  private long nextPollNanos = Long.MIN_VALUE;
  private long remainingBytes;

  public GroupMove(
      GroupAssignment assignment,
      GroupDescriptor descriptor,
      Shard sourceShard,
      Shard targetShard,
      Publisher publisher,
      LongSupplier random,
      long nowNanos) {
    this.assignment = assignment;
    this.descriptor = descriptor;
    this.sourceShard = sourceShard;
    this.publisher = publisher;
    this.random = random;
    stagingId = random.getAsLong();
    source = new MoveEndpoint(sourceShard, assignment.group(), nowNanos);
    target = new MoveEndpoint(targetShard, assignment.group(), nowNanos);
    targetShard.connection.startUpload(
        file -> sourceShard.connection.findDownloadedFile(assignment.group(), file));
    isPublished = publisher.publishPhase(GroupAssignment.Phase.COPYING);
  }

  public Step getStep() {
    return step;
  }

  /** Returns whether the group may be waiting for this instance. */
  public boolean isGroupPaused() {
    return step == Step.FREEZING || step == Step.ADOPTING || step == Step.REDIRECTING;
  }

  /** Returns the progress of the last download or upload. */
  public ShardTransfer.Progress getProgress() {
    ShardTransfer.Progress download = export == null ? source.getProgress() : export.getProgress();
    long totalBytes = download.totalBytes();
    return step == Step.STAGING
        ? new ShardTransfer.Progress(Math.max(0, totalBytes - remainingBytes), totalBytes)
        : download;
  }

  /** Returns when to poll again, or throws {@link TransferException}. */
  public long poll(long nowNanos) {
    boolean isExporting = export != null && !export.isComplete();
    long deadlineNanos = Math.min(source.poll(nowNanos), target.poll(nowNanos));
    if (isExporting) {
      Objects.requireNonNull(export).poll(nowNanos);
    }
    Step next = advanceStep(nowNanos);
    if (next == step) {
      return deadlineNanos;
    }
    step = next;
    stepStartNanos = nowNanos;
    if (!isGroupPaused()) {
      target.recordProgress();
    }
    return nowNanos;
  }

  private Step advanceStep(long nowNanos) {
    return switch (step) {
      case ANNOUNCING -> isPublished.getAsBoolean() ? startCheck() : step;
      case CHECKING -> checkShards(nowNanos);
      case EXPORTING, FREEZING -> finishExport();
      case STAGING -> finishRound(nowNanos);
      case ADOPTING -> finishAdoption(nowNanos);
      case REDIRECTING -> isPublished.getAsBoolean() ? Step.CHECKPOINTING : step;
      case CHECKPOINTING -> target.hasCheckpoint() ? startRelease() : step;
      case RELEASING -> finishRelease(nowNanos);
      case COMPLETING, COMPLETE -> isPublished.getAsBoolean() ? Step.COMPLETE : step;
    };
  }

  private Step startCheck() {
    TransferOrder query = new TransferOrder(TransferOrder.Step.END, 0, null);
    source.setOrder(query);
    target.setOrder(query);
    return Step.CHECKING;
  }

  private Step checkShards(long nowNanos) {
    if (isInState(target, Ownership.State.SERVING)) {
      return startRedirection();
    }
    if (!source.isComplete() || !target.isComplete()) {
      return step;
    }
    boolean isFrozen = isInState(source, Ownership.State.FROZEN);
    if (!isInState(target, Ownership.State.RESERVED)
        || !(isFrozen || isInState(source, Ownership.State.SERVING))) {
      throw new TransferException(
          "moveId=%s of group=%s finds %s in its source and %s in its target"
              .formatted(
                  assignment.id(),
                  assignment.group(),
                  source.getResult().ownership(),
                  target.getResult().ownership()));
    }
    source.setOrder(null);
    return startExport(isFrozen, nowNanos);
  }

  private Step startExport(boolean freezes, long nowNanos) {
    roundCount++;
    roundStartNanos = nowNanos;
    export =
        new ShardBackup(
            sourceShard.connection, sourceShard.port, List.of(descriptor), random, nowNanos);
    export.freezeGroups(freezes ? assignment.id() : 0);
    return freezes ? Step.FREEZING : Step.EXPORTING;
  }

  private Step finishExport() {
    if (step == Step.EXPORTING || roundCount == 1) {
      target.recordProgress(); // The export has its own timeout.
    }
    if (!Objects.requireNonNull(export).hasAllFiles()) {
      return step;
    }
    boolean isFinal = step == Step.FREEZING;
    target.setOrder(
        new TransferOrder(
            isFinal ? TransferOrder.Step.ADOPT : TransferOrder.Step.STAGE,
            stagingId,
            getSnapshot(),
            assignment.id()));
    remainingBytes = Long.MAX_VALUE;
    graceEndNanos = Long.MAX_VALUE;
    return isFinal ? Step.ADOPTING : Step.STAGING;
  }

  private Step finishRound(long nowNanos) {
    if (updateRemainingBytes() && remainingBytes == 0) {
      graceEndNanos =
          nowNanos + (roundCount > 1 ? 0 : Math.max(MIN_GRACE_NANOS, nowNanos - stepStartNanos));
    }
    if (!target.isComplete()
        || (nowNanos < graceEndNanos && target.getRemainingBytes(Thresholds.SLOT_COUNT) > 0)) {
      return step;
    }
    StateSummary offered = getSnapshot().summary();
    StateSummary own = target.getResult().summary();
    if (!offered.application().equals(own.application())) {
      throw new TransferException(
          "the source runs application=%s and the target %s; repeat the command after the rollout"
              .formatted(offered.formatApplication(), own.formatApplication()));
    }
    return startExport(
        nowNanos - roundStartNanos < SHORT_ROUND_NANOS || roundCount == MAX_ROUNDS, nowNanos);
  }

  private Step finishAdoption(long nowNanos) {
    if (isInState(target, Ownership.State.SERVING)) {
      return startRedirection();
    }
    if (updateRemainingBytes()) {
      stepStartNanos = nowNanos;
    }
    if (nowNanos >= nextPollNanos) {
      nextPollNanos = nowNanos + ADOPTION_POLL_NANOS;
      target.expireOrder(assignment.group());
    }
    return remainingBytes == 0 && nowNanos - stepStartNanos > STALL_NANOS
        ? startExport(true, nowNanos)
        : step;
  }

  private Step startRedirection() {
    isPublished = publisher.publishPhase(GroupAssignment.Phase.ADOPTED);
    source.setOrder(null);
    target.setOrder(new TransferOrder(TransferOrder.Step.EXPORT, random.getAsLong(), null));
    return Step.REDIRECTING;
  }

  private Step startRelease() {
    target.setOrder(null);
    source.setOrder(new TransferOrder(TransferOrder.Step.RELEASE, 0, null, assignment.id()));
    return Step.RELEASING;
  }

  /** After a complete move, the source answers only if a truncation has undone its deletion. */
  private Step finishRelease(long nowNanos) {
    boolean wasComplete = assignment.phase() == GroupAssignment.Phase.COMPLETE;
    if (!source.isComplete() && !(wasComplete && nowNanos - stepStartNanos > STALL_NANOS)) {
      return step;
    }
    source.setOrder(null);
    isPublished = publisher.publishPhase(GroupAssignment.Phase.COMPLETE);
    return Step.COMPLETING;
  }

  /** Returns whether a quorum of the target lacks less than before. */
  private boolean updateRemainingBytes() {
    long previousBytes = remainingBytes;
    remainingBytes = Math.min(previousBytes, target.getRemainingBytes(Thresholds.QUORUM));
    if (remainingBytes < previousBytes && (step == Step.STAGING || roundCount == 1)) {
      target.recordProgress();
    }
    return remainingBytes < previousBytes;
  }

  private GroupSnapshot getSnapshot() {
    return Objects.requireNonNull(export).listSnapshots().get(0);
  }

  private boolean isInState(MoveEndpoint endpoint, Ownership.State state) {
    return endpoint.isComplete()
        && endpoint.getResult().ownership().isInState(state, assignment.id());
  }
}
