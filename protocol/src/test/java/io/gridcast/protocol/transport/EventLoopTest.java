package io.gridcast.protocol.transport;

import static io.gridcast.protocol.transport.RecordingListener.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.channels.SelectionKey;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  private static final long SEED = Long.getLong("seed", 1);

  private final EventLoop loop = EventLoop.start("test-loop");

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void endsAPauseForATaskAndForInputOnAnEndingChannel() throws Exception {
    Pipe pipe = Pipe.open();
    pipe.source().configureBlocking(false);
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    ChannelHandler handler =
        key -> {
          key.cancel();
          events.add("input");
        };
    FutureTask<?> registration =
        new FutureTask<>(
            () -> {
              loop.endPausesOnInput(pipe.source());
              return loop.register(pipe.source(), SelectionKey.OP_READ, handler);
            });
    loop.execute(registration);
    registration.get();
    for (int count = 0; count < 2000; count++) {
      loop.execute(
          () -> {
            loop.pauseUntil(Long.MAX_VALUE / 2);
            events.add("task");
          });
      assertThat(takeNext(events)).isEqualTo("task");
    }
    try (Pipe.SinkChannel sink = pipe.sink()) {
      sink.write(ByteBuffer.allocate(1));
      assertThat(takeNext(events)).isEqualTo("input");
    }
  }

  @Test
  void pollsEachCoreAtItsStartAndThenNotBeforeItsDeadline() throws Exception {
    System.out.println("seed=" + SEED);
    Random random = new Random(SEED);
    BlockingQueue<Long> latenessNanos = new LinkedBlockingQueue<>();
    int coreCount = 2000;
    for (int index = 0; index < coreCount; index++) {
      long delayNanos = random.nextInt(50_000_000);
      long[] deadlineNanos = {Long.MAX_VALUE};
      loop.createHandle()
          .start(
              nowNanos -> {
                if (deadlineNanos[0] == Long.MAX_VALUE) {
                  deadlineNanos[0] = nowNanos + delayNanos;
                  return deadlineNanos[0];
                }
                latenessNanos.add(nowNanos - deadlineNanos[0]);
                return Long.MAX_VALUE;
              });
    }

    for (int index = 0; index < coreCount; index++) {
      assertThat(takeNext(latenessNanos)).isNotNegative();
    }
  }

  @Test
  void losesNoWakeFromAnotherThreadBesideBusyCore() throws Exception {
    loop.createHandle().start(nowNanos -> nowNanos);
    AtomicInteger published = new AtomicInteger();
    BlockingQueue<Integer> observed = new LinkedBlockingQueue<>();
    CoreHandle handle = loop.createHandle();
    handle.start(
        nowNanos -> {
          observed.add(published.get());
          return Long.MAX_VALUE;
        });
    for (int value = 1; value <= 500; value++) {
      published.set(value);
      handle.wake();
      while (takeNext(observed) != value) {
        assertThat(loop.getTermination()).isNotDone();
      }
    }
  }

  @Test
  void endsWithTheExceptionOfCore() {
    IllegalStateException failure = new IllegalStateException("core failed");
    EventLoop ownLoop = new EventLoop();
    ownLoop
        .createHandle()
        .start(
            nowNanos -> {
              throw failure;
            });

    assertThatThrownBy(ownLoop::run).isSameAs(failure);
    assertThat(ownLoop.getTermination()).isCompletedExceptionally();
  }

  @Test
  void reportsFailureBeforeItClosesChannels() throws Exception {
    EventLoop ownLoop = new EventLoop();
    Pipe pipe = Pipe.open();
    pipe.sink().close();
    ownLoop.register(
        pipe.source().configureBlocking(false),
        SelectionKey.OP_READ,
        key -> {
          throw new IllegalStateException("handler failed");
        });
    AtomicBoolean wasOpen = new AtomicBoolean();

    assertThatThrownBy(() -> ownLoop.run(failure -> wasOpen.set(pipe.source().isOpen())))
        .hasMessage("handler failed");

    assertThat(wasOpen).isTrue();
    assertThat(pipe.source().isOpen()).isFalse();
  }
}
