package io.gridcast.client;

import io.gridcast.api.ClientId;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.OutboxSequences;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.link.Link;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A model of a group's wormholes and replicated state. An applied operation echoes its payload. */
public final class ScriptedGroup {
  public static final long MILLI = 1_000_000;
  public static final long SECOND = 1000 * MILLI;
  static final long HEDGE_NANOS = 3 * MILLI;
  public static final int FIRST_SHARD_ID = 3;
  static final byte[] REJECTED_PAYLOAD = {-1, -1};

  final Scheduler scheduler;
  public final Identity wormhole = Identity.generate();
  public final Identity clientIdentity = Identity.generate();
  final Credential credential =
      Credential.issue(wormhole, 0, ClientId.ofConsole(0), 1, clientIdentity.getKey());
  final ScriptedReplica[] replicas = new ScriptedReplica[Thresholds.SLOT_COUNT];

  /** For a test with several clients at a time. */
  final Map<Link, ScriptedReplica> linkListeners = new HashMap<>();

  final List<Operation> appliedOperations = new ArrayList<>();
  final Map<Digest, ReplicaFrame.Reply> replies = new HashMap<>();
  final Map<Long, Long> nextSequences = new HashMap<>();

  /** The content of every stream. */
  public final List<Event> events = new ArrayList<>();

  final List<Fork> forks = new ArrayList<>();

  Identity viewSigner = wormhole;
  GroupOrigin origin = GroupOrigin.INITIAL;
  int shardId = FIRST_SHARD_ID;
  public Placement placement;
  public HistoryId historyId = new HistoryId(1);
  View view = View.INITIAL;
  long epochMicros;

  /** The endpoint on which the replicas listen. */
  int endpoint;

  LongSupplier commitNanos = () -> 2 * MILLI;

  /** Computes the outcome of each operation that is added to {@link #appliedOperations}. */
  Function<Operation, Outcome> application = operation -> new Outcome(true, operation.payload());

  /** The reason with which the next operation of a kind is rejected, once. */
  public final Map<Operation.Kind, String> nextRejectionReasons = new HashMap<>();

  boolean isCommitting = true;
  boolean isCommittingUpdates = true;
  boolean isSigning = true;
  boolean isRevoked;

  /** False for the forks of a release before 0.5.0. */
  boolean hasRandomBranchIds = true;

  private final Random branchIds = new Random(1);
  long firstSequence = 1;
  long cellOffsetMicros;
  long logIndex;
  private long committedNanos;
  private long committedMicros;
  private long floor;
  private long evictedIndex;
  private long lastUsedIndex;

  ScriptedGroup(Scheduler scheduler) {
    this.scheduler = scheduler;
    cellOffsetMicros = 1_800_000_000_000_000L - scheduler.nowNanos / 1000;
    for (int slot = 0; slot < replicas.length; slot++) {
      replicas[slot] = new ScriptedReplica(this, slot);
      view =
          view.replaceSlot(
              slot, new Member(Member.State.MEMBER, 1, replicas[slot].identity.getKey()));
    }
  }

  /** Issues the next placement, in which the group's shard listens at {@code portOffsets}. */
  void issuePlacement(List<InetSocketAddress> hosts, Integer... portOffsets) {
    placement =
        Placement.issue(
            wormhole,
            placement == null ? 1 : placement.version() + 1,
            hosts,
            List.of(new Placement.Shard(shardId, List.of(0), List.of(portOffsets))));
  }

  GroupAccess createAccess(List<InetSocketAddress> addresses) {
    issuePlacement(addresses, 0);
    return new GroupAccess(
        credential,
        new GroupDescriptor(
            0,
            addresses,
            Collections.nCopies(replicas.length, wormhole.getKey()),
            wormhole.getKey()));
  }

  /** A stall counts from the last frame of any replica that showed none. */
  ReplicaFrame.Progress createProgress() {
    if (isCommitting || committedNanos == 0) {
      committedNanos = scheduler.nowNanos - (isCommitting ? 0 : SECOND);
      committedMicros = isCommitting ? getCellMicros() : 0;
    }
    long stallMillis = (scheduler.nowNanos - committedNanos) / MILLI;
    return new ReplicaFrame.Progress(
        (int) Math.min(stallMillis, ReplicaFrame.Progress.MAX_STALL_MILLIS), committedMicros);
  }

  long getCellMicros() {
    return cellOffsetMicros + scheduler.nowNanos / 1000;
  }

  ViewCertificate certifyView(Digest nonceRoot) {
    return new ViewCertificate(
            historyId,
            shardId,
            view,
            logIndex - origin.indexOffset(),
            getCellMicros(),
            epochMicros,
            List.copyOf(forks),
            nonceRoot,
            0,
            new byte[0])
        .signWith(viewSigner);
  }

  /** Commits a view with a new incarnation in {@code slot}, without telling the client. */
  ScriptedReplica replaceIncarnation(int slot) {
    replicas[slot] = new ScriptedReplica(this, slot);
    long incarnation = view.slots().get(slot).incarnation() + 1;
    view =
        view.replaceSlot(
            slot,
            new Member(
                Member.State.MEMBER, incarnation, replicas[slot].identity.getKey(), endpoint));
    return replicas[slot];
  }

  /** Begins a history with an empty state and new incarnations, without telling the client. */
  void formatCell() {
    historyId = new HistoryId(historyId.value() + 1);
    view = View.INITIAL;
    replaceIncarnations(replicas.length);
    appliedOperations.clear();
    replies.clear();
    nextSequences.clear();
    events.clear();
    logIndex = 0;
  }

  /**
   * Restarts every replica on a branch that lacks the entries and sessions above {@code lastIndex}.
   */
  void forkLog(long lastIndex) {
    Arrays.stream(replicas).forEach(ScriptedReplica::disconnect);
    forks.add(createFork(lastIndex - origin.indexOffset()));
    if (forks.size() > Fork.MAX_COUNT) {
      forks.remove(0);
    }
    if (lastIndex < logIndex) {
      replies.clear();
      nextSequences.clear();
    }
    events.removeIf(event -> event.logIndex() > lastIndex);
    replaceIncarnations(replicas.length);
    logIndex += 100; // The restarts' views overtake what any client has seen.
  }

  Fork createFork(long lastIndex) {
    return hasRandomBranchIds
        ? Fork.createRandom(lastIndex, branchIds.nextLong())
        : new Fork(lastIndex, getCellMicros());
  }

  /** Continues the group after {@code lastIndex} in a shard whose log has {@code shardIndex}. */
  void enterShard(int newShardId, long lastIndex, long shardIndex) {
    Arrays.stream(replicas).forEach(ScriptedReplica::disconnect);
    long viewNumber = view.number() + origin.viewOffset() + 1;
    List<Fork> oldForks = List.copyOf(forks);
    if (newShardId != shardId) {
      shardId = newShardId;
      issuePlacement(placement.hosts(), 0);
      forks.clear();
      forks.add(createFork(0)); // It precedes the group's arrival.
      view = View.INITIAL;
      replaceIncarnations(replicas.length);
    }
    origin =
        origin
            .withSnapshotForks(origin.listForks(oldForks))
            .enterShard(
                createFork(lastIndex),
                getCellMicros(),
                shardIndex,
                viewNumber - view.number(),
                origin.epochMicros());
    events.removeIf(event -> event.logIndex() > lastIndex);
    logIndex = lastIndex;
  }

  void replaceIncarnations(int count) {
    for (int index = 0; index < count; index++) {
      replaceIncarnation(index % replicas.length);
    }
  }

  void announceView() {
    ReplicaFrame update = new ReplicaFrame.ViewUpdate(certifyView(Digest.ZERO));
    Arrays.stream(replicas).forEach(replica -> replica.send(update));
  }

  void evictSessions() {
    floor = Math.max(floor, Collections.max(nextSequences.keySet()));
    evictedIndex = lastUsedIndex;
    nextSequences.clear();
    replies.clear();
  }

  public Event createEvent(long sequence, Event.Kind kind, long expiryMicros, byte[] payload) {
    return new Event(
        sequence,
        logIndex,
        getCellMicros(),
        expiryMicros,
        kind,
        Transaction.DEFAULT_TOPIC,
        null,
        payload);
  }

  void emitEvent(Event.Kind kind, long expiryMicros, byte[] payload) {
    events.add(createEvent(events.size() + 1, kind, expiryMicros, payload));
    streamListeners().forEach(ScriptedReplica::sendEvents);
  }

  public void emitEvents(int count) {
    for (int index = 0; index < count; index++) {
      emitEvent(Event.Kind.APPLICATION, Transaction.NO_EXPIRY, new byte[] {1});
    }
  }

  /** Commits {@code signed}. A request that is not its session's next is skipped. */
  void commitRequest(SignedRequest signed) {
    Request request = signed.request();
    boolean hasUpdate =
        request.operations().stream().anyMatch(each -> each.kind() == Operation.Kind.UPDATE);
    if (!isCommitting
        || (hasUpdate && !isCommittingUpdates)
        || replies.containsKey(signed.digest())) {
      return;
    }
    ReplicaFrame.Status status;
    List<Outcome> outcomes = new ArrayList<>();
    boolean isEvicted = !nextSequences.containsKey(request.session()) && request.session() <= floor;
    if (isRevoked || isEvicted) {
      status = isRevoked ? ReplicaFrame.Status.REVOKED : ReplicaFrame.Status.SESSION_EVICTED;
      outcomes.add(
          new Outcome(false, new Encoder(16).putLong(floor).putLong(evictedIndex).toBytes()));
    } else if (nextSequences.getOrDefault(request.session(), 1L) == request.sequence()) {
      nextSequences.put(request.session(), request.sequence() + 1);
      lastUsedIndex = logIndex + 1;
      status =
          getCellMicros() > request.expiryMicros()
              ? ReplicaFrame.Status.EXPIRED
              : ReplicaFrame.Status.APPLIED;
      if (status == ReplicaFrame.Status.APPLIED) {
        request.operations().forEach(operation -> outcomes.add(applyOperation(operation)));
      }
    } else {
      return;
    }
    ReplicaFrame.Reply reply =
        new ReplicaFrame.Reply(signed.getId(), ++logIndex, getCellMicros(), status, outcomes);
    if (!isRevoked && !isEvicted) {
      replies.put(signed.digest(), reply);
    }
    streamListeners().forEach(replica -> replica.send(reply));
  }

  private Stream<ScriptedReplica> streamListeners() {
    return Stream.concat(Arrays.stream(replicas), linkListeners.values().stream());
  }

  private Outcome applyOperation(Operation operation) {
    String rejectionReason = nextRejectionReasons.remove(operation.kind());
    if (rejectionReason != null) {
      return new Outcome(false, rejectionReason.getBytes(StandardCharsets.UTF_8));
    }
    if (Arrays.equals(operation.payload(), REJECTED_PAYLOAD)) {
      return new Outcome(false, "point is unknown".getBytes(StandardCharsets.UTF_8));
    }
    if (operation.kind() == Operation.Kind.LOCATE_STREAM) {
      return new Outcome(
          true, new Encoder(16).putLong(firstSequence).putLong(events.size() + 1).toBytes());
    }
    if (operation.kind() == Operation.Kind.READ_CHECKSUMS) {
      Encoder checksums = new Encoder(0);
      events.stream()
          .filter(Decoder.decode(operation.payload(), Acknowledgement::readFrom)::coversEvent)
          .forEach(event -> checksums.putInt(Acknowledgement.computeChecksum(event)));
      return new Outcome(true, checksums.toBytes());
    }
    if (operation.kind() == Operation.Kind.READ_SEQUENCES) {
      List<Long> sequences =
          events.stream()
              .filter(Decoder.decode(operation.payload(), Acknowledgement::readFrom)::coversEvent)
              .map(Event::sequence)
              .toList();
      return new Outcome(true, new OutboxSequences(sequences).encode());
    }
    appliedOperations.add(operation);
    return application.apply(operation);
  }
}
