package io.gridcast.hostile;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaCore;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.execution.session.Sessions.SequenceStatus;
import io.gridcast.replica.execution.verified.Rounds;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** What the behaviours of one replica know, and their means of sending. */
final class Attacker {
  static final int ALL_SLOTS = (1 << Thresholds.SLOT_COUNT) - 1;

  /** Leaves room for the product's calls, since an overflow of that queue ends the process. */
  private static final int MAX_QUEUED_CALLS = 1024;

  private static final int MAX_QUEUED_BYTES = 4 * Limits.MAX_BATCH_BYTES;

  final ReplicaSettings settings;
  final ReplicaPorts ports;
  final ActionCounters counters;
  final DelayQueue delayQueue = new DelayQueue();
  final HostileProposer proposer = new HostileProposer(this);
  final Probes probes;
  View view = View.INITIAL;

  /** The last committed checkpoint, which votes name. */
  long checkpointIndex;

  Coalition coalition;
  SplittableRandom random = new SplittableRandom(0);
  List<Behaviour> behaviours = List.of();

  /** The first entry of the current second of agreed time, on which accomplices agree. */
  @Nullable LogEntry anchorEntry;

  /** The product's own, from which an attacker learns each group's open round. */
  final Map<Integer, Rounds> roundsByGroup = new LinkedHashMap<>();

  /** The administrators' requests that this replica and its accomplices have received. */
  final Collection<SignedRequest> recordedOrders;

  @Nullable ReplicaCore product;

  private @Nullable Interceptor interceptor;

  Attacker(
      ReplicaSettings settings,
      ReplicaPorts ports,
      ActionCounters counters,
      Collection<SignedRequest> recordedOrders) {
    this.recordedOrders = recordedOrders;
    this.settings = settings;
    this.ports = ports;
    this.counters = counters;
    this.probes = new Probes(ports.network());
    this.coalition = new Coalition(1 << settings.slot(), 0);
  }

  void setInterceptor(Interceptor newInterceptor) {
    interceptor = newInterceptor;
  }

  int getSlot() {
    return settings.slot();
  }

  long getNowNanos() {
    return ports.clock().getAsLong();
  }

  /** Returns null unless this replica is a member that holds the group of {@code request}. */
  @Nullable SequenceStatus findSequenceStatus(Request request) {
    int group = request.credential().group();
    return product != null && view.isMember(getSlot()) && product.hasGroup(group)
        ? product.getExecutor(group).getSessions().getSequenceStatus(request)
        : null;
  }

  boolean isCorrectMember(int slot) {
    return view.isMember(slot) && !coalition.contains(slot);
  }

  boolean isJoiner(int slot) {
    return view.slots().get(slot).state() == Member.State.JOINING || view.hasSuccessor(slot);
  }

  /** Returns the links of clients and peers. One that only claims a slot gets nothing. */
  List<Connection> listConnections() {
    return getInterceptor().listConnections().stream()
        .filter(
            connection ->
                connection.slot < 0 || view.hasKey(connection.slot, connection.getRemoteKey()))
        .toList();
  }

  List<Connection> listPeers(int slotMask) {
    return listConnections().stream().filter(connection -> connection.isPeerIn(slotMask)).toList();
  }

  Digest createRandomDigest() {
    return new Digest(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }

  /** Counts an action of {@code kind}, and returns false: the verdict that suppresses. */
  boolean suppress(AttackKind kind) {
    counters.countAction(kind);
    return false;
  }

  /** Sends a frame of an attack's own, unless the other end has stopped reading. */
  void injectFrame(AttackKind kind, Connection connection, byte[] frame) {
    if (connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
      counters.countAction(kind);
      connection.isTampered = true;
      sendFrame(connection, frame);
    }
  }

  /** Sends a call of an attack's own. Returns false if the wormhole has stopped reading. */
  boolean injectCall(AttackKind kind, WormholeCall call) {
    if (ports.wormhole().getQueuedCallCount() >= MAX_QUEUED_CALLS) {
      return false;
    }
    counters.countAction(kind);
    sendCall(call);
    return true;
  }

  WormholeCall.Vote createVote(Digest digest) {
    return new WormholeCall.Vote(view.number(), checkpointIndex, digest);
  }

  /** Opens a new link to {@code slot}, and sends {@code frames} on it. */
  void sendProbe(AttackKind kind, int slot, List<byte[]> frames) {
    int addressIndex = Member.getAddressIndex(slot, view.slots().get(slot).endpoint());
    if (!getInterceptor().isPartitioned()
        && probes.openProbe(addressIndex, frames, getNowNanos())) {
      counters.countAction(kind);
    }
  }

  void sendFrame(Connection connection, byte[] frame) {
    long delayNanos = 0;
    for (Behaviour behaviour : behaviours) {
      delayNanos += behaviour.chooseFrameDelayNanos(connection, frame);
    }
    long nowNanos = getNowNanos();
    // A client expects the events of a stream in order, whereas proposals need no order.
    long dueNanos =
        Math.max(
            nowNanos + delayNanos,
            connection.credential != null ? connection.lastDueNanos : nowNanos);
    if (dueNanos <= nowNanos) {
      getInterceptor().transmitFrame(connection, frame);
    } else {
      connection.isTampered = true;
      connection.lastDueNanos = dueNanos;
      delayQueue.addAction(
          dueNanos, frame.length, () -> getInterceptor().transmitFrame(connection, frame));
    }
  }

  void sendCall(WormholeCall call) {
    long delayNanos = 0;
    for (Behaviour behaviour : behaviours) {
      delayNanos += behaviour.chooseCallDelayNanos(call);
    }
    if (delayNanos == 0) {
      ports.wormhole().send(call);
    } else {
      delayQueue.addAction(getNowNanos() + delayNanos, 0, () -> ports.wormhole().send(call));
    }
  }

  private Interceptor getInterceptor() {
    return Objects.requireNonNull(interceptor);
  }
}
