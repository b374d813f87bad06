package io.gridcast.wormhole.process;

import io.gridcast.base.BootClock;
import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.IncarnationKey;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.core.WormholeCore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.security.SecureRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's socket. It accepts one connection, and a failure of it ends the incarnation.
 */
final class ReplicaSocket {
  /** Above all that {@link Budgets} lets a correct replica send. */
  private static final int CALLS_PER_SECOND = Budgets.VOTES_PER_SECOND * 5 / 4;

  private static final int CALL_BURST = 1024;
  private static final int CALLS_PER_READ = 64;
  private static final int OUTPUT_BYTES = 16 << 10;
  private static final SecureRandom RANDOM = new SecureRandom();

  final ReplicaEndpoint endpoint;
  final long incarnation;
  final long token = RANDOM.nextLong();

  /** When reading resumes after the replica exceeded its call rate. */
  long resumeAtNanos = Long.MAX_VALUE;

  private final WormholeCore core;
  private final Runnable onClosed;
  private final Consumer<ReplicaSocket> onBackpressure;
  private final TokenBucket callBudget =
      new TokenBucket(CALLS_PER_SECOND, CALL_BURST, BootClock.getNanos());
  private final ByteBuffer input =
      ByteBuffer.allocateDirect(CALLS_PER_READ * WormholeCall.FRAME_BYTES);
  private final ByteBuffer output = ByteBuffer.allocateDirect(OUTPUT_BYTES);
  private @Nullable SelectionKey key;
  private VerificationKey issuedKey = VerificationKey.NONE;

  /** Runs at the first read: a sandbox connects before it has started the replica's process. */
  private @Nullable Runnable onFirstRead;

  private boolean closed;

  ReplicaSocket(
      ReplicaEndpoint endpoint,
      long incarnation,
      WormholeCore core,
      Runnable onClosed,
      Consumer<ReplicaSocket> onBackpressure) {
    this.endpoint = endpoint;
    this.incarnation = incarnation;
    this.core = core;
    this.onClosed = onClosed;
    this.onBackpressure = onBackpressure;
  }

  /** Without a {@code listener} of its own, it waits for {@link #tryAttachConnection}. */
  void openSocket(
      EventLoop loop,
      @Nullable ServerSocketChannel listener,
      IncarnationKey incarnationKey,
      Runnable onFirstRead) {
    this.onFirstRead = onFirstRead;
    issuedKey = incarnationKey.publicKey();
    output.put(incarnationKey.encode());
    if (listener != null) {
      key = loop.register(listener, SelectionKey.OP_ACCEPT, ready -> acceptOnce(loop, listener));
    }
    if (closed) {
      close();
    }
  }

  /** Returns false unless this is the incarnation's first connection. */
  boolean tryAttachConnection(EventLoop loop, SocketChannel connection) {
    if (closed || (key != null && key.channel() instanceof SocketChannel)) {
      return false;
    }
    key = loop.register(connection, SelectionKey.OP_READ, this::onReady);
    flushNotices();
    return true;
  }

  private void acceptOnce(EventLoop loop, ServerSocketChannel listener) throws IOException {
    SocketChannel connection = listener.accept();
    if (connection != null && tryAttachConnection(loop, connection)) {
      listener.close();
    }
  }

  /** Buffers {@code notice}. After a refusal the core is told when there is room again. */
  boolean tryQueueNotice(WormholeNotice notice) {
    byte[] bytes = notice.encode();
    if (output.remaining() < Integer.BYTES + bytes.length) {
      flushNotices();
    }
    if (output.remaining() < Integer.BYTES + bytes.length) {
      setInterest(SelectionKey.OP_WRITE, true);
      return false;
    }
    output.putInt(bytes.length).put(bytes);
    return true;
  }

  /** Writes what the socket takes. It never calls the core, which may be on the stack. */
  void flushNotices() {
    if (output.position() == 0
        || key == null
        || !(key.channel() instanceof SocketChannel channel)) {
      return;
    }
    try {
      channel.write(output.flip());
      output.compact();
    } catch (IOException e) {
      output.clear(); // The peer is gone, which the next read reports.
    }
    if (output.position() > 0) {
      setInterest(SelectionKey.OP_WRITE, true);
    }
  }

  void resumeReading() {
    resumeAtNanos = Long.MAX_VALUE;
    setInterest(SelectionKey.OP_READ, true);
  }

  void close() {
    closed = true;
    if (key != null) {
      EventLoop.closeChannel(key.channel());
      key = null;
    }
  }

  private void onReady(SelectionKey readyKey) {
    if (readyKey.isWritable()) {
      setInterest(SelectionKey.OP_WRITE, false);
      flushNotices();
      core.onReplicaWritable(endpoint.shard());
    }
    if (readyKey.isReadable() && !readCalls((SocketChannel) readyKey.channel())) {
      onClosed.run();
      close();
    }
  }

  /** Returns false if the connection ended or carried a malformed frame. */
  private boolean readCalls(SocketChannel channel) {
    long nowNanos = BootClock.getNanos();
    if (onFirstRead != null) {
      onFirstRead.run();
      onFirstRead = null;
    }
    try {
      if (channel.read(input) < 0) {
        return false;
      }
      // A fragment costs a whole call, so that a stream of single bytes is limited too.
      callBudget.take(Math.max(1, input.flip().remaining() / WormholeCall.FRAME_BYTES), nowNanos);
      byte[] frame = new byte[WormholeCall.FRAME_BYTES];
      while (input.remaining() >= frame.length) {
        input.get(frame);
        core.onReplicaCall(endpoint.shard(), incarnation, decodeCall(frame));
      }
      input.compact();
    } catch (IOException e) {
      return false;
    } catch (MalformedDataException e) {
      String caller = "shard=" + endpoint.shard() + " incarnation=" + incarnation;
      SystemPorts.enqueueLogLine("malformed call from " + caller + ": " + e.getMessage());
      core.onMalformedCall(endpoint.shard(), incarnation);
      return false;
    }
    if (callBudget.getWaitNanos(0, nowNanos) > 0) {
      resumeAtNanos = nowNanos + callBudget.getWaitNanos(CALLS_PER_READ, nowNanos);
      setInterest(SelectionKey.OP_READ, false);
      onBackpressure.accept(this);
    }
    return true;
  }

  private WormholeCall decodeCall(byte[] frame) {
    WormholeCall call = WormholeCall.readFrom(new Decoder(frame));
    if (call instanceof WormholeCall.Hello hello && !hello.key().equals(issuedKey)) {
      throw new MalformedDataException("hello has key=" + hello.key() + ", expected " + issuedKey);
    }
    return call;
  }

  private void setInterest(int operation, boolean enabled) {
    if (key != null && key.channel() instanceof SocketChannel) {
      key.interestOps(enabled ? key.interestOps() | operation : key.interestOps() & ~operation);
      key.selector().wakeup(); // A selection that is in progress does not see the change.
    }
  }
}
