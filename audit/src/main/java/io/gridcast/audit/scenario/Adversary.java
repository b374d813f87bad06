package io.gridcast.audit.scenario;

import io.gridcast.host.LocalCell;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.AttackOrder;
import io.gridcast.hostile.OrderChannel;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.wormhole.api.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Owns the first proposers of each group, and takes each again as soon as it is rebuilt. It also
 * disconnects the replicas of isolated hosts.
 */
final class Adversary {
  /** A rebuild may move an early order away with the directory, so each new state repeats it. */
  private record WrittenOrder(AttackOrder order, Member.State state) {}

  private final LocalCell cell;
  private final double groupRatePerSecond;
  private final long seed;
  private final int hostileCount;
  private final Map<Path, WrittenOrder> writtenOrders = new HashMap<>();
  private final Map<AttackKind, Long> maxActionCounts = new EnumMap<>(AttackKind.class);
  private List<AttackKind> kinds = List.of();
  private Set<Integer> isolatedSlots = Set.of();

  Adversary(LocalCell cell, double groupRatePerSecond, long seed, int hostileCount) {
    this.hostileCount = hostileCount;
    this.cell = cell;
    this.groupRatePerSecond = groupRatePerSecond;
    this.seed = seed;
  }

  private List<Integer> listHostileSlots(int group) {
    return IntStream.range(0, hostileCount)
        .mapToObj(rank -> (group + rank) % cell.getHosts().size())
        .toList();
  }

  void setAttacks(AttackKind... newKinds) {
    kinds = List.of(newKinds);
    kinds.forEach(kind -> maxActionCounts.putIfAbsent(kind, 0L));
  }

  /** Cuts the given hosts off both networks, and reconnects the others. */
  void isolateHosts(Set<Integer> slots) throws IOException {
    isolatedSlots = slots;
    for (int slot = 0; slot < cell.getHosts().size(); slot++) {
      Path marker =
          cell.getHosts()
              .get(slot)
              .findWormholeBundle()
              .orElseThrow()
              .getLogDirectory()
              .resolve(IsolatedWormholeMain.MARKER_FILE);
      if (slots.contains(slot)) {
        Files.writeString(marker, "");
      } else {
        Files.deleteIfExists(marker);
      }
    }
  }

  /** Returns, for each kind that was ordered, the most actions that one replica reported. */
  Map<AttackKind, Long> getMaxActionCounts() {
    return maxActionCounts;
  }

  /** Passes the present orders to the present incarnations, and reads their reports. */
  void updateOrders(List<GroupReport> groups) throws IOException {
    for (GroupReport group : groups) {
      List<Integer> hostileSlots = listHostileSlots(group.getGroup());
      for (int slot = 0; slot < group.replicas().size(); slot++) {
        List<Attack> attacks =
            hostileSlots.contains(slot)
                ? kinds.stream().map(Attack::createDefault).toList()
                : List.of();
        ReplicaReport replica = group.replicas().get(slot);
        boolean isIsolated = isolatedSlots.contains(slot);
        AttackOrder order =
            new AttackOrder(
                replica.committed().incarnation(),
                attacks,
                isIsolated,
                hostileSlots,
                groupRatePerSecond,
                seed);
        writeOrder(
            Objects.requireNonNull(replica.dataDirectory()),
            new WrittenOrder(order, replica.committed().state()));
        ReplicaReport.Successor successor = replica.successor();
        if (successor != null) {
          Member joiner = group.committed().view().successors().get(slot);
          order =
              new AttackOrder(
                  joiner.incarnation(),
                  List.of(),
                  isIsolated,
                  hostileSlots,
                  groupRatePerSecond,
                  seed);
          writeOrder(
              Objects.requireNonNull(successor.dataDirectory()),
              new WrittenOrder(order, joiner.state()));
        }
      }
    }
  }

  private void writeOrder(Path directory, WrittenOrder written) throws IOException {
    OrderChannel.readReport(directory)
        .ifPresent(
            report ->
                maxActionCounts.replaceAll(
                    (kind, count) ->
                        Math.max(count, report.actionCounts().getOrDefault(kind, 0L))));
    try {
      if (!written.equals(writtenOrders.put(directory, written))) {
        OrderChannel.writeOrder(directory, written.order);
      }
    } catch (NoSuchFileException e) {
      writtenOrders.remove(directory); // A rebuild is replacing the directory.
    }
  }
}
