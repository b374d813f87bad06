package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.LinkLayer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One master's connection, without its socket. Any error closes it, and nothing else. */
public final class MasterConnection {
  /** The most that a caller may pass to {@link #receiveBytes} between two writes. */
  public static final int MAX_INPUT_BYTES = 4096;

  private static final int OUTPUT_BYTES = 32 * 1024;

  /** Stays free for the S and U frames that one input can cause. */
  private static final int RESERVED_BYTES = 2 * MAX_INPUT_BYTES;

  private final String name;
  private final ServerContext context;
  private final Function<LinkLayer, MasterSession> sessionFactory;
  private final LinkLayer link;
  private final ByteBuffer output = ByteBuffer.allocate(OUTPUT_BYTES);
  private @Nullable MasterSession session;
  private boolean isClosed;

  MasterConnection(
      String name, ServerContext context, Function<LinkLayer, MasterSession> sessionFactory) {
    this.name = name;
    this.context = context;
    this.sessionFactory = sessionFactory;
    link = new LinkLayer(context.settings.link(), this::writeFrame);
    link.awaitDataTransfer(context.nowNanos);
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Returns the bytes to write, from 0 to its position. The caller compacts it. */
  public ByteBuffer getOutput() {
    return output;
  }

  /** Consumes the whole frames of {@code input}. */
  public void receiveBytes(ByteBuffer input) {
    try {
      while (!isClosed) {
        Asdu request = link.receiveAsdu(input, context.nowNanos);
        if (!link.isStarted()) {
          endSession();
          return;
        }
        session = session == null ? sessionFactory.apply(link) : session;
        if (request == null) {
          return;
        }
        link.releaseFrame();
        session.handleRequest(request);
        session.queue.checkOverflow();
      }
    } catch (IOException e) {
      close(String.valueOf(e.getMessage()));
    }
  }

  /** Fills the window and the output, and returns whether only the output's size has ended that. */
  public boolean fillOutput() {
    try {
      boolean hasMore = session != null && sendFrames(session);
      link.sendAcknowledgement(context.nowNanos);
      return hasMore;
    } catch (IOException e) {
      close(String.valueOf(e.getMessage()));
      return false;
    }
  }

  public void close(String reason) {
    if (!isClosed) {
      isClosed = true;
      endSession();
      context.log.writeNotice(name + ": disconnected: " + reason);
    }
  }

  boolean isStarted() {
    return session != null;
  }

  void addReport(Asdu report) {
    if (session != null) {
      session.queue.addOrdered(report, null);
    }
  }

  void checkTimers() {
    try {
      link.advanceTime(context.nowNanos);
      if (session != null) {
        session.queue.checkAge();
      }
    } catch (IOException e) {
      close(String.valueOf(e.getMessage()));
    }
  }

  private boolean sendFrames(MasterSession started) throws IOException {
    while (true) {
      started.interrogations.queueNextPart();
      started.queue.checkOverflow();
      if (started.queue.isEmpty() || !link.canSendAsdu()) {
        return false;
      }
      if (output.remaining() < RESERVED_BYTES) {
        return true;
      }
      started.queue.sendFrame(link);
    }
  }

  private void endSession() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  private boolean writeFrame(ByteBuffer frame, long deadlineNanos) throws IOException {
    if (output.remaining() < frame.remaining()) {
      throw new IOException("the master sends frames, but reads none");
    }
    output.put(frame);
    return true;
  }
}
