package io.gridcast.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.replica.HostPort;
import io.gridcast.replica.ReplicaCore;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.transfer.LsmService;
import io.gridcast.storage.transfer.PieceRequest;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Drives one {@link ReplicaCore}, with the real store and grid application, from a hostile member
 * and a hostile client. The scripted wormhole commits what the replica votes for, so their bytes
 * reach execution. The replica must never throw, vote in another view, send a malformed frame or
 * accuse another slot.
 */
final class ReplicaScript implements Network {
  private static final int OWN_SLOT = 0;
  private static final int HOSTILE_SLOT = 1;
  private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

  private enum Action {
    PEER_FRAME,
    CLIENT_FRAME,
    HELLO_FRAME,
    TRANSFER_FRAME,
    SUBMIT_BODY,
    SUBMIT_OPERATION,
    PROPOSE_OPERATION,
    COMMIT_VOTES,
    ADVANCE_TIME,
    CHANGE_VIEW,
    RECONNECT_CLIENT
  }

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Set<Digest> votes = new LinkedHashSet<>();
  private final LsmService stateService;
  private final ReplicaCore core;
  private View view = View.INITIAL;
  private long nowNanos;
  private long logIndex;
  private long sequence;
  private Credential credential;
  private ScriptedLink peerLink;
  private ScriptedLink clientLink;

  private ReplicaScript() {
    Network transferNetwork =
        new Network() {
          @Override
          public Link connect(int slot, LinkListener listener) {
            return new ScriptedLink(getKey(slot), listener, frame -> {});
          }

          @Override
          public void flush() {}
        };
    stateService =
        LsmService.createService(
            OWN_SLOT,
            List.of(1),
            StoreOptions.TINY,
            LsmOptions.TINY,
            new StatePorts(
                new MemoryDisk(), null, transferNetwork, tasks::add, () -> {}, () -> {}, 1));
    // A signature is valid if it starts with 0, so that a fuzzer can produce both kinds.
    core =
        new ReplicaCore(
            new ReplicaSettings(
                Samples.createSample(Placement.class),
                1,
                OWN_SLOT,
                Samples.KEY,
                ReplicaSettings.DEFAULT_HEDGE_DELAY_NANOS,
                1_000_000,
                40,
                ReplicaSettings.DEFAULT_MAX_UNAPPLIED_ENTRIES,
                GroupLimits.DEFAULT),
            new ReplicaPorts(
                getKey(OWN_SLOT),
                this,
                this::checkCall,
                new SegmentedBatchLog(new MemoryDisk(), null, 8192),
                stateService.getStore(),
                (key, message, signature) -> signature[0] == 0,
                Runnable::run,
                () -> nowNanos,
                () -> 0,
                new Random(1)::nextLong,
                HostPort.NONE),
            (group, version) -> new GridStateMachine());
  }

  static FuzzTarget createTarget() {
    List<byte[]> seeds = new ArrayList<>(List.of(createSeed(List.of())));
    Samples.encodeSamples(PeerFrame.class)
        .forEach(frame -> seeds.add(createSeed(List.of(createStep(Action.PEER_FRAME, frame)))));
    Samples.encodeSamples(ClientFrame.class).stream()
        .filter(frame -> frame.length < 256)
        .forEach(
            frame ->
                seeds.add(
                    createSeed(
                        List.of(
                            createStep(Action.CLIENT_FRAME, frame),
                            createStep(Action.HELLO_FRAME, frame)))));
    byte[] request = Samples.createSample(Request.class).encode();
    int credentialBytes = Samples.createSample(Credential.class).encode().length;
    seeds.add(
        createSeed(
            List.of(
                createStep(
                    Action.SUBMIT_BODY,
                    Arrays.copyOfRange(request, credentialBytes, request.length)),
                createStep(
                    Action.TRANSFER_FRAME, Samples.createSample(PieceRequest.class).encode()),
                createStep(Action.CHANGE_VIEW),
                createStep(Action.RECONNECT_CLIENT, (byte) 1))));
    return FuzzTarget.create("replica-core", seeds, ReplicaScript::runScript).withAllocationMib(64);
  }

  /**
   * Returns {@code steps} between an update that the client submits and one that the peer proposes.
   */
  static byte[] createSeed(List<Step> steps) {
    byte[] update =
        new Encoder(32)
            .putEnum(Operation.Kind.UPDATE)
            .put(new PointUpdate(PointId.ofNumber(7), 1).withAlarm(true))
            .toBytes();
    List<Step> script =
        new ArrayList<>(
            List.of(
                createStep(Action.SUBMIT_OPERATION, update),
                createStep(Action.ADVANCE_TIME, (byte) 9),
                createStep(Action.COMMIT_VOTES)));
    script.addAll(steps);
    script.addAll(
        List.of(
            createStep(Action.PROPOSE_OPERATION, update),
            createStep(Action.ADVANCE_TIME, (byte) 40),
            createStep(Action.COMMIT_VOTES)));
    return Step.encodeScript(script);
  }

  /** Returns the number of messages that the replica applied. */
  static long runScript(byte[] input) {
    ReplicaScript script = new ReplicaScript();
    script.joinGroup();
    for (Step step : Step.parseScript(input)) {
      script.runStep(step);
      script.pollReplica();
    }
    return script.core.getCounter(ReplicaCounter.APPLIED_MESSAGES);
  }

  @Override
  public Link connect(int slot, LinkListener listener) {
    ScriptedLink link =
        new ScriptedLink(
            getKey(slot), listener, frame -> Decoder.decode(frame, PeerFrame::readFrom));
    tasks.add(
        () -> {
          if (!link.closed) {
            listener.onOpen(link, nowNanos);
          }
        });
    if (slot == HOSTILE_SLOT) {
      peerLink = link;
    }
    return link;
  }

  @Override
  public void flush() {}

  private static Step createStep(Action action, byte... data) {
    return new Step(action.ordinal(), data);
  }

  private static VerificationKey getKey(int slot) {
    return new VerificationKey(new Digest(slot + 1L, 0, 0, 0));
  }

  private void joinGroup() {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      view =
          view.replaceSlot(
              slot,
              new Member(
                  slot == OWN_SLOT ? Member.State.JOINING : Member.State.MEMBER, 1, getKey(slot)));
    }
    pollReplica();
    core.onNotice(
        new WormholeNotice.Welcome(HistoryId.UPGRADED, view, 1, Checkpoint.INITIAL, Digest.ZERO),
        nowNanos);
    core.onNotice(new LogEntry.ViewCommitted(++logIndex, getMicros(), 0, view, 0), nowNanos);
    pollReplica();
    commitView();
    pollReplica();
    if (peerLink == null) {
      peerLink =
          acceptLink(
              getKey(HOSTILE_SLOT), core, frame -> Decoder.decode(frame, PeerFrame::readFrom));
      peerLink.deliverFrame(new PeerFrame.Hello(HOSTILE_SLOT).encode(), nowNanos);
    }
    connectClient(Role.SUBSTATION);
  }

  private void runStep(Step step) {
    byte[] data = step.data();
    switch (Action.values()[step.operation() % Action.values().length]) {
      case PEER_FRAME -> peerLink.deliverFrame(data, nowNanos);
      case CLIENT_FRAME -> clientLink.deliverFrame(data, nowNanos);
      case HELLO_FRAME -> acceptLink(Samples.KEY, core, frame -> {}).deliverFrame(data, nowNanos);
      case TRANSFER_FRAME ->
          acceptLink(getKey(HOSTILE_SLOT), stateService, frame -> {}).deliverFrame(data, nowNanos);
      case SUBMIT_BODY ->
          submitRequest(new Encoder(256).put(credential).putFixedBytes(data).toBytes());
      case SUBMIT_OPERATION -> submitRequest(encodeRequest(step));
      case PROPOSE_OPERATION ->
          peerLink.deliverFrame(
              new PeerFrame.Proposal(
                      new Batch(
                              HOSTILE_SLOT,
                              logIndex,
                              List.of(Samples.wrapRequest(encodeRequest(step))))
                          .encode())
                  .encode(),
              nowNanos);
      case COMMIT_VOTES -> commitVotes();
      case ADVANCE_TIME -> nowNanos += 1_000_000L * step.getArgument() * step.getArgument();
      case CHANGE_VIEW -> commitView();
      case RECONNECT_CLIENT -> {
        clientLink.disconnectRemote(nowNanos);
        connectClient(Role.values()[step.getArgument() % Role.values().length]);
      }
    }
  }

  private void connectClient(Role role) {
    credential =
        new Credential(1, new ClientId(role, 1), 1, Samples.KEY, new byte[Signer.SIGNATURE_BYTES]);
    clientLink =
        acceptLink(Samples.KEY, core, frame -> Decoder.decode(frame, ReplicaFrame::readFrom));
    clientLink.deliverFrame(new ClientFrame.Hello(credential).encode(), nowNanos);
  }

  private ScriptedLink acceptLink(
      VerificationKey key, LinkListener listener, Consumer<byte[]> frameCheck) {
    ScriptedLink link = new ScriptedLink(key, listener, frameCheck);
    listener.onOpen(link, nowNanos);
    return link;
  }

  /** The step's first byte selects the operation's kind, and the rest is its payload. */
  private byte[] encodeRequest(Step step) {
    Operation.Kind kind =
        Operation.Kind.values()[step.getArgument() % Operation.Kind.values().length];
    byte[] payload =
        Arrays.copyOfRange(step.data(), Math.min(1, step.data().length), step.data().length);
    return new Request(
            credential,
            EPOCH_MICROS,
            ++sequence,
            getMicros() + 10_000_000,
            0,
            false,
            List.of(new Operation(kind, payload)))
        .encode();
  }

  private void submitRequest(byte[] body) {
    clientLink.deliverFrame(new ClientFrame.Submit(Samples.wrapRequest(body)).encode(), nowNanos);
  }

  private void commitVotes() {
    for (Digest digest : votes) {
      core.onNotice(new LogEntry.BatchCommitted(++logIndex, getMicros(), digest), nowNanos);
    }
    votes.clear();
  }

  private void commitView() {
    view = view.replaceSlot(OWN_SLOT, new Member(Member.State.MEMBER, 1, getKey(OWN_SLOT)));
    votes.clear();
    core.onNotice(new LogEntry.ViewCommitted(++logIndex, getMicros(), 0, view, 0), nowNanos);
  }

  private void sendCertificate(Digest nonceRoot) {
    byte[] signature = new byte[Signer.SIGNATURE_BYTES];
    core.onNotice(
        new WormholeNotice.Certificate(
            new ViewCertificate(
                HistoryId.UPGRADED,
                1,
                view,
                logIndex,
                getMicros(),
                0,
                List.of(),
                nonceRoot,
                OWN_SLOT,
                signature)),
        nowNanos);
  }

  private void pollReplica() {
    do {
      for (Runnable task; (task = tasks.poll()) != null; ) {
        task.run();
      }
      stateService.poll(nowNanos);
      core.poll(nowNanos);
    } while (!tasks.isEmpty());
  }

  private long getMicros() {
    return EPOCH_MICROS + nowNanos / 1000;
  }

  private void checkCall(WormholeCall call) {
    if (call instanceof WormholeCall.Vote vote) {
      assertThat(vote.viewNumber()).isEqualTo(view.number());
      votes.add(vote.digest());
    } else if (call instanceof WormholeCall.CertificateRequest request) {
      tasks.add(() -> sendCertificate(request.nonceRoot()));
    } else if (call instanceof WormholeCall.Accusation accusation
        && accusation.slot() != HOSTILE_SLOT) {
      // The other members never answer in this script.
      assertThat(accusation.reason()).isIn(AccusationReason.SILENT, AccusationReason.SLOW);
    }
  }
}
