package io.gridcast.protocol.transport;

import io.gridcast.base.BootClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Event loops that have threads of their own only while a host loop is busy. Otherwise the host's
 * thread runs them, so that a message costs no further wake-up. Their only channels must be TLS
 * links. All methods belong to the host's thread. See journal/io-threads.md.
 */
public final class ElasticLoops implements AutoCloseable {
  private static final long SHARED_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final double MAX_SHARED_UTILIZATION = 0.8;

  /**
   * A thread that mostly waits for a core gains nothing from further threads and their wake-ups.
   */
  private static final double MAX_SHARED_CPU_SHARE = 0.7;

  /** A change of threads registers every link again, so this bounds that cost. */
  private static final long SEPARATE_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Reading a thread's CPU time takes a system call. */
  private static final long CPU_SAMPLE_NANOS = SEPARATE_SAMPLE_NANOS / 10;

  /** The sum of all threads' utilizations, and also that of their CPU shares. */
  private static final double MIN_SEPARATE_UTILIZATION = 0.6;

  private final EventLoop host;
  private final LongSupplier cpuClock;
  private final List<EventLoop> loops = new ArrayList<>();
  private final List<RoundClock> clocks = new ArrayList<>();
  private final ThreadPoolExecutor threads;
  private final AtomicLong separateCpuNanos = new AtomicLong();
  private volatile boolean isSeparate;
  private int hostedCount;
  private long sampleStartNanos = BootClock.getNanos();
  private long sampleStartBusyNanos;
  private long sampleStartCpuNanos;

  /** {@code cpuClock} returns the CPU time of the calling thread, in nanoseconds. */
  public ElasticLoops(EventLoop host, int loopCount, String threadName, LongSupplier cpuClock) {
    this.host = host;
    this.cpuClock = cpuClock;
    sampleStartCpuNanos = cpuClock.getAsLong();
    threads =
        new ThreadPoolExecutor(
            loopCount,
            loopCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> {
              Thread thread = new Thread(task, threadName);
              thread.setDaemon(true);
              return thread;
            });
    threads.prestartAllCoreThreads(); // During an overload, the host may refuse a new thread.
    clocks.add(host.getClock());
    for (int index = 0; index < loopCount; index++) {
      EventLoop loop = new EventLoop();
      loop.pauseWhileBusy();
      loops.add(loop);
      clocks.add(loop.getClock());
      hostLoop(loop, List.of());
    }
  }

  public List<EventLoop> getLoops() {
    return List.copyOf(loops);
  }

  /** Starts or ends the threads' work by the recent utilization. Call it from a host's core. */
  public void balanceThreads(long nowNanos) {
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos < (isSeparate ? SEPARATE_SAMPLE_NANOS : SHARED_SAMPLE_NANOS)) {
      return;
    }
    long busyNanos = 0;
    for (RoundClock clock : clocks) {
      busyNanos += clock.getBusyNanos();
    }
    double utilization = (double) (busyNanos - sampleStartBusyNanos) / elapsedNanos;
    long cpuNanos = cpuClock.getAsLong() + separateCpuNanos.get();
    double cpuShare = (double) (cpuNanos - sampleStartCpuNanos) / elapsedNanos;
    sampleStartCpuNanos = cpuNanos;
    sampleStartNanos = nowNanos;
    sampleStartBusyNanos = busyNanos;
    setSeparate(
        isSeparate
            ? Math.min(utilization, cpuShare) > MIN_SEPARATE_UTILIZATION
            : utilization > MAX_SHARED_UTILIZATION && cpuShare > MAX_SHARED_CPU_SHARE);
  }

  /** A request for separate threads is ignored until all loops have returned to the host. */
  void setSeparate(boolean separate) {
    if (separate && hostedCount == loops.size()) {
      isSeparate = true;
      hostedCount = 0;
      for (EventLoop loop : loops) {
        List<EventLoop.Registration> registrations = loop.release();
        threads.execute(() -> runLoop(loop, registrations));
      }
    } else if (!separate && isSeparate) {
      isSeparate = false;
      loops.forEach(loop -> loop.execute(() -> {}));
    }
  }

  boolean isShared() {
    return hostedCount == loops.size();
  }

  /** Ends the threads and closes the selectors. The loops must be on the host's thread. */
  @Override
  public void close() {
    threads.shutdown();
    loops.forEach(EventLoop::releaseResources);
  }

  private void hostLoop(EventLoop loop, List<EventLoop.Registration> registrations) {
    loop.acquire(host, registrations);
    hostedCount++;
  }

  private void runLoop(EventLoop loop, List<EventLoop.Registration> registrations) {
    try {
      loop.acquire(null, registrations);
      while (isSeparate) {
        long startCpuNanos = cpuClock.getAsLong();
        long endNanos = BootClock.getNanos() + CPU_SAMPLE_NANOS;
        do {
          loop.runRound();
        } while (isSeparate && loop.getClock().getRoundStartNanos() < endNanos);
        if (isSeparate) {
          separateCpuNanos.addAndGet(cpuClock.getAsLong() - startCpuNanos);
        }
      }
      loop.getClock().stop(BootClock.getNanos());
      List<EventLoop.Registration> returned = loop.release();
      host.execute(() -> hostLoop(loop, returned));
    } catch (RuntimeException | Error failure) {
      host.execute(
          () -> {
            throw new IllegalStateException("an I/O thread failed: " + failure, failure);
          });
    }
  }
}
