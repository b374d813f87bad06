package io.gridcast.client;

import io.gridcast.wormhole.api.BootClock;

/** Acknowledges handled outbox events, with one message in flight. Loop thread only. */
final class OutboxAcknowledger implements ResultListener {
  private final ClientCore core;
  private long handledSequence;
  private long sentSequence;
  private boolean isInFlight;

  OutboxAcknowledger(ClientCore core) {
    this.core = core;
  }

  void acknowledge(long sequence) {
    handledSequence = Math.max(handledSequence, sequence);
    if (!isInFlight && handledSequence > sentSequence) {
      isInFlight = true;
      sentSequence = handledSequence;
      core.addInternalMessage(
          new PendingMessage(
              Operations.createAcknowledge(sentSequence),
              SendOptions.DEFAULT,
              BootClock.getNanos(),
              this));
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
