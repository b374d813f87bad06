package io.gridcast.client;

import io.gridcast.wormhole.api.BootClock;
import io.gridcast.wormhole.api.HistoryId;

/**
 * Acknowledges handled outbox events of one history, with one message in flight. Loop thread only.
 */
final class OutboxAcknowledger implements ResultListener {
  private final ClientCore core;
  private final SendOptions options;
  private final int historyCount;
  private long handledSequence;
  private long sentSequence;
  private boolean isInFlight;

  OutboxAcknowledger(ClientCore core, HistoryId historyId) {
    this.core = core;
    this.options = SendOptions.DEFAULT.withHistoryId(historyId);
    this.historyCount = core.getHistoryCount();
  }

  void acknowledge(long sequence) {
    handledSequence = Math.max(handledSequence, sequence);
    if (!isInFlight && handledSequence > sentSequence && historyCount == core.getHistoryCount()) {
      isInFlight = true;
      sentSequence = handledSequence;
      core.addInternalMessage(
          new PendingMessage(
              Operations.createAcknowledge(sentSequence), options, BootClock.getNanos(), this));
    }
  }

  @Override
  public void onResult(Result result) {
    isInFlight = false;
    acknowledge(handledSequence);
  }

  @Override
  public void onFailure(GridcastException failure) {
    isInFlight = false;
    if (failure instanceof ExpiredException || failure instanceof OutcomeUnknownException) {
      sentSequence = 0; // An acknowledgement is idempotent.
      acknowledge(handledSequence);
    }
  }
}
