package io.gridcast.replica.process.training;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** One end of a link within a {@link SyntheticShard}. Its events run on that shard's queue. */
final class MemoryLink implements Link {
  /** The identity and the listener of one end. */
  record Endpoint(VerificationKey key, LinkListener listener) {}

  private final Endpoint local;
  private final Executor events;
  private final LongSupplier clock;
  private MemoryLink remote = this;
  private boolean isClosed;

  private MemoryLink(Endpoint local, Executor events, LongSupplier clock) {
    this.local = local;
    this.events = events;
    this.clock = clock;
  }

  /** Returns the dialer's end. */
  static Link connectEndpoints(
      Endpoint dialer, Endpoint acceptor, Executor events, LongSupplier clock) {
    MemoryLink dialed = new MemoryLink(dialer, events, clock);
    MemoryLink accepted = new MemoryLink(acceptor, events, clock);
    dialed.remote = accepted;
    accepted.remote = dialed;
    accepted.queueEvent(nowNanos -> acceptor.listener.onOpen(accepted, nowNanos));
    dialed.queueEvent(nowNanos -> dialer.listener.onOpen(dialed, nowNanos));
    return dialed;
  }

  @Override
  public VerificationKey getRemoteKey() {
    return remote.local.key;
  }

  @Override
  public void send(byte[] frame) {
    remote.queueEvent(nowNanos -> remote.local.listener.onFrame(remote, frame, nowNanos));
  }

  @Override
  public int getQueuedBytes() {
    return 0;
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {}

  /** The workload is fixed and small, so it needs no backpressure. */
  @Override
  public void setReading(boolean reading) {}

  @Override
  public void close() {
    isClosed = true;
    remote.queueEvent(
        nowNanos -> {
          remote.isClosed = true;
          remote.local.listener.onClose(remote, nowNanos);
        });
  }

  private void queueEvent(LongConsumer event) {
    events.execute(
        () -> {
          if (!isClosed) {
            event.accept(clock.getAsLong());
          }
        });
  }
}
