package io.gridcast.replica.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.WormholeNotice;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the two threads' steps in the orders that real threads can take. */
class IoCoreTest {
  private static final byte VALID_HELLO = 41;
  private static final byte FORGED_HELLO = 42;

  private long clockNanos;
  private final IoBridge bridge = new IoBridge(() -> this.clockNanos);
  private final List<Socket> sockets = new ArrayList<>();
  private final IoCore core = bridge.addCore(new FakeNetwork(), Runnable::run, Runnable::run);
  private final Handler handler = new Handler();

  @Test
  void readsNothingAfterTheHelloUntilItIsJudged() {
    Socket socket = openSocket();
    socket.input.addAll(List.of(new byte[] {VALID_HELLO}, new byte[10_000]));

    runIoRound();
    runIoRound();
    assertThat(socket.input).hasSize(1);

    runRounds(2);
    assertThat(handler.frames).hasSize(2);
    assertThat(socket.isClosed).isFalse();
  }

  @Test
  void admitsChannelsThatFollowTheFirstHelloAtOnce() {
    Socket socket = openMultiplexedSocket();
    socket.input.add(Arrays.copyOf(new byte[] {0, 0}, 10_000));
    socket.input.add(new byte[] {0, 1, VALID_HELLO});
    socket.input.add(Arrays.copyOf(new byte[] {0, 1}, 10_000));

    runRounds(4);

    assertThat(handler.frames).hasSize(4);
    assertThat(socket.isClosed).isFalse();
  }

  @Test
  void closesTheConnectionAfterFewForgedHellos() {
    Socket socket = openMultiplexedSocket();
    for (int id = 1; id < 100; id++) {
      socket.input.add(new byte[] {0, (byte) id, FORGED_HELLO});
    }

    runRounds(200);

    assertThat(socket.isClosed).isTrue();
    assertThat(handler.frames).as("the valid hello, the burst of 20, and one more").hasSize(22);
  }

  @Test
  void boundsTheInputThatWaitsForAStalledOrderingThread() {
    Socket smallFrames = openAdmittedSocket();
    Socket largeFrames = openAdmittedSocket();
    for (int count = 0; count < 100; count++) {
      smallFrames.input.add(new byte[10]);
      largeFrames.input.add(new byte[200_000]);
    }

    runIoRound();
    runIoRound();

    assertThat(smallFrames.input).hasSize(100 - ServedLink.WINDOW_FRAME_COUNT);
    assertThat(largeFrames.input).hasSize(98);
    assertThat(core.getListener().getBufferedBytes(largeFrames)).isEqualTo(400_000);
  }

  @Test
  void deliversInOrderAndOnlyWhileReadingUnderAnyInterleaving() {
    for (long seed = 0; seed < 50; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Socket socket = openAdmittedSocket();
      Link proxy = handler.links.get(handler.links.size() - 1);
      boolean[] isReading = {true};
      List<Integer> lengths = new ArrayList<>();
      handler.frameAction =
          (link, frame) -> {
            assertThat(isReading[0]).isTrue();
            lengths.add(frame.length);
            link.send(frame);
            isReading[0] = random.nextInt(8) > 0;
            link.setReading(isReading[0]);
          };
      IntStream.range(2, 300).forEach(length -> socket.input.add(new byte[length]));

      for (int step = 0; step < 2000; step++) {
        switch (random.nextInt(3)) {
          case 0 -> runIoRound();
          case 1 -> runOrderingRound();
          default -> {
            isReading[0] = true;
            proxy.setReading(true);
          }
        }
      }

      assertThat(lengths).as("seed=%d", seed).isEqualTo(IntStream.range(2, 300).boxed().toList());
      assertThat(socket.output.stream().map(frame -> frame.length)).isEqualTo(lengths);
      handler.frameAction = (link, frame) -> {};
    }
  }

  @Test
  void deliversAnUrgentRequestAndItsPredecessorsAheadOfOtherLinks() {
    Socket telemetry = openAdmittedSocket();
    Socket console = openAdmittedSocket();
    handler.frames.clear();
    telemetry.input.addAll(List.of(createRequest(10, false), createRequest(11, false)));
    console.input.addAll(
        List.of(createRequest(20, false), createRequest(21, true), createRequest(22, false)));

    runRounds(1);

    assertThat(handler.frames.stream().map(frame -> frame.length))
        .containsExactly(20, 21, 10, 11, 22);
  }

  @Test
  void givesUrgentRequestsHalfOfABusyRound() {
    Socket telemetry = openAdmittedSocket();
    Socket flooder = openAdmittedSocket();
    handler.frames.clear();
    handler.frameAction = (link, frame) -> clockNanos += 1_000_000;
    for (int count = 0; count < 20; count++) {
      telemetry.input.add(createRequest(10, false));
      flooder.input.add(createRequest(20, true));
    }

    runRounds(1);

    assertThat(handler.frames.stream().map(frame -> frame.length))
        .containsExactly(20, 20, 20, 20, 10, 10, 10, 10);
  }

  @Test
  void reportsTheCloseOfAStoppedLink() {
    Socket socket = openAdmittedSocket();
    socket.input.add(new byte[10]);
    runIoRound();
    handler.links.get(0).setReading(false);

    core.getListener().onClose(socket, 0);
    runRounds(1);

    assertThat(handler.frames).hasSize(1);
    assertThat(handler.links).isEmpty();
  }

  @Test
  void sendsRepliesAheadOfBulkFramesAndServesOthersBesideABlockedLink() {
    Socket blocked = openAdmittedSocket();
    Socket reading = openAdmittedSocket();
    blocked.isWritable = false;
    for (int count = 0; count < 10; count++) {
      handler.links.forEach(link -> link.sendBulk(new byte[20_000]));
    }
    runRounds(20);
    assertThat(reading.output).hasSize(10);
    assertThat(handler.links.stream().map(Link::getQueuedBytes)).containsExactly(200_000, 0);

    handler.links.get(0).send(new byte[1]);
    runRounds(2);

    assertThat(blocked.output.stream().map(frame -> frame.length)).containsExactly(20_000, 1);
  }

  @Test
  void sharesAConnectionsBulkCreditBetweenItsChannelsAndSendsRepliesWithoutIt() {
    Socket socket = openMultiplexedSocket();
    socket.input.add(new byte[] {0, 1, VALID_HELLO});
    runRounds(3);
    for (int count = 0; count < 10; count++) {
      handler.links.forEach(link -> link.sendBulk(new byte[16_000]));
    }
    runRounds(5);
    assertThat(socket.output).as("within the first credit").hasSize(2);

    handler.links.get(1).send(new byte[1]);
    runRounds(2);
    for (int count = 0; count < 3; count++) {
      socket.input.add(ByteBuffer.allocate(6).putShort((short) 0x8000).putInt(16_002).array());
      runRounds(2);
    }

    assertThat(socket.output.stream().map(frame -> (int) frame[1]))
        .as("channel ids")
        .containsExactly(0, 0, 1, 1, 0, 1);
  }

  @Test
  void closesAConnectionThatSendsCreditForNoBytes() {
    Socket socket = openMultiplexedSocket();
    socket.input.add(ByteBuffer.allocate(6).putShort((short) 0x8000).putInt(1).array());

    runRounds(3);

    assertThat(socket.isClosed).isTrue();
  }

  /** Returns the start of a compact request, padded to {@code length}. */
  private static byte[] createRequest(int length, boolean isUrgent) {
    return Arrays.copyOf(
        new ClientFrame.CompactSubmit(1, 0, isUrgent, false, 1, List.of(), new byte[0]).encode(),
        length);
  }

  private Socket openSocket() {
    Socket socket = new Socket();
    sockets.add(socket);
    core.getListener().onOpen(socket, 0);
    return socket;
  }

  private Socket openAdmittedSocket() {
    Socket socket = openSocket();
    socket.input.add(new byte[] {VALID_HELLO});
    runRounds(2);
    return socket;
  }

  private Socket openMultiplexedSocket() {
    Socket socket = openSocket();
    socket.input.add(new byte[] {0x7f, Limits.PROTOCOL_VERSION, 0, 0, VALID_HELLO});
    return socket;
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      runIoRound();
      runOrderingRound();
    }
  }

  private void runIoRound() {
    core.poll(0);
    for (Socket socket : sockets) {
      while (socket.isReading && !socket.isClosed && !socket.input.isEmpty()) {
        byte[] frame = socket.input.remove();
        assertThat(frame.length).isLessThanOrEqualTo(socket.maxFrameBytes);
        core.getListener().onFrame(socket, frame, 0);
      }
    }
    core.poll(0);
  }

  private void runOrderingRound() {
    bridge.pollHandler(handler);
    bridge.publishCommands();
  }

  private final class FakeNetwork implements Network {
    @Override
    public Link connect(int slot, LinkListener listener) {
      throw new UnsupportedOperationException("an I/O core dials no link");
    }

    @Override
    public void flush() {
      sockets.forEach(socket -> socket.queuedBytes = socket.isWritable ? 0 : socket.queuedBytes);
    }
  }

  private static final class Socket implements Link {
    final ArrayDeque<byte[]> input = new ArrayDeque<>();
    final List<byte[]> output = new ArrayList<>();
    int maxFrameBytes = Limits.MAX_HELLO_BYTES;
    int queuedBytes;
    boolean isReading = true;
    boolean isWritable = true;
    boolean isClosed;

    @Override
    public VerificationKey getRemoteKey() {
      return VerificationKey.NONE;
    }

    @Override
    public void send(byte[] frame) {
      output.add(frame);
      queuedBytes += frame.length;
    }

    @Override
    public int getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public void setMaxFrameBytes(int value) {
      maxFrameBytes = value;
    }

    @Override
    public void setReading(boolean reading) {
      isReading = reading;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private static final class Handler implements ReplicaHandler {
    final List<Link> links = new ArrayList<>();
    final List<byte[]> frames = new ArrayList<>();
    BiConsumer<Link, byte[]> frameAction = (link, frame) -> {};

    @Override
    public void onOpen(Link link, long nowNanos) {
      links.add(link);
    }

    @Override
    public void onFrame(Link link, byte[] frame, long nowNanos) {
      frames.add(frame);
      if (frame[0] == VALID_HELLO) {
        link.setMaxFrameBytes(Limits.MAX_REQUEST_BYTES);
      } else if (frame[0] == FORGED_HELLO) {
        link.close();
      } else {
        frameAction.accept(link, frame);
      }
    }

    @Override
    public void onClose(Link link, long nowNanos) {
      links.remove(link);
    }

    @Override
    public void onNotice(WormholeNotice notice, long nowNanos) {}

    @Override
    public long poll(long nowNanos) {
      return Long.MAX_VALUE;
    }

    @Override
    public long getAppliedIndex() {
      return 0;
    }
  }
}
