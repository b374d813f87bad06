package io.gridcast.client;

import io.gridcast.protocol.StreamId;

/** The group does not allow this client to follow the stream. */
public final class SubscriptionDeniedException extends GridcastException {
  public SubscriptionDeniedException(StreamId stream) {
    super("the group denies this client a subscription to stream=" + stream);
  }
}
