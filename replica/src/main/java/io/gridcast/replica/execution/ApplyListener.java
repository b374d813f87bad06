package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.stream.StreamKey;

/** Receives what applying produces. */
public interface ApplyListener {
  /** {@code reply} is an encoded {@link ReplicaFrame.Reply}. */
  void onReply(SignedRequest request, byte[] reply);

  void onStreamChanged(StreamKey stream);

  /** The group stream's new events must not wait for later ones. */
  default void onUrgentUpdate() {}

  /** Precedes the reply to a request that took more work than its operations include. */
  void onWorkCharged(ClientId sender, long workNanos);

  /** {@code request} needs no more ordering. Its reply follows, at once or at a later entry. */
  default void onOrdered(SignedRequest request) {}

  /** Asked between the operations of an entry. No result depends on the answer. */
  default boolean shouldYield() {
    return false;
  }
}
