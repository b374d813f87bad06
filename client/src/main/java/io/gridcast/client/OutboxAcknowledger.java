package io.gridcast.client;

import io.gridcast.wormhole.api.BootClock;
import io.gridcast.wormhole.api.HistoryId;

/**
 * Acknowledges handled outbox events of one history, in the client's next request if one follows
 * soon. Loop thread only.
 */
final class OutboxAcknowledger implements ResultListener {
  /** A busier consumer acknowledges at once, or its outbox could fill. */
  private static final int MAX_DEFERRED_EVENTS = 16;

  private final ClientCore core;
  private final SendOptions options;
  private final int historyCount;
  private long handledSequence;
  private long sentSequence;
  private int inFlightCount;
  private boolean isDeferred;

  OutboxAcknowledger(ClientCore core, HistoryId historyId) {
    this.core = core;
    this.options = SendOptions.DEFAULT.withHistoryId(historyId);
    this.historyCount = core.getHistoryCount();
  }

  void acknowledge(long sequence) {
    handledSequence = Math.max(handledSequence, sequence);
    boolean isBusy = handledSequence - sentSequence > MAX_DEFERRED_EVENTS;
    boolean maySend = inFlightCount == 0 || (isDeferred && isBusy);
    if (maySend && handledSequence > sentSequence && historyCount == core.getHistoryCount()) {
      inFlightCount++;
      isDeferred = !isBusy;
      PendingMessage message =
          new PendingMessage(
              Operations.createAcknowledge(handledSequence), options, BootClock.getNanos(), this);
      message.isDeferrable = isDeferred;
      sentSequence = handledSequence;
      core.addInternalMessage(message);
    }
  }

  @Override
  public void onResult(Result result) {
    inFlightCount--;
    acknowledge(handledSequence);
  }

  @Override
  public void onFailure(GridcastException failure) {
    inFlightCount--;
    if (failure instanceof ExpiredException || failure instanceof OutcomeUnknownException) {
      sentSequence = 0; // An acknowledgement is idempotent.
      acknowledge(handledSequence);
    }
  }
}
