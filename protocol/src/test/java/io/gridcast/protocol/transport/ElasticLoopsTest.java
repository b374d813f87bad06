package io.gridcast.protocol.transport;

import static io.gridcast.protocol.transport.RecordingListener.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.BootClock;
import io.gridcast.protocol.link.Link;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ElasticLoopsTest {
  private static final String THREAD_NAME = "test-elastic";

  private final TestEndpoint server = new TestEndpoint(TransportLimits.DEFAULT);
  private final TestEndpoint client = new TestEndpoint(TransportLimits.DEFAULT);
  private final AtomicLong maxCpuNanos = new AtomicLong(Long.MAX_VALUE);
  private final ElasticLoops loops =
      server.callOnLoop(() -> new ElasticLoops(server.loop, 2, THREAD_NAME, this::getCpuNanos));
  private final Set<String> servingThreadNames = ConcurrentHashMap.newKeySet();
  private final RecordingListener clientEvents = new RecordingListener(true);
  private final RecordingListener echoListener =
      new RecordingListener(true) {
        @Override
        public void onFrame(Link link, byte[] frame, long nowNanos) {
          servingThreadNames.add(Thread.currentThread().getName());
          link.send(frame);
        }
      };
  private final InetSocketAddress address;

  ElasticLoopsTest() throws IOException {
    TlsNetwork network = server.createNetwork(List.of());
    TlsNetwork.Receiver receiver =
        new TlsNetwork.Receiver(
            network.createPart(loops.getLoops().get(0).createHandle(), 2), echoListener);
    address =
        network.listenAndRoute(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), remoteKey -> receiver);
  }

  @AfterEach
  void closeEndpoints() {
    returnLoops();
    server.callOnLoop(
        () -> {
          loops.close();
          return true;
        });
    List.of(client, server).forEach(TestEndpoint::close);
  }

  @Test
  void keepsEveryFrameInOrderWhileLoopsChangeThreads() throws Exception {
    Link link = client.connect(address, clientEvents);
    int frameCount = 40;
    for (int change = 0; change < 60; change++) {
      int firstNumber = change * frameCount;
      client.loop.execute(
          () -> {
            for (int index = 0; index < frameCount; index++) {
              link.send(ByteBuffer.allocate(4 + 2500 * index).putInt(firstNumber + index).array());
            }
          });
      boolean isSeparate = change % 2 == 0;
      server.loop.execute(() -> loops.setSeparate(isSeparate));
      for (int index = 0; index < frameCount; index++) {
        assertThat(ByteBuffer.wrap(takeNext(clientEvents.frames)).getInt())
            .isEqualTo(firstNumber + index);
      }
    }

    assertThat(servingThreadNames).containsExactlyInAnyOrder("test-loop", THREAD_NAME);
  }

  @Test
  void reportsTheCloseOfALinkThatOpenedOnAnotherThread() throws Exception {
    server.loop.execute(() -> loops.setSeparate(true));
    Link link = client.connect(address, clientEvents);
    Link accepted = takeNext(echoListener.openedLinks);
    returnLoops();

    client.loop.execute(link::close);

    assertThat(takeNext(echoListener.closedLinks)).isSameAs(accepted);
  }

  @Test
  void usesThreadsOnlyWhileTheHostIsBusy() {
    CoreHandle handle = startBusyCore();
    waitUntilShared(false);

    handle.start(
        nowNanos -> {
          loops.balanceThreads(nowNanos);
          return nowNanos + TimeUnit.MILLISECONDS.toNanos(100);
        });
    waitUntilShared(true);

    handle.close();
    assertThat(server.loop.getTermination()).isNotDone();
  }

  @Test
  void returnsLoopsToABusyHostThatGetsNoCpuTime() {
    CoreHandle handle = startBusyCore();
    waitUntilShared(false);

    maxCpuNanos.set(BootClock.getNanos());
    waitUntilShared(true);

    handle.close();
    assertThat(server.callOnLoop(loops::isShared)).isTrue();
  }

  /** A core that is always due keeps the host busy, however little CPU time it gets. */
  private CoreHandle startBusyCore() {
    CoreHandle handle = server.loop.createHandle();
    handle.start(
        nowNanos -> {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
          loops.balanceThreads(nowNanos);
          return nowNanos;
        });
    return handle;
  }

  private long getCpuNanos() {
    return Math.min(BootClock.getNanos(), maxCpuNanos.get());
  }

  private void waitUntilShared(boolean expected) {
    while (server.callOnLoop(loops::isShared) != expected && !Thread.interrupted()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  private void returnLoops() {
    server.loop.execute(() -> loops.setSeparate(false));
    waitUntilShared(true);
  }
}
