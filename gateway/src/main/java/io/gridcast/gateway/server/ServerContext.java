package io.gridcast.gateway.server;

import io.gridcast.gateway.GatewayLog;
import io.gridcast.grid.message.RelayedCommand;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** What the parts of a {@link ServerCore} share, and the times that it was last given. */
final class ServerContext {
  static final long NO_EVENT = Long.MIN_VALUE;

  final ServerSettings settings;
  final FleetPort fleet;
  final GatewayLog log;
  long nowNanos;
  Instant wallTime = Instant.EPOCH;
  private final Executor coreExecutor;

  ServerContext(
      ServerSettings settings, FleetPort fleet, Executor coreExecutor, Consumer<String> output) {
    this.settings = settings;
    this.fleet = fleet;
    this.coreExecutor = coreExecutor;
    log = new GatewayLog(output, () -> nowNanos);
  }

  /**
   * Returns whether an execute that arrives now may repeat one from before {@code eventNanos}.
   * {@code timeTagMicros} is 0 if it has none.
   */
  boolean mayRepeatFromBefore(long eventNanos, long timeTagMicros) {
    long maxAgeMillis =
        timeTagMicros == 0
            ? RelayedCommand.REPEAT_WINDOW_MICROS / 1000
            : wallTime.plus(settings.commandLifetime()).toEpochMilli() - timeTagMicros / 1000;
    return eventNanos != NO_EVENT && (nowNanos - eventNanos) / 1_000_000 < maxAgeMillis;
  }

  /** Calls one handler on the core's thread, where an exception is not hidden in a future. */
  @SuppressWarnings("FutureReturnValueIgnored") // Each outcome reaches a handler.
  <T> void handleOutcome(
      CompletableFuture<T> call, Consumer<T> resultHandler, Consumer<Throwable> failureHandler) {
    call.whenComplete(
        (result, failure) ->
            coreExecutor.execute(
                () -> {
                  if (failure == null) {
                    resultHandler.accept(result);
                  } else {
                    Throwable cause =
                        failure instanceof CompletionException ? failure.getCause() : null;
                    failureHandler.accept(cause == null ? failure : cause);
                  }
                }));
  }
}
