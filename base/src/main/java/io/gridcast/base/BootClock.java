package io.gridcast.base;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The clock for all durations. Unlike the wall clock it is never stepped, and unlike {@link
 * System#nanoTime} it runs while the machine is suspended. On Linux it is equal, within about 100
 * ms, in all processes of one boot.
 */
public final class BootClock {
  private static final Path UPTIME_FILE = Path.of("/proc/uptime");

  /** Well above the resolution of both the uptime (10 ms) and the wall clock. */
  private static final long MIN_JUMP_NANOS = 100_000_000;

  private static final BootClock SYSTEM = createSystemClock();

  private final LongSupplier monotonicClock;
  private final LongSupplier wallClock;
  private final LongSupplier uptimeClock;
  private volatile long suspendedNanos;
  private volatile long wallOffsetNanos;

  BootClock(LongSupplier monotonicClock, LongSupplier wallClock, LongSupplier uptimeClock) {
    this.monotonicClock = monotonicClock;
    this.wallClock = wallClock;
    this.uptimeClock = uptimeClock;
    measureSuspension();
  }

  public static long getNanos() {
    return SYSTEM.readNanos();
  }

  /** Reading the uptime takes system calls, so it is read only after the wall clock has jumped. */
  long readNanos() {
    long monotonicNanos = monotonicClock.getAsLong();
    if (Math.abs(wallClock.getAsLong() - monotonicNanos - wallOffsetNanos) > MIN_JUMP_NANOS) {
      measureSuspension();
    }
    return monotonicNanos + suspendedNanos;
  }

  private synchronized void measureSuspension() {
    long offsetNanos = wallClock.getAsLong() - monotonicClock.getAsLong();
    // In this order, a pause between the two reads cannot count as a suspension.
    long measuredNanos = uptimeClock.getAsLong() - monotonicClock.getAsLong();
    if (measuredNanos - suspendedNanos > MIN_JUMP_NANOS / 2) {
      suspendedNanos = measuredNanos;
    }
    wallOffsetNanos = offsetNanos;
  }

  private static BootClock createSystemClock() {
    LongSupplier wallClock = () -> System.currentTimeMillis() * 1_000_000;
    long originNanos = wallClock.getAsLong() - System.nanoTime();
    // On other systems a forward step counts as a suspension, which only ends a lease early.
    return new BootClock(
        System::nanoTime,
        wallClock,
        Files.isReadable(UPTIME_FILE)
            ? BootClock::readUptimeNanos
            : () -> wallClock.getAsLong() - originNanos);
  }

  private static long readUptimeNanos() {
    try {
      String text = Files.readString(UPTIME_FILE);
      return (long) (Double.parseDouble(text.substring(0, text.indexOf(' '))) * 1e9);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
