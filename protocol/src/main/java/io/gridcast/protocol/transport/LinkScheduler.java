package io.gridcast.protocol.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/** What the links of one event loop share: buffers, queues of pending work, handshake threads. */
final class LinkScheduler {
  /** More than one replica or client ever dials, so only a loop with many clients adds threads. */
  private static final int DIALS_PER_THREAD = 64;

  private static final int MAX_DIALERS = Math.min(8, Runtime.getRuntime().availableProcessors());

  /** A later frame within this time serves as the probe. */
  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private record Probe(TlsLink link, long writtenAtNanos) {}

  private final EventLoop loop;
  private final ScratchBuffers scratch = new ScratchBuffers();
  private final ArrayDeque<TlsLink> pendingReads = new ArrayDeque<>();
  private final ArrayDeque<TlsLink> pendingFlushes = new ArrayDeque<>();
  private final CoreHandle readHandle;
  private final PriorityQueue<Probe> pendingProbes =
      new PriorityQueue<>(Comparator.comparingLong(Probe::writtenAtNanos));
  private final CoreHandle probeHandle;
  private final List<Handshaker> dialers = new ArrayList<>();

  LinkScheduler(EventLoop loop) {
    this.loop = loop;
    this.readHandle = loop.createHandle();
    readHandle.start(this::continueReads);
    this.probeHandle = loop.createHandle();
    probeHandle.start(this::sendProbes);
  }

  EventLoop getLoop() {
    return loop;
  }

  ScratchBuffers getScratch() {
    return scratch;
  }

  /** Starts the first handshake thread if necessary. Thread-safe. */
  synchronized Handshaker getHandshaker() {
    if (dialers.isEmpty()) {
      dialers.add(new Handshaker(loop));
    }
    return dialers.get(0);
  }

  /** Returns the thread with the fewest dials, or a new one if all have a backlog. */
  synchronized Handshaker selectDialer() {
    getHandshaker();
    Handshaker dialer = Collections.min(dialers, Comparator.comparingInt(Handshaker::getDialCount));
    if (dialer.getDialCount() >= DIALS_PER_THREAD && dialers.size() < MAX_DIALERS) {
      dialer = new Handshaker(loop);
      dialers.add(dialer);
    }
    return dialer;
  }

  /** Gives a turn to a link with buffered input, which the selector does not report. */
  void scheduleRead(TlsLink link) {
    pendingReads.add(link);
    readHandle.requestPoll();
  }

  void scheduleFlush(TlsLink link) {
    pendingFlushes.add(link);
  }

  /** Has {@code link} send a tail probe shortly after {@code writtenAtNanos}. */
  void scheduleProbe(TlsLink link, long writtenAtNanos) {
    if (pendingProbes.isEmpty()) {
      probeHandle.requestPoll();
    }
    pendingProbes.add(new Probe(link, writtenAtNanos));
  }

  void flush() {
    while (!pendingFlushes.isEmpty()) {
      pendingFlushes.remove().runScheduledFlush();
    }
  }

  synchronized void close() {
    dialers.forEach(Handshaker::close);
  }

  private long sendProbes(long nowNanos) {
    for (Probe probe; (probe = pendingProbes.peek()) != null; ) {
      if (nowNanos < probe.writtenAtNanos + PROBE_DELAY_NANOS) {
        return probe.writtenAtNanos + PROBE_DELAY_NANOS;
      }
      pendingProbes.remove().link.runScheduledProbe(probe.writtenAtNanos);
    }
    return Long.MAX_VALUE;
  }

  private long continueReads(long unusedNowNanos) {
    for (int count = pendingReads.size(); count > 0; count--) {
      pendingReads.remove().runScheduledRead();
    }
    return Long.MAX_VALUE;
  }
}
