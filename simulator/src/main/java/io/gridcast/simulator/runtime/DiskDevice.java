package io.gridcast.simulator.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The timing and the errors of one machine's disk, and the point between two disk operations where
 * it fails.
 */
public final class DiskDevice {
  private final Machine machine;
  private final SeededRandom random;
  private final long baseSyncNanos;
  private long extraSyncNanos;
  private long readNanos;
  private @Nullable Runnable armedFault;
  private @Nullable Runnable replacementFault;
  private @Nullable Runnable syncFault;
  private int operationsUntilFault;
  private int syncFaultCount;
  private int spaceFaultCount;
  private int reserveFaultCount;
  private @Nullable SimulatedProcess rootProcess;

  /** An I/O error that a fault has caused. */
  public static final class InjectedIoException extends UncheckedIOException {
    InjectedIoException(String message) {
      super(new IOException(message));
    }
  }

  public DiskDevice(Machine machine, long baseSyncNanos, SeededRandom random) {
    this.machine = machine;
    this.baseSyncNanos = baseSyncNanos;
    this.random = random;
  }

  /** Sets the duration of each read of a state's block. */
  public void setReadNanos(long nanos) {
    readNanos = nanos;
  }

  public long getReadNanos() {
    return readNanos;
  }

  /** A pool's reads overlap, so it delays its tasks instead of blocking. */
  void blockForRead() {
    if (readNanos > 0 && !machine.getRunningProcess().isThreadPool()) {
      machine.getRunningProcess().blockForDiskRequest(readNanos);
    }
  }

  /** Changes the bound on the random extra duration of a sync. */
  public void changeExtraSyncDelay(long deltaNanos) {
    extraSyncNanos += deltaNanos;
  }

  /** Returns a disk outside the simulation, which can be used in any step. */
  public static DiskDevice createFaultless() {
    Machine machine = new Machine(0, "offline", new SeededRandom(0));
    machine.setRunningProcess(new SimulatedProcess(new Scheduler(), machine, "offline"));
    return new DiskDevice(machine, 0, new SeededRandom(0));
  }

  /** While the count is positive, every sync that has something to write fails. */
  public void changeSyncFaultCount(int delta) {
    syncFaultCount += delta;
  }

  /** While the count is positive, every write that extends a file fails. */
  public void changeSpaceFaultCount(int delta) {
    spaceFaultCount += delta;
  }

  /** While the count is positive, a full disk also lacks the blocks that are reserved for root. */
  public void changeReserveFaultCount(int delta) {
    reserveFaultCount += delta;
  }

  public void setRootProcess(SimulatedProcess process) {
    rootProcess = process;
  }

  void checkWriteBack() {
    if (syncFaultCount > 0) {
      throw new InjectedIoException("Input/output error");
    }
  }

  public boolean isFull() {
    return spaceFaultCount > 0;
  }

  void checkFreeSpace() {
    if (isFull() && (reserveFaultCount > 0 || !machine.getRunningProcess().equals(rootProcess))) {
      throw new InjectedIoException("No space left on device");
    }
  }

  /** Runs {@code fault} inside a process's step, just before one of the next writes or syncs. */
  public void armFault(Runnable fault) {
    armedFault = fault;
    operationsUntilFault = random.nextInt(4);
  }

  /** Runs {@code fault} inside the next replacement of a file. */
  public void armReplacementFault(Runnable fault) {
    replacementFault = fault;
  }

  /** Runs {@code fault}, unless it is null, before each sync that blocks its caller. */
  public void armSyncFault(@Nullable Runnable fault) {
    syncFault = fault;
  }

  void beginReplacement() {
    Runnable fault = replacementFault;
    replacementFault = null;
    if (fault != null) {
      fault.run();
    }
    beginOperation();
  }

  /** Precedes every write and sync. Unwinds the calling process if a fault has killed it. */
  public void beginOperation() {
    Runnable fault = armedFault;
    if (fault != null && operationsUntilFault-- == 0) {
      armedFault = null;
      fault.run();
    }
    if (!machine.getRunningProcess().isAlive()) {
      throw new ProcessAbort();
    }
  }

  /** Returns how long a sync takes. */
  public long drawSyncNanos() {
    return baseSyncNanos + random.nextUniform(0, baseSyncNanos + extraSyncNanos);
  }

  /** Blocks the calling process for one sync. */
  public void blockForSync() {
    if (syncFault != null) {
      syncFault.run();
    }
    machine.getRunningProcess().blockForDiskRequest(drawSyncNanos());
  }

  /**
   * Charges the CPU time of a direct write. The duration of the next sync includes the device time.
   */
  void blockForDirectWrite() {
    machine.getRunningProcess().blockForDiskRequest(0);
  }
}
