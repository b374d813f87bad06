package io.gridcast.replica.process;

import io.gridcast.base.Decoder;
import io.gridcast.protocol.transport.ChannelHandler;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.replica.WormholePort;
import io.gridcast.replica.batchlog.WriteQueue;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A replica's Unix socket to its wormhole. Any failure of the socket ends the process.
 *
 * <p>A round's calls follow that round's disk operations, so that no vote overtakes its batch. The
 * thread that finishes those writes the calls, which spares a wake-up of the ordering thread.
 */
final class WormholeSocket implements WormholePort, ChannelHandler {
  /** Bounds the largest notice, and the notices that one round delivers. */
  private static final int INPUT_BYTES = 32 * 1024;

  /** A replica that has this many unread calls is better restarted than left to grow. */
  private static final int MAX_QUEUED_CALLS = 65_536;

  private final WormholeConnection connection;
  private final SelectionKey key;
  private final Consumer<WormholeNotice> receiver;
  private final ByteBuffer input = ByteBuffer.allocateDirect(INPUT_BYTES);
  private final ByteBuffer output = ByteBuffer.allocateDirect(256 * WormholeCall.FRAME_BYTES);
  private final ArrayDeque<WormholeCall> queuedCalls = new ArrayDeque<>();

  private final WriteQueue writeQueue;

  /** Only the ordering thread uses it. The lock of this object guards the rest of the output. */
  private final List<WormholeCall> roundCalls = new ArrayList<>();

  /** The calls that wait in {@code writeQueue}. */
  private int heldCallCount;

  private boolean awaitsWritable;

  WormholeSocket(
      WormholeConnection connection,
      EventLoop loop,
      WriteQueue writeQueue,
      Consumer<WormholeNotice> receiver)
      throws IOException {
    this.connection = connection;
    this.receiver = receiver;
    this.writeQueue = writeQueue;
    key =
        loop.register(connection.selectable().configureBlocking(false), SelectionKey.OP_READ, this);
  }

  @Override
  public void send(WormholeCall call) {
    roundCalls.add(call);
  }

  @Override
  public synchronized int getQueuedCallCount() {
    return roundCalls.size() + heldCallCount + queuedCalls.size();
  }

  /** Sends this round's calls, once the disk operations that are queued have finished. */
  void flush() {
    if (roundCalls.isEmpty()) {
      return;
    }
    if (getQueuedCallCount() > MAX_QUEUED_CALLS) {
      throw createFailure(new IOException("queuedCalls=" + MAX_QUEUED_CALLS + " are unread"));
    }
    List<WormholeCall> calls = holdRoundCalls();
    if (writeQueue.isEmpty()) {
      releaseCalls(calls);
    } else {
      writeQueue.addTask(0, () -> releaseCalls(calls));
    }
  }

  private synchronized List<WormholeCall> holdRoundCalls() {
    List<WormholeCall> calls = List.copyOf(roundCalls);
    roundCalls.clear();
    heldCallCount += calls.size();
    return calls;
  }

  private synchronized void releaseCalls(List<WormholeCall> calls) {
    heldCallCount -= calls.size();
    queuedCalls.addAll(calls);
    writeCalls();
  }

  /** Writes queued calls with at most one system call; the rest follow when the socket has room. */
  private synchronized void writeCalls() {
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
      key.selector().wakeup(); // A selection that is in progress does not see the change.
    }
  }

  @Override
  public void onReady(SelectionKey readyKey) {
    if (key.isWritable()) {
      writeCalls();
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
