package io.gridcast.simulator.cluster;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.Network;
import io.gridcast.simulator.runtime.FrameSink;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.api.Signer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** An authorized client that sends whatever frames it is told to, to any slots. */
public final class RawClient {
  private final Environment environment;
  private final SimulatedGroup group;
  private final Signer signer;
  private final Credential credential;
  private final SimulatedProcess process;
  private final Network network;
  private final Map<Integer, Link> links = new TreeMap<>();
  private final List<ReplicaFrame.Reply> replies = new ArrayList<>();
  private final List<StreamId> deniedStreams = new ArrayList<>();

  public RawClient(
      Environment environment, SimulatedGroup group, Credential credential, Signer signer) {
    this.environment = environment;
    this.group = group;
    this.credential = credential;
    this.signer = signer;
    process =
        new SimulatedProcess(
            environment.getScheduler(),
            environment.getMachine(Environment.ATTACKER_MACHINE),
            group + ".raw." + credential.client());
    network =
        environment
            .getLinks()
            .createNetwork(
                process,
                signer.getKey(),
                slot -> group.getShard().getAddress(group.getShard().getAddressIndex(slot)));
  }

  public static RawClient createWithNewKey(
      Environment environment, SimulatedGroup group, ClientId id) {
    Signer signer = environment.getKeys().createSigner();
    return new RawClient(environment, group, group.issueCredential(id, signer.getKey()), signer);
  }

  /** Returns a client with the same key and links of its own. */
  public RawClient createSibling() {
    return new RawClient(environment, group, credential, signer);
  }

  public ClientId getId() {
    return credential.client();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Returns every reply from any slot, in the order of arrival. */
  public List<ReplicaFrame.Reply> getReplies() {
    return Collections.unmodifiableList(replies);
  }

  /** Returns the stream of every denial from any slot. */
  public List<StreamId> getDeniedStreams() {
    return Collections.unmodifiableList(deniedStreams);
  }

  /** Signs a request that never expires. */
  public SignedRequest signRequest(long session, long sequence, Operation... operations) {
    return signOperations(session, sequence, false, List.of(operations));
  }

  public SignedRequest signUrgentRequest(long session, long sequence, Operation operation) {
    return signOperations(session, sequence, true, List.of(operation));
  }

  private SignedRequest signOperations(
      long session, long sequence, boolean isUrgent, List<Operation> operations) {
    return SignedRequest.sign(
        new Request(credential, session, sequence, Long.MAX_VALUE, 0, isUrgent, operations),
        group.getShard().getHistoryId(),
        signer);
  }

  public void sendRequest(List<Integer> slots, SignedRequest request) {
    slots.forEach(slot -> sendFrame(slot, new ClientFrame.Submit(request).encode()));
  }

  /** Sends a frame, on a new link if the last one has closed. */
  public void sendFrame(int slot, byte[] frame) {
    links.computeIfAbsent(slot, this::connectSlot).send(frame);
  }

  /** Leaves everything that the replicas send from now on unread. */
  public void stopReading() {
    links.values().forEach(link -> link.setReading(false));
  }

  private Link connectSlot(int slot) {
    Link link =
        network.connect(
            slot,
            new FrameSink() {
              @Override
              public void onFrame(Link source, byte[] frame, long nowNanos) {
                try {
                  ReplicaFrame decoded = Decoder.decode(frame, ReplicaFrame::readFrom);
                  if (decoded instanceof ReplicaFrame.Reply reply) {
                    replies.add(reply);
                  } else if (decoded instanceof ReplicaFrame.SubscriptionDenied denial) {
                    deniedStreams.add(denial.stream());
                  }
                } catch (MalformedDataException e) {
                  environment
                      .getTrace()
                      .recordMessage(process, "a hostile replica sent " + e.getMessage());
                }
              }

              @Override
              public void onClose(Link closed, long nowNanos) {
                links.remove(slot, closed);
              }
            });
    link.useSparseHeartbeats();
    link.send(new ClientFrame.Hello(credential).encode());
    return link;
  }
}
