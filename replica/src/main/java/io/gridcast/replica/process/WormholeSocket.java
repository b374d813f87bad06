package io.gridcast.replica.process;

import io.gridcast.base.Decoder;
import io.gridcast.protocol.transport.ChannelHandler;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.replica.WormholePort;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** A replica's Unix socket to its wormhole. Any failure of the socket ends the event loop. */
final class WormholeSocket implements WormholePort, ChannelHandler {
  /** Bounds the largest notice, and the notices that one round delivers. */
  private static final int INPUT_BYTES = 8 * 1024;

  /** A replica that has this many unread calls is better restarted than left to grow. */
  private static final int MAX_QUEUED_CALLS = 65_536;

  private final WormholeConnection connection;
  private final SelectionKey key;
  private final Consumer<WormholeNotice> receiver;
  private final ByteBuffer input = ByteBuffer.allocateDirect(INPUT_BYTES);
  private final ByteBuffer output = ByteBuffer.allocateDirect(64 * WormholeCall.FRAME_BYTES);
  private final ArrayDeque<WormholeCall> queuedCalls = new ArrayDeque<>();

  private boolean awaitsWritable;

  WormholeSocket(WormholeConnection connection, EventLoop loop, Consumer<WormholeNotice> receiver)
      throws IOException {
    this.connection = connection;
    this.receiver = receiver;
    key =
        loop.register(connection.selectable().configureBlocking(false), SelectionKey.OP_READ, this);
  }

  @Override
  public void send(WormholeCall call) {
    if (queuedCalls.size() == MAX_QUEUED_CALLS) {
      throw createFailure(new IOException("queuedCalls=" + MAX_QUEUED_CALLS + " are unread"));
    }
    queuedCalls.add(call);
  }

  @Override
  public int getQueuedCallCount() {
    return queuedCalls.size();
  }

  /** Writes queued calls with at most one system call; the rest follow when the socket has room. */
  void flush() {
    if (queuedCalls.isEmpty() && !awaitsWritable) {
      return;
    }
    while (!queuedCalls.isEmpty() && output.remaining() >= WormholeCall.FRAME_BYTES) {
      output.put(queuedCalls.remove().encodeFrame());
    }
    try {
      connection.writer().write(output.flip());
    } catch (IOException e) {
      throw createFailure(e);
    }
    boolean incomplete = output.hasRemaining() || !queuedCalls.isEmpty();
    if (incomplete) {
      output.compact();
    } else {
      output.clear();
    }
    if (incomplete != awaitsWritable) {
      awaitsWritable = incomplete;
      key.interestOps(SelectionKey.OP_READ | (incomplete ? SelectionKey.OP_WRITE : 0));
    }
  }

  @Override
  public void onReady(SelectionKey readyKey) {
    if (key.isWritable()) {
      flush();
    }
    if (key.isReadable()) {
      readNotices();
    }
  }

  private void readNotices() {
    try {
      if (connection.reader().read(input) < 0) {
        throw new EOFException("closed by the wormhole");
      }
    } catch (IOException e) {
      throw createFailure(e);
    }
    input.flip();
    while (input.remaining() >= Integer.BYTES) {
      int length = input.getInt(input.position());
      if (length < 0 || length > INPUT_BYTES - Integer.BYTES) {
        throw createFailure(new IOException("noticeBytes=" + length + " is out of range"));
      }
      if (input.remaining() < Integer.BYTES + length) {
        break;
      }
      byte[] notice = new byte[input.getInt()];
      input.get(notice);
      receiver.accept(Decoder.decode(notice, WormholeNotice::readFrom));
    }
    if (input.hasRemaining()) {
      input.compact();
    } else {
      input.clear();
    }
  }

  private static UncheckedIOException createFailure(IOException cause) {
    return new UncheckedIOException("wormhole socket: " + cause.getMessage(), cause);
  }
}
