package io.gridcast.gateway.process;

import io.gridcast.base.BootClock;
import io.gridcast.gateway.GatewayCore;
import io.gridcast.gateway.GatewaySettings;
import io.gridcast.gateway.GroupPort;
import io.gridcast.gateway.SpoolPort;
import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.client.Committed;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.Selector;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link GatewayCore} on one thread. Only that thread extends the lease, so a gateway that
 * blocks, on its disk or on anything else, loses the lease.
 */
public final class Gateway implements AutoCloseable {
  private static final int TIMER_RESOLUTION_MILLIS = 10;

  /** The time for the last sync of the spool. */
  private static final long STOP_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final Selector selector;
  private final SocketOutstationPort outstation;
  private final GatewayCore core;
  private final Consumer<String> log;
  private final BlockingQueue<Runnable> inputs =
      new ArrayBlockingQueue<>(Quotas.RETAINED_COMMANDS_PER_SUBSTATION);
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final Thread thread = new Thread(this::runCore, "gateway-outstation");
  private volatile boolean isStopRequested;
  private volatile boolean isConnected;

  private Gateway(GatewaySettings settings, GroupPort group, SpoolPort spool, Consumer<String> log)
      throws IOException {
    this.log = log;
    selector = Selector.open();
    outstation =
        new SocketOutstationPort(settings.outstation(), InetAddress::getAllByName, selector, log);
    core =
        new GatewayCore(
            settings,
            outstation,
            new WakingGroupPort(group, selector),
            spool,
            log,
            new SecureRandom());
  }

  /** Starts the gateway's thread. {@code log} gets one line for each notable event. */
  public static Gateway start(
      GatewaySettings settings, GroupPort group, SpoolPort spool, Consumer<String> log)
      throws IOException {
    Gateway gateway = new Gateway(settings, group, spool, log);
    gateway.thread.start();
    return gateway;
  }

  /** Calls {@link GatewayCore#enqueueEvent} from any thread, without blocking. */
  public void enqueueEvent(long outboxSequence, @Nullable GridEvent event) {
    if (!inputs.offer(() -> core.enqueueEvent(outboxSequence, event))) {
      log.accept(
          "outbox event " + outboxSequence + " is dropped: " + inputs.size() + " are waiting");
    }
    selector.wakeup();
  }

  /** See {@link GatewayCore#isConnected}. Thread-safe. */
  public boolean isConnected() {
    return isConnected;
  }

  /** Returns a future that completes on {@link #close}, or fails if the gateway cannot continue. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Calls {@link GatewayCore#requestStop} from any thread, and waits for the stop. */
  @Override
  public void close() {
    isStopRequested = true;
    selector.wakeup();
    try {
      TimeUnit.NANOSECONDS.timedJoin(thread, GatewayCore.STOP_TIMEOUT_NANOS + STOP_MARGIN_NANOS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (thread.isAlive()) {
      log.accept("the stop has timed out, so unacknowledged frames may be missing from the spool");
    }
  }

  private void runCore() {
    Throwable failure;
    try {
      while (!core.isStopped()) {
        for (Runnable input = inputs.poll(); input != null; input = inputs.poll()) {
          input.run();
        }
        isConnected = core.isConnected();
        if (isStopRequested) {
          core.requestStop();
        }
        if (!core.advanceTime(BootClock.getNanos(), Instant.now())) {
          outstation.waitForInput(TIMER_RESOLUTION_MILLIS);
        }
      }
      failure = core.getFailure();
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
      try {
        core.abortRun();
      } catch (RuntimeException | Error abortFailure) {
        log.accept("unacknowledged frames may be missing from the spool: " + abortFailure);
      }
    }
    try (selector) {
      outstation.closeConnection();
    } catch (IOException e) {
      log.accept("cannot close the selector: " + e);
    }
    if (failure == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(failure);
    }
  }

  /** Wakes the gateway's thread at each answer. */
  private record WakingGroupPort(GroupPort group, Selector selector) implements GroupPort {
    @Override
    public int getSubstation() {
      return group.getSubstation();
    }

    @Override
    public <R> CompletableFuture<Committed<R>> submitQuery(GridQuery<R> query) {
      return addWakeup(group.submitQuery(query));
    }

    @Override
    public <R> CompletableFuture<Committed<R>> submitUpdate(GridUpdate<R> update) {
      return addWakeup(group.submitUpdate(update));
    }

    @Override
    public CompletableFuture<?> acknowledgeOutbox(long sequence) {
      return addWakeup(group.acknowledgeOutbox(sequence));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The core polls the returned future.
    private <T> CompletableFuture<T> addWakeup(CompletableFuture<T> future) {
      future.whenComplete((answer, failure) -> selector.wakeup());
      return future;
    }
  }
}
