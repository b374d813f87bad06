package io.gridcast.gateway;

import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A gateway's link to its group. It keeps the order, and is synchronous while it has no fault. */
final class SimulatedUplink implements AutoCloseable {
  volatile boolean isCut;
  volatile long delayMillis;

  /** The time for which each delayed message occupies its direction. */
  volatile long transmissionMillis;

  /** A call that has timed out is not applied later. */
  volatile long timeoutMillis = 60_000;

  private final Direction toGroup = new Direction();
  private final Direction fromGroup = new Direction();

  <R> CompletableFuture<R> transmitCall(Supplier<CompletableFuture<R>> call) {
    CompletableFuture<R> result = new CompletableFuture<>();
    Runnable expiry =
        () -> {
          synchronized (toGroup) {
            result.completeExceptionally(new IOException("simulated timeout"));
          }
        };
    toGroup.sendMessage(
        () -> {
          synchronized (toGroup) {
            if (!result.isDone()) {
              forwardAnswer(call.get(), result);
            }
          }
        });
    if (!result.isDone()) {
      CompletableFuture.delayedExecutor(timeoutMillis, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(expiry);
    }
    return result;
  }

  void deliverMessage(Runnable delivery) {
    fromGroup.sendMessage(delivery);
  }

  @Override
  public void close() {
    toGroup.thread.interrupt();
    fromGroup.thread.interrupt();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The result gets the failure.
  private <R> void forwardAnswer(CompletableFuture<R> answer, CompletableFuture<R> result) {
    answer.whenComplete(
        (value, failure) ->
            deliverMessage(
                () -> {
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                }));
  }

  private record Message(long dueNanos, Runnable delivery) {}

  private final class Direction {
    private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    private final AtomicInteger undeliveredCount = new AtomicInteger();
    private final Thread thread = new Thread(this::deliverMessages, "simulated-uplink");

    Direction() {
      thread.start();
    }

    void sendMessage(Runnable delivery) {
      if (!isCut && delayMillis == 0 && undeliveredCount.get() == 0) {
        delivery.run();
      } else {
        undeliveredCount.incrementAndGet();
        messages.add(
            new Message(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis), delivery));
      }
    }

    private void deliverMessages() {
      try {
        while (true) {
          Message message = messages.take();
          while (isCut || System.nanoTime() - message.dueNanos() < 0) {
            Thread.sleep(1);
          }
          if (transmissionMillis > 0) {
            Thread.sleep(transmissionMillis);
          }
          message.delivery().run();
          undeliveredCount.decrementAndGet();
        }
      } catch (InterruptedException e) {
        // The link was closed.
      }
    }
  }
}
