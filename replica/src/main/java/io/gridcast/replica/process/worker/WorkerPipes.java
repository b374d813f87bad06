package io.gridcast.replica.process.worker;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.transport.ChannelHandler;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.replica.execution.verified.Worker;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import jdk.nio.Channels;
import org.jspecify.annotations.Nullable;

/**
 * The replica's ends of a worker's pipes, on the ordering thread. They never block, and a read of
 * the state needs no hand-off between threads. No callback follows a failure or {@link #close}.
 */
final class WorkerPipes implements AutoCloseable {
  /** The capacity of a pipe. It also bounds the input of one round of the event loop. */
  private static final int BUFFER_BYTES = 64 << 10;

  /** Only a worker that asks without reading the answers reaches this. */
  private static final long MAX_QUEUED_BYTES = 4L * Worker.MAX_MESSAGE_BYTES;

  private final FileChannel reader;
  private final FileChannel writer;
  private final SelectionKey readKey;
  private final SelectionKey writeKey;
  private final Consumer<WorkerFrame> receiver;
  private final Consumer<Exception> failureListener;
  private final ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES);
  private final byte[] header = new byte[WorkerFrame.HEADER_BYTES];
  private final ArrayDeque<ByteBuffer> queuedFrames = new ArrayDeque<>();
  private @Nullable WorkerFrame partialFrame;
  private int receivedBodyBytes;
  private long queuedBytes;

  /** Closes a descriptor once the selector no longer uses it. */
  private record DescriptorCloser(Closeable stream) implements Channels.SelectableChannelCloser {
    @Override
    public void implCloseChannel(SelectableChannel channel) {}

    @Override
    public void implReleaseChannel(SelectableChannel channel) throws IOException {
      stream.close();
    }
  }

  WorkerPipes(
      EventLoop loop,
      WorkerProcess.Pipes pipes,
      Consumer<WorkerFrame> receiver,
      Consumer<Exception> failureListener)
      throws IOException {
    FileInputStream fromWorker = pipes.fromWorker();
    FileOutputStream toWorker = pipes.toWorker();
    this.reader = fromWorker.getChannel();
    this.writer = toWorker.getChannel();
    this.receiver = receiver;
    this.failureListener = failureListener;
    writeKey = registerPipe(loop, toWorker.getFD(), toWorker, key -> writeFrames());
    readKey = registerPipe(loop, fromWorker.getFD(), fromWorker, key -> readFrames());
    readKey.interestOps(SelectionKey.OP_READ);
  }

  void sendFrame(WorkerFrame frame) {
    if (!writeKey.isValid()) {
      return;
    }
    byte[] bytes = frame.encodeFrame();
    queuedFrames.add(ByteBuffer.wrap(bytes));
    queuedBytes += bytes.length;
    if (queuedBytes > MAX_QUEUED_BYTES) {
      reportFailure(new MalformedDataException("unreadBytes=" + queuedBytes));
    } else if (queuedFrames.size() == 1) {
      writeFrames();
    }
  }

  @Override
  public void close() {
    queuedFrames.clear();
    try {
      readKey.channel().close();
      writeKey.channel().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static SelectionKey registerPipe(
      EventLoop loop, FileDescriptor descriptor, Closeable stream, ChannelHandler handler)
      throws IOException {
    SelectableChannel channel =
        Channels.readWriteSelectableChannel(descriptor, new DescriptorCloser(stream));
    return loop.register(channel.configureBlocking(false), 0, handler);
  }

  private void writeFrames() {
    try {
      while (!queuedFrames.isEmpty()) {
        ByteBuffer frame = queuedFrames.element();
        // The JDK copies all remaining bytes to a direct buffer for each write.
        frame.limit(Math.min(frame.capacity(), frame.position() + BUFFER_BYTES));
        queuedBytes -= writer.write(frame);
        if (frame.hasRemaining()) {
          break;
        } else if (frame.position() == frame.capacity()) {
          queuedFrames.remove();
        }
      }
      writeKey.interestOps(queuedFrames.isEmpty() ? 0 : SelectionKey.OP_WRITE);
    } catch (IOException e) {
      // The worker has exited. The end of its output reports that, after its last frames.
      queuedFrames.clear();
      queuedBytes = 0;
      writeKey.interestOps(0);
    }
  }

  private void readFrames() {
    try {
      if (reader.read(input) < 0) {
        throw new EOFException();
      }
    } catch (IOException e) {
      reportFailure(e);
    }
    input.flip();
    for (WorkerFrame frame; readKey.isValid() && (frame = takeFrame()) != null; ) {
      receiver.accept(frame);
    }
    input.compact();
  }

  private @Nullable WorkerFrame takeFrame() {
    if (partialFrame == null && input.remaining() >= header.length) {
      input.get(header);
      try {
        partialFrame = WorkerFrame.allocateFrame(header);
      } catch (MalformedDataException e) {
        reportFailure(e);
      }
      receivedBodyBytes = 0;
    }
    WorkerFrame frame = partialFrame;
    if (frame == null) {
      return null;
    }
    int byteCount = Math.min(input.remaining(), frame.body().length - receivedBodyBytes);
    input.get(frame.body(), receivedBodyBytes, byteCount);
    receivedBodyBytes += byteCount;
    if (receivedBodyBytes < frame.body().length) {
      return null;
    }
    partialFrame = null;
    return frame;
  }

  private void reportFailure(Exception failure) {
    close();
    failureListener.accept(failure);
  }
}
