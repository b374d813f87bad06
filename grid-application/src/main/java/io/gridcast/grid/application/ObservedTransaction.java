package io.gridcast.grid.application;

import io.gridcast.api.Transaction;
import io.gridcast.protocol.ForwardingTransaction;
import java.util.function.Consumer;

/** Passes the updates that a call adds to the group stream to {@code observer} too. */
record ObservedTransaction(Transaction delegate, Consumer<byte[]> observer)
    implements ForwardingTransaction {
  @Override
  public void appendStreamUpdate(byte[] payload) {
    delegate.appendStreamUpdate(payload);
    observer.accept(payload);
  }

  @Override
  public void setStreamPayload(byte[] payload) {
    delegate.setStreamPayload(payload);
    observer.accept(payload);
  }
}
