package io.gridcast.simulator.runtime;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A host or a client's machine: its clocks, its CPU and its processes. */
public final class Machine {
  private static final long START_EPOCH_MICROS = 1_800_000_000_000_000L;
  private static final long MAX_DRIFT_PPM = 200;
  private static final long MILLION = 1_000_000;

  private final int index;
  private final String name;
  private final long monotonicOffsetNanos;
  private final long driftPpm;
  private final Cpu cpu = new Cpu();
  private long wallSkewMicros;
  private long minWallSkewMicros;
  private long maxWallSkewMicros;
  private long suspendedNanos;
  private long bootCount;
  private long syncedMicros;
  private boolean isPowered = true;
  private @Nullable SimulatedProcess runningProcess;

  public Machine(int index, String name, SeededRandom random) {
    this.index = index;
    this.name = name;
    // System.nanoTime has an arbitrary origin, so a core must not assume that it is positive.
    monotonicOffsetNanos = random.nextUniform(-1000 * Nanos.SECOND, MILLION * Nanos.SECOND);
    driftPpm = random.nextUniform(-MAX_DRIFT_PPM, MAX_DRIFT_PPM);
    wallSkewMicros = random.nextUniform(-5_000, 5_000);
  }

  public int getIndex() {
    return index;
  }

  public Cpu getCpu() {
    return cpu;
  }

  public boolean isPowered() {
    return isPowered;
  }

  /** Returns the process whose round is in progress. */
  public SimulatedProcess getRunningProcess() {
    return Objects.requireNonNull(runningProcess, "no process of the machine has run");
  }

  /** Attributes the following disk operations to {@code process}. */
  public void setRunningProcess(SimulatedProcess process) {
    runningProcess = process;
  }

  public void powerOff() {
    syncedMicros = 0;
    isPowered = false;
  }

  public void powerOn() {
    bootCount += isPowered ? 0 : 1;
    isPowered = true;
  }

  public long getBootId() {
    return bootCount << Integer.SIZE | index;
  }

  /** Returns the wormhole's sync marker, which is in this machine's memory. */
  public long getSyncedMicros() {
    return syncedMicros;
  }

  public void recordSync(long timestampMicros) {
    syncedMicros = Math.max(syncedMicros, timestampMicros);
  }

  /** Steps the wall clock. The monotonic clock is not affected. */
  public void shiftWallClock(long deltaMicros) {
    wallSkewMicros += deltaMicros;
    minWallSkewMicros = Math.min(minWallSkewMicros, wallSkewMicros);
    maxWallSkewMicros = Math.max(maxWallSkewMicros, wallSkewMicros);
  }

  public long getMinWallSkewMicros() {
    return minWallSkewMicros;
  }

  public long getMaxWallSkewMicros() {
    return maxWallSkewMicros;
  }

  public long toMonotonicNanos(long simulatedNanos) {
    return monotonicOffsetNanos
        + suspendedNanos
        + simulatedNanos
        + simulatedNanos * driftPpm / MILLION;
  }

  public long toEpochMicros(long simulatedNanos) {
    return toTrueMicros(simulatedNanos) + wallSkewMicros;
  }

  /** Returns what a correct wall clock shows. */
  public long toTrueMicros(long simulatedNanos) {
    return START_EPOCH_MICROS + (simulatedNanos + suspendedNanos) / Nanos.MICROSECOND;
  }

  /** Advances the clocks as a suspension does. Pending timers keep their remaining delay. */
  public void addSuspension(long durationNanos) {
    suspendedNanos += durationNanos;
  }

  /**
   * Returns a simulated duration in which the monotonic clock advances by at least {@code nanos}.
   */
  long toSimulatedDuration(long nanos) {
    return nanos - nanos * driftPpm / (MILLION + driftPpm) + 2;
  }

  @Override
  public String toString() {
    return name;
  }
}
