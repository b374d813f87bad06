package io.gridcast.client;

import io.gridcast.api.Transaction;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import java.util.List;

/** Output filters for hostile replicas. Two replicas with the same filter collude. */
final class Forgeries {
  static final byte[] FORGED_VALUE = {6, 6, 6};

  private Forgeries() {}

  static ReplicaFrame falsifyFrame(ReplicaFrame frame) {
    if (frame instanceof ReplicaFrame.Reply reply) {
      return createReply(reply.requestId());
    }
    if (frame instanceof ReplicaFrame.Delivery delivery) {
      return createDelivery(delivery.stream(), delivery.event().sequence());
    }
    return frame;
  }

  static ReplicaFrame createReply(long requestId) {
    return new ReplicaFrame.Reply(
        requestId, 1, 1, ReplicaFrame.Status.APPLIED, List.of(new Outcome(true, FORGED_VALUE)));
  }

  static ReplicaFrame createDelivery(StreamId stream, long sequence) {
    return new ReplicaFrame.Delivery(
        stream,
        new Event(
            sequence,
            1,
            1,
            Transaction.NO_EXPIRY,
            Event.Kind.APPLICATION,
            Transaction.DEFAULT_TOPIC,
            null,
            FORGED_VALUE));
  }

  /** Returns the id of the last request that {@code replica} received. */
  static long getLastRequestId(ScriptedReplica replica) {
    return replica.receivedFrames.stream()
        .filter(ClientFrame.Submit.class::isInstance)
        .map(frame -> ((ClientFrame.Submit) frame).request().getId())
        .reduce((first, second) -> second)
        .orElseThrow();
  }
}
