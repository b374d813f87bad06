package io.gridcast.storage.transfer;

import io.gridcast.protocol.link.Link;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StateTransfer;
import io.gridcast.storage.ViewLease;
import io.gridcast.wormhole.api.View;
import java.util.concurrent.TimeUnit;

/**
 * A replica's state store and state transfer, assembled on {@link StatePorts}. The ordering thread
 * uses {@link #getStore}. Every other method belongs to the transfer thread.
 */
public abstract class TransferService implements TransferHandler {
  static final long SCRUB_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  final TransferContext context;
  private final TransferServer server;
  private View view = View.INITIAL;

  TransferService(TransferContext context, Exporter exporter) {
    this.context = context;
    server = new TransferServer(context, exporter);
  }

  public abstract StateStore getStore();

  /** Restores and maintains the state, and returns when to poll again. */
  abstract long pollStorage(long nowNanos);

  abstract void updateSources(View newView, long nowNanos);

  abstract void closeFiles();

  @Override
  public void onOpen(Link link, long nowNanos) {
    server.onOpen(link, nowNanos);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    server.onFrame(link, frame, nowNanos);
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    server.onClose(link, nowNanos);
  }

  @Override
  public long poll(long nowNanos) {
    try {
      context.mailbox().runActions(nowNanos);
      return Math.min(server.poll(nowNanos), pollStorage(nowNanos));
    } catch (DamagedStateException e) {
      reportFailure(e);
      return Long.MAX_VALUE;
    }
  }

  View getView() {
    return view;
  }

  /** Ends the incarnation at the ordering thread's next poll. Any thread may call this. */
  void reportFailure(RuntimeException cause) {
    context.tasks().reportFailure(cause);
  }

  private void applyView(View newView, long nowNanos) {
    if (newView.number() < view.number()) {
      return; // A joiner replays views that are older than the one that welcomed it.
    }
    view = newView;
    server.updateView(view);
    updateSources(view, nowNanos);
  }

  /** Passes the ordering thread's calls to the transfer thread. */
  abstract class OrderingCalls implements StateTransfer {
    @Override
    public void updateView(View newView) {
      context.mailbox().postAction(nowNanos -> applyView(newView, nowNanos));
    }

    @Override
    public long getRequiredLeaseStartNanos() {
      return context.counters().requiredLeaseStartNanos;
    }

    @Override
    public void updateLease(ViewLease lease) {
      context.mailbox().postAction(nowNanos -> server.updateLease(lease));
    }

    @Override
    public boolean isRestoreBlocked() {
      return context.counters().isRestoreBlocked;
    }

    @Override
    public int pollFaultySlot() {
      return context.counters().pollFaultySlot();
    }
  }
}
