package io.gridcast.simulator.check;

import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Follows one group's audit events. It checks exclusions and the rebuild schedule, and accounts for
 * the faults that still count against the group's bounds.
 */
public final class MembershipChecker {
  /** How long after a fault a member may still be accused of it. */
  private static final long CAUSE_NANOS = 15 * Nanos.SECOND;

  /** A lease on a client whose clock runs slow. */
  private static final long MAX_LEASE_NANOS = Budgets.LEASE_NANOS + 10 * Nanos.MILLISECOND;

  private static final int MAX_LOST_DISKS = 2;
  private static final int MAX_FAULTY_SLOTS = 3;

  private final Scheduler scheduler;
  private final RemovalChecker removalChecker;
  private final List<SlotRecord> slots = new ArrayList<>();
  private final Set<AuditEvent> seenEvents = new HashSet<>();
  private final Map<Incarnation, Set<Integer>> justifiedAccusers = new HashMap<>();
  private final Set<Incarnation> hostileIncarnations = new HashSet<>();
  private final Map<Incarnation, Removal> removals = new HashMap<>();

  private record Incarnation(int slot, long number) {}

  /** When, and with which view, an incarnation left. */
  public record Removal(long timeNanos, long viewNumber) {}

  /** When a directory was last empty, and whether its last incarnation is alive. */
  private record Directory(long createdNanos, BooleanSupplier isInUse) {}

  private static final class SlotRecord {
    private long startedIncarnation;
    private final Map<Integer, Directory> directoriesByEndpoint = new TreeMap<>();
    private long viewIncarnation;
    private long admittedIncarnation;
    private long hostileIncarnation = -1;
    private long lostDiskIncarnation = -1;
    private int activeFaultCount;
    private long causeUntilNanos;

    private int finishedRebuildCount;
  }

  public MembershipChecker(Scheduler scheduler, long rebuildIntervalMillis) {
    removalChecker = new RemovalChecker(rebuildIntervalMillis);
    this.scheduler = scheduler;
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      slots.add(new SlotRecord());
    }
  }

  public void recordStart(int slot, ReplicaLaunch launch, BooleanSupplier isAlive) {
    long incarnation = launch.incarnation();
    if (incarnation <= slots.get(slot).startedIncarnation) {
      throw Invariant.OLD_KEY_REJECTED.createViolation(
          "slot=%d started incarnation=%d twice", slot, incarnation);
    }
    slots.get(slot).startedIncarnation = incarnation;
    Map<Integer, Directory> directories = slots.get(slot).directoriesByEndpoint;
    Directory old = launch.wipesDirectory() ? null : directories.get(launch.endpoint());
    directories.put(
        launch.endpoint(),
        new Directory(old == null ? scheduler.getNowNanos() : old.createdNanos, isAlive));
  }

  /**
   * Notes the start ({@code delta} 1), end (-1) or instant (0) of a fault that may make {@code
   * slot} look bad to others, or others look bad to it.
   */
  public void recordDisturbance(int slot, int delta) {
    slots.get(slot).activeFaultCount += delta;
    slots.get(slot).causeUntilNanos = scheduler.getNowNanos() + CAUSE_NANOS;
  }

  public void recordAccusation(
      int accuserSlot, long accuserIncarnation, WormholeCall.Accusation accusation) {
    if (hostileIncarnations.contains(new Incarnation(accuserSlot, accuserIncarnation))
        || isDisturbed(accuserSlot)
        || isDisturbed(accusation.slot())) {
      justifiedAccusers
          .computeIfAbsent(
              new Incarnation(accusation.slot(), accusation.incarnation()),
              unused -> new HashSet<>())
          .add(accuserSlot);
    }
  }

  /** Checks an event, and returns false if another wormhole has already reported it. */
  public boolean checkAudit(AuditEvent event) {
    if (!seenEvents.add(event)) {
      return false;
    }
    if (event.slot() < 0) {
      return true;
    }
    SlotRecord record = slots.get(event.slot());
    removalChecker.checkEvent(event);
    switch (event.type()) {
      case VIEW -> recordView(event, record);
      case EXCLUDED -> checkExclusion(event);
      case SUCCESSOR -> {
        if (event.reason().startsWith(Member.State.DOWN.name())) {
          recordRemoval(event, event.incarnation());
        }
      }
      case REBUILD_FINISHED -> record.finishedRebuildCount++;
      default -> {}
    }
    return true;
  }

  /**
   * Checks that no incarnation of {@code slot} runs on a directory older than {@code boundNanos}.
   */
  public void checkExposure(int slot, long boundNanos) {
    for (Directory directory : slots.get(slot).directoriesByEndpoint.values()) {
      long ageNanos = scheduler.getNowNanos() - directory.createdNanos;
      if (ageNanos > boundNanos && directory.isInUse.getAsBoolean()) {
        throw Invariant.BOUNDED_EXPOSURE.createViolation(
            "slot=%d has age=%s, above bound=%s",
            slot, Nanos.formatSeconds(ageNanos), Nanos.formatSeconds(boundNanos));
      }
    }
  }

  public int getFinishedRebuildCount(int slot) {
    return slots.get(slot).finishedRebuildCount;
  }

  /** Returns the incarnation's removal, if every lease that names it has ended. */
  public Optional<Removal> findExpiredRemoval(int slot, long incarnation) {
    return Optional.ofNullable(removals.get(new Incarnation(slot, incarnation)))
        .filter(removal -> scheduler.getNowNanos() > removal.timeNanos + MAX_LEASE_NANOS);
  }

  /** Returns whether the attacker may take {@code slot} without exceeding the fault bounds. */
  public boolean canCompromise(int slot) {
    return countSlots(slot, this::countsAsHostile) <= Thresholds.MAX_HOSTILE && isWithinTotal(slot);
  }

  public boolean canLoseDisk(int slot) {
    return countSlots(slot, this::countsAsLost) <= MAX_LOST_DISKS && isWithinTotal(slot);
  }

  public void recordCompromise(int slot, long incarnation) {
    slots.get(slot).hostileIncarnation = Math.max(slots.get(slot).hostileIncarnation, incarnation);
    hostileIncarnations.add(new Incarnation(slot, incarnation));
  }

  public void recordDiskLoss(int slot) {
    slots.get(slot).lostDiskIncarnation = slots.get(slot).startedIncarnation;
  }

  /** A compromise counts until a successor is a member and the last lease has ended. */
  private boolean countsAsHostile(int slot) {
    SlotRecord record = slots.get(slot);
    return record.hostileIncarnation >= 0
        && (record.admittedIncarnation <= record.hostileIncarnation
            || findExpiredRemoval(slot, record.hostileIncarnation).isEmpty());
  }

  /** A lost disk counts until an incarnation that started after the loss is a member. */
  private boolean countsAsLost(int slot) {
    return slots.get(slot).admittedIncarnation <= slots.get(slot).lostDiskIncarnation;
  }

  private boolean isWithinTotal(int addedSlot) {
    return countSlots(addedSlot, slot -> countsAsHostile(slot) || countsAsLost(slot))
        <= MAX_FAULTY_SLOTS;
  }

  private static long countSlots(int addedSlot, IntPredicate isCounted) {
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .filter(slot -> slot == addedSlot || isCounted.test(slot))
        .count();
  }

  private boolean isDisturbed(int slot) {
    return wasDisturbedSince(slot, scheduler.getNowNanos());
  }

  /**
   * Returns whether a fault has affected {@code slot} after {@code timeNanos}, or shortly before.
   */
  public boolean wasDisturbedSince(int slot, long timeNanos) {
    return slots.get(slot).activeFaultCount > 0 || timeNanos < slots.get(slot).causeUntilNanos;
  }

  private void recordView(AuditEvent event, SlotRecord record) {
    boolean isDown = event.reason().startsWith(Member.State.DOWN.name());
    long firstPresent = isDown ? event.incarnation() + 1 : event.incarnation();
    for (; record.viewIncarnation < firstPresent; record.viewIncarnation++) {
      recordRemoval(event, record.viewIncarnation);
    }
    if (event.reason().equals(Member.State.MEMBER.name())) {
      record.admittedIncarnation = Math.max(record.admittedIncarnation, event.incarnation());
    }
  }

  private void recordRemoval(AuditEvent event, long incarnation) {
    removals.putIfAbsent(
        new Incarnation(event.slot(), incarnation),
        new Removal(scheduler.getNowNanos(), event.viewNumber()));
  }

  private void checkExclusion(AuditEvent event) {
    if (event.reason().equals("CRASH_LOOP")) {
      return; // A crash without a cause has already ended the run.
    }
    Incarnation suspect = new Incarnation(event.slot(), event.incarnation());
    if (hostileIncarnations.contains(suspect)
        || justifiedAccusers.getOrDefault(suspect, Set.of()).size() >= Thresholds.QUORUM) {
      return;
    }
    throw Invariant.JUSTIFIED_EXCLUSION.createViolation(
        "%s, but too few accusers had a cause", event.formatLine());
  }
}
