package io.gridcast.protocol.transport;

import java.util.ArrayDeque;

/** What the links of one event loop share: buffers, queues of pending work, a handshake thread. */
final class LinkScheduler {
  private final EventLoop loop;
  private final ScratchBuffers scratch = new ScratchBuffers();
  private final ArrayDeque<TlsLink> pendingReads = new ArrayDeque<>();
  private final ArrayDeque<TlsLink> pendingFlushes = new ArrayDeque<>();
  private final CoreHandle readHandle;
  private final Handshaker handshaker;

  LinkScheduler(EventLoop loop) {
    this.loop = loop;
    this.handshaker = new Handshaker(loop);
    this.readHandle = loop.createHandle();
    readHandle.start(this::continueReads);
  }

  EventLoop getLoop() {
    return loop;
  }

  ScratchBuffers getScratch() {
    return scratch;
  }

  Handshaker getHandshaker() {
    return handshaker;
  }

  /** Gives a turn to a link with buffered input, which the selector does not report. */
  void scheduleRead(TlsLink link) {
    pendingReads.add(link);
    readHandle.requestPoll();
  }

  void scheduleFlush(TlsLink link) {
    pendingFlushes.add(link);
  }

  void flush() {
    while (!pendingFlushes.isEmpty()) {
      pendingFlushes.remove().runScheduledFlush();
    }
  }

  void close() {
    handshaker.close();
  }

  private long continueReads(long unusedNowNanos) {
    for (int count = pendingReads.size(); count > 0; count--) {
      pendingReads.remove().runScheduledRead();
    }
    return Long.MAX_VALUE;
  }
}
