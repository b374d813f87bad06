package io.gridcast.provisioning.move;

import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.storage.backup.ShardBackup;
import io.gridcast.storage.backup.ShardTransfer;
import io.gridcast.storage.backup.TransferException;
import io.gridcast.storage.transfer.ShardConnection;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a group between two shards, without I/O of its own. It learns from the shards how far the
 * move has come, and where the group's rows are, so a new instance continues after any
 * interruption. See journal/group-move.md.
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
    /**
     * Starts to publish a new version with {@code assignment}, in place of any earlier call's. The
     * condition holds once {@code shards} have committed it.
     */
    BooleanSupplier publishAssignment(GroupAssignment assignment, List<Integer> shards);
  }

  /** The ids of the cell's shards, and the administrator's access to them. */
  public record Cell(List<Integer> shards, IntFunction<Shard> connector, Publisher publisher) {}

  private final GroupDescriptor descriptor;
  private final Cell cell;
  private final Map<Integer, MoveEndpoint> endpoints = new TreeMap<>();
  private final Set<Integer> absentShards = new HashSet<>();
  private final MoveEndpoint target;
  private final LongSupplier random;
  private final long stagingId;
  private GroupAssignment assignment;
  private Step step = Step.ANNOUNCING;
  private BooleanSupplier isPublished;

  /** The shard with the newest rows. It is the assignment's source, unless a move was undone. */
  private MoveEndpoint source;

  private @Nullable AbsenceProbe probe;
  private @Nullable ShardBackup export;
  private @Nullable GroupAssignment replacement;
  private boolean startsEmpty;
  private boolean isSurveying;
  private boolean hasFrozen;

  /** Whether an adoption has stalled, after which copying the files again is no progress. */
  private boolean hasStalled;

  /** The move for which the target is reserved. Restored disks can make it an earlier one. */
  private long reservationId;

  /** What both shards ran after the last round of staging. */
  private @Nullable Digest sharedApplication;

  private int roundCount;
  private long roundStartNanos;
  private long stepStartNanos;
  private long graceEndNanos;
  private long nextPollNanos = Long.MIN_VALUE;
  private long remainingBytes;

  public GroupMove(
      GroupAssignment assignment,
      GroupDescriptor descriptor,
      Cell cell,
      LongSupplier random,
      long nowNanos) {
    this.assignment = assignment;
    this.descriptor = descriptor;
    this.cell = cell;
    this.random = random;
    stagingId = random.getAsLong();
    source = openEndpoint(assignment.sourceShard(), nowNanos);
    target = openEndpoint(assignment.targetShard(), nowNanos);
    target.connection.startUpload(
        file -> source.connection.findDownloadedFile(descriptor.group(), file));
    isPublished = publishPhase(GroupAssignment.Phase.COPYING);
  }

  /**
   * Returns null if a complete instance has finished its assignment. Otherwise its target holds
   * rows from before, and the caller must give the result a new id, and run that.
   */
  public @Nullable GroupAssignment findReplacement() {
    return replacement;
  }

  /** Lets the group begin empty if no shard has its rows. Call it before the first poll. */
  public void permitEmptyStart() {
    startsEmpty = true;
  }

  public Step getStep() {
    return step;
  }

  /** Returns whether the group may be waiting for this instance. */
  public boolean isGroupPaused() {
    return step == Step.REDIRECTING || (hasFrozen && step.compareTo(Step.REDIRECTING) < 0);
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
    long deadlineNanos = Long.MAX_VALUE;
    for (MoveEndpoint endpoint : endpoints.values()) {
      deadlineNanos = Math.min(deadlineNanos, pollEndpoint(endpoint, nowNanos));
    }
    if (isExporting) {
      Objects.requireNonNull(export).poll(nowNanos);
    }
    Step next = advanceStep(nowNanos);
    if (next == step) {
      return deadlineNanos;
    }
    step = next;
    stepStartNanos = nowNanos;
    if (!hasStalled || !isGroupPaused()) {
      target.recordProgress();
    }
    return nowNanos;
  }

  private long pollEndpoint(MoveEndpoint endpoint, long nowNanos) {
    if (step == Step.CHECKING && endpoint.isComplete() && !hasStalled) {
      endpoint.recordProgress(); // The timeout then names a shard that is silent.
    }
    try {
      return endpoint.poll(nowNanos);
    } catch (TransferException e) {
      String mismatch = hasStalled ? findApplicationMismatch() : null;
      throw new TransferException(
          mismatch != null
              ? mismatch
              : "shard=%s, step=%s: %s".formatted(endpoint.shard, step, e.getMessage()));
    }
  }

  private Step advanceStep(long nowNanos) {
    return switch (step) {
      case ANNOUNCING -> isPublished.getAsBoolean() ? startCheck() : step;
      case CHECKING -> checkShards(nowNanos);
      case EXPORTING, FREEZING -> finishExport();
      case STAGING -> finishRound(nowNanos);
      case ADOPTING -> finishAdoption(nowNanos);
      case REDIRECTING -> isPublished.getAsBoolean() ? Step.CHECKPOINTING : step;
      case CHECKPOINTING -> finishCheckpoint();
      case RELEASING -> finishRelease(nowNanos);
      case COMPLETING, COMPLETE -> isPublished.getAsBoolean() ? Step.COMPLETE : step;
    };
  }

  private MoveEndpoint openEndpoint(int shard, long nowNanos) {
    return endpoints.computeIfAbsent(
        shard,
        unused ->
            new MoveEndpoint(shard, cell.connector.apply(shard), descriptor.group(), nowNanos));
  }

  private BooleanSupplier publishPhase(GroupAssignment.Phase phase) {
    assignment = assignment.advanceTo(phase);
    return cell.publisher.publishAssignment(
        assignment, List.of(assignment.sourceShard(), assignment.targetShard()));
  }

  private Step startCheck() {
    TransferOrder query = new TransferOrder(TransferOrder.Step.END, random.getAsLong(), null);
    listPresentEndpoints().forEach(endpoint -> endpoint.setOrder(query));
    return Step.CHECKING;
  }

  private List<MoveEndpoint> listPresentEndpoints() {
    return endpoints.values().stream()
        .filter(endpoint -> !absentShards.contains(endpoint.shard))
        .toList();
  }

  private Step checkShards(long nowNanos) {
    Map<Integer, GroupCopies.Copy> answers = new TreeMap<>();
    listPresentEndpoints().stream()
        .filter(MoveEndpoint::isComplete)
        .forEach(endpoint -> answers.put(endpoint.shard, endpoint.getCopy()));
    if (answers.values().stream().anyMatch(copy -> copy.ownership().moveId() > assignment.id())) {
      throw new TransferException(
          "another command has begun a later move of group=" + assignment.group());
    }
    GroupCopies copies = new GroupCopies(assignment, answers);
    boolean hasAllAnswers = answers.size() == listPresentEndpoints().size();
    if (!copies.isConclusive() && !(isSurveying && hasAllAnswers)) {
      if (hasAllAnswers || probe != null || nowNanos - stepStartNanos > STALL_NANOS) {
        surveyCell(nowNanos);
      }
      return step;
    }
    probe = null;
    endpoints.values().forEach(endpoint -> endpoint.setOrder(null));
    GroupCopies.Copy newest = copies.findNewest();
    if (newest == null && startsEmpty) {
      return startEmptyAdoption();
    } else if (newest == null) {
      throw new TransferException(
          "no shard has the rows of group=%s, since a truncation or a restore of the hosts' disks has undone its move; run `gridcast restore --groups %s`, or repeat with --accept-data-loss to start it empty"
              .formatted(assignment.group(), assignment.group()));
    } else if (newest.shard() == target.shard && newest.isInState(Ownership.State.SERVING)) {
      return startRedirection();
    }
    source = openEndpoint(newest.shard(), nowNanos);
    reservationId = target.getCopy().ownership().moveId();
    return target.getCopy().isInState(Ownership.State.RESERVED)
        ? startExport(!newest.isInState(Ownership.State.SERVING), nowNanos)
        : startReplacement(newest, nowNanos);
  }

  /** Asks all shards once they have the assignment, and finds those that lack the group. */
  private void surveyCell(long nowNanos) {
    boolean isComplete = probeShards(cell.shards, nowNanos);
    if (!isSurveying && Objects.requireNonNull(probe).hasCommitted()) {
      isSurveying = true;
      cell.shards.forEach(shard -> openEndpoint(shard, nowNanos));
      startCheck();
    } else if (isComplete) {
      markAbsentShards();
    }
  }

  private boolean probeShards(List<Integer> shards, long nowNanos) {
    if (probe == null) {
      probe = new AbsenceProbe(() -> cell.publisher.publishAssignment(assignment, shards));
    }
    return probe.pollCompletion(nowNanos);
  }

  private void markAbsentShards() {
    for (MoveEndpoint endpoint : listPresentEndpoints()) {
      if (!endpoint.isComplete() && !endpoint.equals(target)) {
        endpoint.setOrder(null);
        absentShards.add(endpoint.shard);
      }
    }
  }

  /**
   * A shard adopts only into an empty group, and never resumes frozen rows. So the newest rows go
   * to a shard that a new assignment empties, once its older rows are released.
   */
  private Step startReplacement(GroupCopies.Copy newest, long nowNanos) {
    if (newest.isInState(Ownership.State.RELEASED)) {
      throw new TransferException(
          "shard=%s has released the newest rows of group=%s, which a new move would delete, and shard=%s has older ones"
              .formatted(newest.shard(), assignment.group(), target.shard));
    }
    int shard = source.equals(target) ? assignment.sourceShard() : target.shard;
    replacement =
        new GroupAssignment(
            assignment.group(),
            assignment.id(),
            source.shard,
            shard,
            GroupAssignment.Phase.COPYING);
    if (!absentShards.contains(shard)) {
      openEndpoint(shard, nowNanos).releaseRows(assignment.id());
    }
    return Step.RELEASING;
  }

  /** It is a restore of an empty backup, so that clients learn that their history has ended. */
  private Step startEmptyAdoption() {
    TransferPort.Reply reply = target.getReply();
    GroupSnapshot empty =
        new GroupSnapshot(
            assignment.group(),
            Digest.ZERO,
            0,
            reply.timestampMicros(),
            reply.historyId(),
            List.of(),
            descriptor.authorityKey(),
            reply.result().summary());
    return offerSnapshot(TransferOrder.Step.ADOPT, empty, 0);
  }

  private Step startExport(boolean freezes, long nowNanos) {
    roundCount++;
    roundStartNanos = nowNanos;
    hasFrozen = freezes;
    hasStalled &= freezes;
    export =
        new ShardBackup(source.connection, source.getPort(), List.of(descriptor), random, nowNanos);
    Ownership ownership = source.getCopy().ownership();
    boolean isFreezable =
        ownership.moveId() == assignment.id() && ownership.state() != Ownership.State.RELEASED;
    export.freezeGroups(freezes && isFreezable ? assignment.id() : 0);
    return freezes ? Step.FREEZING : Step.EXPORTING;
  }

  private Step finishExport() {
    if (!hasStalled) {
      target.recordProgress(); // The export has its own timeout.
    }
    if (!Objects.requireNonNull(export).hasAllFiles()) {
      return step;
    }
    return offerSnapshot(
        step == Step.FREEZING ? TransferOrder.Step.ADOPT : TransferOrder.Step.STAGE,
        getSnapshot(),
        reservationId);
  }

  private Step offerSnapshot(TransferOrder.Step orderStep, GroupSnapshot snapshot, long moveId) {
    target.setOrder(new TransferOrder(orderStep, stagingId, snapshot, moveId));
    remainingBytes = Long.MAX_VALUE;
    graceEndNanos = Long.MAX_VALUE;
    return orderStep == TransferOrder.Step.ADOPT ? Step.ADOPTING : Step.STAGING;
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
    String mismatch = findApplicationMismatch();
    if (mismatch != null) {
      throw new TransferException(mismatch);
    }
    sharedApplication = getSnapshot().summary().application();
    return startExport(
        nowNanos - roundStartNanos < SHORT_ROUND_NANOS || roundCount >= MAX_ROUNDS, nowNanos);
  }

  private @Nullable String findApplicationMismatch() {
    if (export == null || !export.hasAllFiles()) {
      return null;
    }
    StateSummary offered = getSnapshot().summary();
    StateSummary own = target.getResult().summary();
    return offered.application().equals(own.application())
        ? null
        : "the source runs application=%s and the target %s; repeat the command after the rollout"
            .formatted(offered.formatApplication(), own.formatApplication());
  }

  /** It always ends with a check, since a truncation may have undone the freeze meanwhile. */
  private Step finishAdoption(long nowNanos) {
    if (target.isComplete() && !target.getCopy().isInState(Ownership.State.RESERVED)) {
      return startCheck();
    }
    if (updateRemainingBytes()) {
      stepStartNanos = nowNanos;
    }
    if (nowNanos >= nextPollNanos) {
      nextPollNanos = nowNanos + ADOPTION_POLL_NANOS;
      target.expireOrder(assignment.group());
    }
    if (remainingBytes == 0 && nowNanos - stepStartNanos > STALL_NANOS) {
      hasStalled = true;
      return startCheck();
    }
    return step;
  }

  private Step startRedirection() {
    hasStalled = false;
    isPublished = publishPhase(GroupAssignment.Phase.ADOPTED);
    target.setOrder(new TransferOrder(TransferOrder.Step.EXPORT, random.getAsLong(), null));
    return Step.REDIRECTING;
  }

  private Step finishCheckpoint() {
    if (!target.isComplete() || !target.hasCheckpoint()) {
      return step;
    } else if (!target.getCopy().isInState(Ownership.State.SERVING)) {
      return startCheck();
    }
    listPresentEndpoints().forEach(endpoint -> endpoint.releaseRows(assignment.id()));
    target.setOrder(null);
    return Step.RELEASING;
  }

  /** After a complete move, the source answers only if a truncation has undone its deletion. */
  private Step finishRelease(long nowNanos) {
    List<Integer> unreleasedShards =
        listPresentEndpoints().stream()
            .filter(MoveEndpoint::isReleasing)
            .map(endpoint -> endpoint.shard)
            .toList();
    boolean wasComplete = assignment.phase() == GroupAssignment.Phase.COMPLETE;
    if (!unreleasedShards.isEmpty()
        && !(nowNanos - stepStartNanos > STALL_NANOS
            && (wasComplete || probeShards(unreleasedShards, nowNanos)))) {
      return step;
    }
    endpoints.values().forEach(endpoint -> endpoint.setOrder(null));
    isPublished = replacement == null ? publishPhase(GroupAssignment.Phase.COMPLETE) : () -> true;
    return Step.COMPLETING;
  }

  /** Returns whether a quorum of the target lacks less than before. */
  private boolean updateRemainingBytes() {
    long previousBytes = remainingBytes;
    remainingBytes = Math.min(previousBytes, target.getRemainingBytes(Thresholds.QUORUM));
    if (remainingBytes < previousBytes && !hasStalled) {
      target.recordProgress();
    }
    return remainingBytes < previousBytes;
  }

  /** Frozen rows follow the target from the shared version to its next one, as in a rollout. */
  private GroupSnapshot getSnapshot() {
    GroupSnapshot snapshot = Objects.requireNonNull(export).listSnapshots().get(0);
    return hasFrozen && snapshot.summary().application().equals(sharedApplication)
        ? snapshot.withApplication(target.getResult().summary().application())
        : snapshot;
  }
}
