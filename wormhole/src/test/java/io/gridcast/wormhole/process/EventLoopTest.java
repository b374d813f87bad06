package io.gridcast.wormhole.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.channels.SelectionKey;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  @Test
  void servesSocketsDuringStalledSyncAndKeepsSyncsInOrder() throws Exception {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    Semaphore disk = new Semaphore(0);
    Pipe pipe = Pipe.open();
    Runnable runLoop =
        () -> {
          try {
            EventLoop loop = new EventLoop();
            loop.register(
                pipe.source(),
                SelectionKey.OP_READ,
                key -> {
                  pipe.source().read(ByteBuffer.allocate(1));
                  events.add("read");
                });
            FileStorage.Writer writer = loop.startSyncWriter("segment");
            writer.submitWrite(
                () -> {
                  events.add("stalled");
                  disk.acquireUninterruptibly();
                },
                () -> events.add("first done"));
            writer.submitWrite(() -> {}, () -> events.add("second done"));
            loop.run(() -> Long.MAX_VALUE);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    EventLoop.createThread("test-loop", runLoop).start();
    assertThat(events.poll(1, TimeUnit.MINUTES)).isEqualTo("stalled");

    pipe.sink().write(ByteBuffer.allocate(1));
    assertThat(events.poll(1, TimeUnit.MINUTES)).isEqualTo("read");

    disk.release();
    assertThat(events.poll(1, TimeUnit.MINUTES)).isEqualTo("first done");
    assertThat(events.poll(1, TimeUnit.MINUTES)).isEqualTo("second done");
  }

  /** A boot's first write of the log copy comes from the disk thread, whose priority is low. */
  @Test
  void writerThreadExistsBeforeItsFirstWrite() throws IOException {
    new EventLoop().startSyncWriter("unused-writer");

    assertThat(Thread.getAllStackTraces().keySet())
        .extracting(Thread::getName)
        .contains("unused-writer");
  }
}
