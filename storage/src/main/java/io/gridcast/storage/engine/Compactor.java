package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.lsm.CompactionRecord;
import io.gridcast.storage.lsm.CompactionStep;
import io.gridcast.storage.lsm.MergePolicy;
import io.gridcast.storage.lsm.StepComputation;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has workers compute one step of a group at a time. It belongs to the transfer thread. */
final class Compactor {
  private final EngineContext context;
  private final Executor groupActions;
  private final ManagedCatalog files;
  private final ManifestHistory history;
  private final Consumer<CompactionRecord> onOpenStepSynced;
  private @Nullable RunningStep running;
  private boolean isUrgent;

  /** The result of the open step, if that has been computed. */
  private @Nullable CompactionRecord uncommittedRecord;

  Compactor(
      EngineContext context,
      Executor groupActions,
      ManagedCatalog files,
      ManifestHistory history,
      Consumer<CompactionRecord> onOpenStepSynced) {
    this.context = context;
    this.groupActions = groupActions;
    this.files = files;
    this.history = history;
    this.onOpenStepSynced = onOpenStepSynced;
  }

  /** With {@code isFetchOverdue}, it computes committed steps whose output no peer has supplied. */
  void scheduleStep(boolean isFetchOverdue) {
    CompactionStep openStep = history.getNewestManifest().getOpenStep();
    Digest openId = openStep == null ? Digest.ZERO : openStep.id();
    if (uncommittedRecord != null && !uncommittedRecord.stepId().equals(openId)) {
      uncommittedRecord = null;
    }
    isUrgent =
        MergePolicy.isCompactionUrgent(
            history.getNewestManifest(), files.getCatalog().getOptions(), isUrgent);
    List<ManifestHistory.CommittedStep> incompleteSteps = history.listIncompleteSteps();
    if (running != null) {
      boolean isOpen = running.step.id().equals(openId);
      running.isPaced = isOpen && !isUrgent;
      running.isAbandoned = !isOpen && findCommittedRecord(running.step.id()) == null;
    } else if (isFetchOverdue && !incompleteSteps.isEmpty()) {
      startStep(incompleteSteps.get(0).step(), false);
    } else if (openStep != null
        && uncommittedRecord == null
        && files.getCatalog().hasAllFiles(openStep.input().listFiles())) {
      startStep(openStep, !isUrgent);
    }
  }

  /** Returns the output of a step that committed while it ran, which need not be fetched too. */
  List<Digest> listExpectedFiles() {
    CompactionRecord committed = running == null ? null : findCommittedRecord(running.step.id());
    return committed == null ? List.of() : committed.listOutputFiles();
  }

  void addRetainedFiles(Set<Digest> digests) {
    if (running != null) {
      digests.addAll(running.step.input().listFiles());
    }
    if (uncommittedRecord != null) {
      digests.addAll(uncommittedRecord.listOutputFiles());
    }
  }

  private @Nullable CompactionRecord findCommittedRecord(Digest stepId) {
    return history.listIncompleteSteps().stream()
        .map(ManifestHistory.CommittedStep::record)
        .filter(record -> record.stepId().equals(stepId))
        .findFirst()
        .orElse(null);
  }

  private void startStep(CompactionStep step, boolean isPaced) {
    running = new RunningStep(step, isPaced);
    running.scheduleSlice();
  }

  private void finishStep(CompactionRecord record) {
    running = null;
    CompactionStep openStep = history.getNewestManifest().getOpenStep();
    if (openStep != null && openStep.id().equals(record.stepId())) {
      uncommittedRecord = record;
      onOpenStepSynced.accept(record);
    } else if (findCommittedRecord(record.stepId()) != null) {
      throw new DamagedStateException(
          "the computed output of compaction step="
              + record.stepId()
              + " is not the committed one");
    }
  }

  private final class RunningStep {
    final CompactionStep step;
    volatile boolean isPaced;
    volatile boolean isAbandoned;

    /** Only workers use it, one after the other. */
    private @Nullable StepComputation computation;

    RunningStep(CompactionStep step, boolean isPaced) {
      this.step = step;
      this.isPaced = isPaced;
    }

    void scheduleSlice() {
      (isPaced ? context.pacedCompaction() : context.urgentCompaction())
          .execute(this::computeSlice);
    }

    private void computeSlice() {
      if (computation == null) {
        computation = new StepComputation(step, files.getCatalog(), () -> isPaced);
      }
      if (isAbandoned) {
        computation.discardFiles();
        groupActions.execute(() -> running = null);
        return;
      }
      CompactionRecord record = computation.computeSlice();
      if (record == null) {
        scheduleSlice();
      } else {
        List<BlockFile> newFiles = computation.takeNewFiles();
        groupActions.execute(() -> files.publishFiles(() -> newFiles, () -> finishStep(record)));
      }
    }
  }
}
