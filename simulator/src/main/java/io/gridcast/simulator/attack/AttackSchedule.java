package io.gridcast.simulator.attack;

import io.gridcast.base.Digest;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.AttackOrder;
import io.gridcast.hostile.HostileReplica;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * An attacker in one group. It takes whatever slot the fault bounds allow, runs random mixes of
 * colluding attacks, ruins the disks that it leaves, and keeps every key that it has had.
 */
public final class AttackSchedule {
  private static final double GROUP_RATE_PER_SECOND = 20;
  private static final List<AttackKind> KINDS = AttackKind.listProtocolKinds();

  private final Environment environment;
  private final SimulatedShard shard;
  private final SeededRandom random;
  private final Impostors impostors;
  private final Map<SimulatedReplica, HostileReplica> hostileReplicas = new LinkedHashMap<>();
  private final Scheduler.Timer moveTimer;
  private final long meanGapNanos;
  private List<Integer> targetSlots = List.of();
  private List<SimulatedClient> victims = List.of();
  private @Nullable RandomHostileClient hostileClient;
  private Fault interception = Fault.INSTANT;
  private long nextContactNanos;

  /** Makes the incarnations that start from now on vulnerable. It does not attack yet. */
  public AttackSchedule(Environment environment, SimulatedShard shard) {
    this.environment = environment;
    this.shard = shard;
    random = environment.getRandom().split();
    impostors = new Impostors(environment, shard);
    moveTimer = environment.getScheduler().createTimer(this::makeMove);
    meanGapNanos = random.nextLogUniform(100 * Nanos.MILLISECOND, Nanos.SECOND);
    shard.setWrapperFactory(this::createHostileWrapper);
  }

  /** Starts to attack {@code slots}, and to intercept the connections of {@code clients}. */
  public void startAttack(List<Integer> slots, List<SimulatedClient> clients) {
    targetSlots = slots;
    victims = clients;
    moveTimer.scheduleAt(environment.getNowNanos() + random.nextUniform(0, meanGapNanos));
    if (random.nextBoolean(0.25)) {
      environment.addCoverage("HOSTILE_CLIENT", 1);
      hostileClient =
          new RandomHostileClient(
              environment, shard.getFirstGroup(), (int) random.nextLogUniform(3, 30));
    }
  }

  /** Gives up control of the network. The hostile members go on. */
  public void stopIntercepting() {
    victims = List.of();
    endInterception();
  }

  /** Kills the hostile processes, and takes no more. */
  public void stopAttack() {
    moveTimer.cancel();
    stopIntercepting();
    findHostileReplicas().forEach(SimulatedReplica::kill);
    if (hostileClient != null) {
      hostileClient.stopAttack();
    }
  }

  /** Takes {@code replica}, and has every hostile member run {@code attacks}. */
  public void compromiseReplica(SimulatedReplica replica, List<Attack> attacks) {
    if (!replica.isHostile()) {
      shard.compromiseReplica(replica);
      impostors.stealKey(replica);
      environment.addCoverage("ATTACK_" + AttackKind.STOLEN_KEYS, 1);
      replica.getProcess().addExitAction(() -> handleExit(replica));
    }
    List<Integer> accompliceSlots =
        findHostileReplicas().stream().map(SimulatedReplica::getSlot).distinct().toList();
    long seed = random.nextLong();
    for (SimulatedReplica hostile : findHostileReplicas()) {
      environment.getTrace().recordEvent("ATTACK", hostile + " runs " + attacks);
      getHostileReplica(hostile)
          .setOrder(
              new AttackOrder(
                  hostile.getIncarnation(),
                  attacks,
                  false,
                  accompliceSlots,
                  GROUP_RATE_PER_SECOND,
                  seed));
      hostile.wakeThreads();
    }
  }

  /** Returns how often the attacks of {@code kind} by living replicas have acted. */
  public long countActions(AttackKind kind) {
    return findHostileReplicas().stream().mapToLong(replica -> countActions(replica, kind)).sum();
  }

  private ReplicaWrapper createHostileWrapper(SimulatedReplica replica) {
    HostileReplica hostileReplica = new HostileReplica();
    hostileReplicas.keySet().removeIf(other -> !other.getProcess().isAlive());
    hostileReplicas.put(replica, hostileReplica);
    return new HostileWrapper(hostileReplica);
  }

  private void makeMove() {
    List<SimulatedReplica> hostiles = findHostileReplicas();
    int choice = random.nextInt(8);
    if (choice < 3 || hostiles.isEmpty()) {
      // The first slot proposes first for the clients of index 0, so it is the most useful one.
      int slot = random.nextBoolean(0.2) ? targetSlots.get(0) : random.chooseElement(targetSlots);
      random.shuffleElements(shard.getReplicas(slot)).stream()
          .findFirst()
          .filter(replica -> replica.isStarted() && shard.getMembership().canCompromise(slot))
          .ifPresent(replica -> compromiseReplica(replica, drawAttacks()));
    } else if (choice < 6) {
      WormholeCall call = drawCall();
      hostiles.forEach(hostile -> hostile.injectCall(call));
    }
    if (random.nextBoolean(0.25)) {
      useStolenKeys();
    }
    moveTimer.scheduleAt(environment.getNowNanos() + random.nextUniform(0, 2 * meanGapNanos));
  }

  private void useStolenKeys() {
    if (interception != Fault.INSTANT) {
      endInterception();
    } else if (!victims.isEmpty() && random.nextBoolean(0.5)) {
      environment.addCoverage("INTERCEPT_CLIENT", 1);
      SimulatedClient victim = random.chooseElement(victims);
      environment.getTrace().recordEvent("ATTACK", "intercepts " + victim.getProcess());
      interception = impostors.interceptClient(victim);
    } else if (environment.getNowNanos() >= nextContactNanos) {
      nextContactNanos = environment.getNowNanos() + 3 * Nanos.SECOND;
      impostors.contactMembers();
    }
  }

  private void endInterception() {
    interception.end();
    interception = Fault.INSTANT;
  }

  private List<Attack> drawAttacks() {
    List<Attack> attacks = new ArrayList<>();
    for (AttackKind kind :
        random.shuffleElements(KINDS).subList(0, (int) random.nextLogUniform(1, 7))) {
      OptionalDouble delayMillis =
          random.nextBoolean(0.5)
              ? OptionalDouble.of((double) random.nextLogUniform(1, 400))
              : OptionalDouble.empty();
      attacks.add(new Attack(kind, delayMillis, (double) random.nextLogUniform(1, 20)));
    }
    return attacks;
  }

  /** Returns a well-formed call with arguments near the true ones, such as a premature report. */
  private WormholeCall drawCall() {
    View view = shard.getLog().getView();
    long index = Math.max(0, shard.getLog().getEntries().size() + random.nextUniform(-3, 1));
    int slot = random.nextInt(Thresholds.SLOT_COUNT);
    Digest digest = Digest.compute(random.nextBytes(Long.BYTES));
    return switch (random.nextInt(5)) {
      case 0 -> new WormholeCall.Synced(index);
      case 1 -> new WormholeCall.CheckpointVote(new Checkpoint(index, digest));
      case 2 ->
          new WormholeCall.Vote(
              Math.max(0, view.number() + random.nextUniform(-1, 1)),
              shard.getLog().getCheckpoint().index() + random.nextInt(2),
              digest);
      case 3 ->
          new WormholeCall.Accusation(
              slot, view.slots().get(slot).incarnation(), AccusationReason.BAD_DATA);
      default -> new WormholeCall.CertificateRequest(digest);
    };
  }

  private void handleExit(SimulatedReplica replica) {
    KINDS.forEach(kind -> environment.addCoverage("ATTACK_" + kind, countActions(replica, kind)));
    switch (random.nextInt(3)) {
      case 0 -> replica.getDirectory().eraseAll();
      case 1 -> replica.getDirectory().tamperWithFiles(random.nextInt(200), random);
      default -> replica.getDirectory().restoreBackup();
    }
  }

  private long countActions(SimulatedReplica replica, AttackKind kind) {
    return getHostileReplica(replica)
        .createReport(replica.getIncarnation())
        .actionCounts()
        .getOrDefault(kind, 0L);
  }

  private HostileReplica getHostileReplica(SimulatedReplica replica) {
    return Objects.requireNonNull(
        hostileReplicas.get(replica), "the replica started before the schedule");
  }

  private List<SimulatedReplica> findHostileReplicas() {
    return shard.getReplicas().stream().filter(SimulatedReplica::isHostile).toList();
  }
}
