package io.gridcast.replica.process.training;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;

/** Sends a {@link TrainingRun}'s requests. It waits for replies, and does not check them. */
final class TrainingClient implements LinkListener {
  private final EventLoop loop;
  private final Identity identity = Identity.generate();
  private final Credential credential;
  private final TlsNetwork network;
  private final List<Link> links = new ArrayList<>();
  private final Semaphore answeredRequests = new Semaphore(0);
  private final Set<Long> answeredIds = new HashSet<>();
  private long sequence;

  TrainingClient(EventLoop loop, ClientId client, Signer authority, GroupDescriptor descriptor) {
    this.loop = loop;
    credential = Credential.issue(authority, descriptor.group(), client, 0, identity.getKey());
    network = new TlsNetwork(loop.createHandle(), new TlsContext(identity), descriptor.addresses());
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

  /**
   * Sends one request with a message of each kind, and waits for its first reply. Without {@code
   * updates}, it does not call the application. One in {@code proposalPeriod} requests is proposed.
   */
  void submitRequest(List<byte[]> updates, int proposalPeriod) throws InterruptedException {
    List<Operation> operations = new ArrayList<>();
    for (byte[] update : updates) {
      operations.add(new Operation(Operation.Kind.UPDATE, update));
    }

    operations.add(
        new Operation(Operation.Kind.MULTICAST, new byte[sequence % 2 == 0 ? 200 : 8192]));
    if (!updates.isEmpty()) {
      operations.add(new Operation(Operation.Kind.QUERY, new byte[16]));
    }
    operations.add(
        new Operation(
            Operation.Kind.LOCATE_STREAM, new Encoder(1).putEnum(StreamId.OUTBOX).toBytes()));
    operations.add(new Operation(Operation.Kind.ACKNOWLEDGE, new Encoder(8).putLong(1).toBytes()));
    // A request that reaches too few members for direct votes is proposed.
    sendRequest(operations, (sequence + 1) % proposalPeriod == 0 ? 2 : Thresholds.SLOT_COUNT);
    awaitReply();
  }

  /** Sends a request with one update. {@link #awaitReply} must follow. */
  void sendUpdate(byte[] update) {
    sendRequest(List.of(new Operation(Operation.Kind.UPDATE, update)), Thresholds.SLOT_COUNT);
  }

  void awaitReply() throws InterruptedException {
    answeredRequests.acquire();
  }

  private void sendRequest(List<Operation> operations, int recipientCount) {
    Request request = new Request(credential, 1, ++sequence, Long.MAX_VALUE, 0, false, operations);

    byte[] frame =
        ClientFrame.CompactSubmit.compress(
                SignedRequest.sign(request, HistoryId.UPGRADED, identity), false)
            .encode();
    loop.execute(() -> links.stream().limit(recipientCount).forEach(link -> link.send(frame)));
  }

  @Override
  public void onOpen(Link link, long nowNanos) {}

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    if (Decoder.decode(frame, ReplicaFrame::readFrom) instanceof ReplicaFrame.Reply reply
        && answeredIds.add(reply.requestId())) {
      answeredRequests.release();
    }
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    throw new IllegalStateException("a replica closed the training client's link");
  }
}
