package io.gridcast.bench.host;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.ThreadPriorities;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A fault on processes or disks, as one host carries it out on a thread of its own. */
abstract class ScheduledFault {
  /** How long a signal may take to show its effect. */
  static final Duration EFFECT_TIMEOUT = Duration.ofSeconds(5);

  /** A stale disk is copied in the last second of the warm-up. */
  private static final long COPY_MICROS = -RunClock.MICROS_PER_SECOND;

  final HostContext context;
  final Fault fault;
  final DiskImage diskImage;

  ScheduledFault(HostContext context, Fault fault) {
    this.context = context;
    this.fault = fault;
    diskImage =
        new DiskImage(context.getBundle().getStateDirectory().resolve("fault-" + fault.index()));
  }

  final void runFault() throws IOException, InterruptedException {
    long startMicros = RunClock.toMicros(fault.startSeconds());
    if (startMicros < context.resumedMicros()) {
      return;
    }
    if (isStaleDisk() && context.resumedMicros() < 0) {
      context.clock().sleepUntil(COPY_MICROS);
      for (Path directory : listCandidateDirectories()) {
        diskImage.saveCopy(directory);
      }
    }
    if (fault.kind() == FaultKind.KILL) {
      // The victims' threads would otherwise preempt this one between two kills.
      ThreadPriorities.raiseCurrentThread();
    }
    context.clock().sleepUntil(startMicros - HostContext.LEAD_MICROS);
    if (selectTargets()) {
      context.clock().sleepUntil(startMicros);
      strikeTargets();
    }
    diskImage.deleteScratch();
  }

  final boolean isStaleDisk() {
    return fault.kind() == FaultKind.STALE_DISK || fault.kind() == FaultKind.STALE_DISK_HOST;
  }

  /** Returns whether the fault could strike this host's slot, before {@code worst:N} is known. */
  final boolean isCandidate() {
    return fault.selectsWorst() || fault.slots().contains(context.getSlot());
  }

  final void sleepUntilEnd() throws InterruptedException {
    context.clock().sleepUntil(RunClock.toMicros(fault.endSeconds()));
  }

  abstract List<Path> listCandidateDirectories();

  /** Prepares the strike, and returns whether this host has any part in it. */
  abstract boolean selectTargets();

  /** Strikes, records the evidence, and ends the fault at its time. */
  abstract void strikeTargets() throws IOException, InterruptedException;
}
