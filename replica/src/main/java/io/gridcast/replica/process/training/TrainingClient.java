package io.gridcast.replica.process.training;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Sends synthetic requests, one at a time. It counts the replies, and does not check them. */
final class TrainingClient implements LinkListener {
  private final Credential credential;
  private final Signer signer;
  private final Network network;
  private final Executor loop;
  private final List<Link> links = new ArrayList<>();
  private final Set<Long> answeredIds = ConcurrentHashMap.newKeySet();
  private long sequence;

  /** {@code loop} runs tasks on the thread that owns {@code network}. */
  TrainingClient(Credential credential, Signer signer, Network network, Executor loop) {
    this.credential = credential;
    this.signer = signer;
    this.network = network;
    this.loop = loop;
  }

  void connect(int slot) {
    loop.execute(
        () -> {
          Link link = network.connect(slot, this);
          links.add(link);
          link.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
          link.useSparseHeartbeats();
          link.send(new ClientFrame.Hello(credential).encode());
          link.send(new ClientFrame.OpenSession(1, 0).encode());
          link.send(
              new ClientFrame.LeaseRequest(Digest.compute(credential.encode()), true).encode());
          for (StreamId stream : StreamId.values()) {
            link.send(new ClientFrame.Subscribe(stream, 1, true).encode());
          }
        });
  }

  void submitRequest(List<Operation> operations) {
    Request request = new Request(credential, 1, ++sequence, Long.MAX_VALUE, 0, false, operations);

    byte[] frame =
        ClientFrame.CompactSubmit.compress(
                SignedRequest.sign(request, HistoryId.UPGRADED, signer), false)
            .encode();
    // A request that reaches too few members for direct votes is proposed.
    long recipientCount =
        (sequence + credential.client().index()) % 4 == 0 ? 2 : Thresholds.SLOT_COUNT;
    loop.execute(() -> links.stream().limit(recipientCount).forEach(link -> link.send(frame)));
  }

  boolean isAnswered() {
    return answeredIds.size() == sequence;
  }

  @Override
  public void onOpen(Link link, long nowNanos) {}

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    if (Decoder.decode(frame, ReplicaFrame::readFrom) instanceof ReplicaFrame.Reply reply) {
      answeredIds.add(reply.requestId());
    }
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    throw new IllegalStateException("a replica closed the training client's link");
  }
}
