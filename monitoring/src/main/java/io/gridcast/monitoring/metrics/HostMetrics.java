package io.gridcast.monitoring.metrics;

import static io.gridcast.monitoring.Labels.formatLabel;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.provisioning.config.SiteLoss;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives one host's metrics from its wormhole's status and audit log. */
final class HostMetrics {
  private static final String REJECTED_PREFIX = "rejected_";

  private final Map<EventKey, Long> eventCounts = new HashMap<>();

  private record EventKey(int shard, AuditEvent.Type type) {}

  void countEvent(AuditEvent event) {
    eventCounts.merge(new EventKey(event.shard(), event.type()), 1L, Long::sum);
  }

  /** Returns the metrics of the only host in {@code status}. */
  MetricSnapshots collectMetrics(DeploymentStatus status) {
    MetricsBuilder metrics = new MetricsBuilder();
    HostReport host = status.hosts().get(0);
    Labels labels =
        Labels.of("cell", String.valueOf(host.getCell()), "host", host.bundle().host().name());
    WormholeStatus wormhole = host.status();
    metrics.addFlag(
        "wormhole_up", "1 if the wormhole answers status calls.", labels, wormhole != null);
    addAlarms(metrics, labels, host);
    if (wormhole != null) {
      addWormhole(metrics, labels, wormhole);
      for (SiteLoss loss : status.listSiteLosses()) {
        metrics.addGauge(
            "site_loss_members",
            "Working members that the site's loss would leave in the weakest shard, which needs 4.",
            labels.add("site", loss.site()),
            loss.memberCount());
      }
      for (GroupReport group : status.groups()) {
        Labels groupLabels =
            labels
                .add("group", String.valueOf(group.getGroup()))
                .add("shard", String.valueOf(group.getShard()));
        // Without a coordinator the views are stale, and would contradict the other hosts'.
        if (group.isCurrent()) {
          addGroup(metrics, groupLabels, group);
        }
        addEvents(metrics, groupLabels, group.getShard());
        ReplicaReport replica = group.replicas().get(host.bundle().getSlot());
        addReplica(metrics, groupLabels, group, replica);
        if (group.hasCurrentLatency(replica)) {
          addLatency(metrics, groupLabels, group, replica);
        }
      }
      // The replicas of a shard without groups run too, and can be excluded.
      for (Placement.Shard shard : host.shards()) {
        if (shard.groups().isEmpty()) {
          addEvents(
              metrics,
              labels.add("group", "").add("shard", String.valueOf(shard.id())),
              shard.id());
        }
      }
    }
    return metrics.buildSnapshots();
  }

  private static void addWormhole(MetricsBuilder metrics, Labels labels, WormholeStatus status) {
    LogStatus log = status.cell().log();
    metrics.addFlag(
        "wormhole_has_coordinator",
        "1 if the wormhole hears a coordinator.",
        labels,
        log.isCurrent());
    metrics.addFlag(
        "wormhole_is_coordinator",
        "1 on the cell's coordinator.",
        labels,
        HostReport.isCoordinator(status));
    metrics.addGauge("wormhole_term", "The cell log's term.", labels, (double) log.term());
    metrics.addGauge(
        "wormhole_commit_index",
        "The cell log's commit index.",
        labels,
        (double) log.commitIndex());
    metrics.addGauge(
        "wormhole_clock_offset_seconds",
        "The cell's median clock minus this host's.",
        labels,
        log.clockOffsetMicros() / 1e6);
    WormholeExport.Lateness lateness = status.lateness();
    metrics.addCounter(
        "wormhole_late_timers",
        "Timers that ran over 10 ms late.",
        labels,
        lateness.over10MillisCount());
    metrics.addGauge(
        "wormhole_max_lateness_seconds",
        "The latest timer since the wormhole started.",
        labels,
        lateness.maxMicros() / 1e6);
    metrics.addGauge(
        "wormhole_max_sync_seconds",
        "The longest log sync since the wormhole started.",
        labels,
        lateness.maxSyncMicros() / 1e6);
    metrics.addGauge(
        "transfer_bytes_per_second",
        "The measured rate at which the host can receive and store state.",
        labels,
        (double) status.transferBytesPerSecond());
    addChannel(metrics, labels, status);
    metrics.addGauge(
        "rebuild_deadline_seconds",
        "The longest that a rebuild may take.",
        labels,
        status.cell().rebuildDeadlineMillis() / 1e3);
    metrics.addGauge(
        "exposure_bound_seconds",
        "The longest that a compromise lasts; 0 without a schedule.",
        labels,
        status.cell().exposureBoundMillis() / 1e3);
  }

  private static void addChannel(MetricsBuilder metrics, Labels labels, WormholeStatus status) {
    WormholeExport.Channel channel = status.channel();
    metrics.addCounter(
        "control_sent_bytes", "Bytes sent on the control channel.", labels, channel.sentBytes());
    metrics.addCounter(
        "control_rejected_frames",
        "Malformed, unauthenticated or replayed control frames.",
        labels,
        channel.rejectedFrameCount());
    String dropsHelp = "Control frames that did not fit a buffer of the wormhole's socket.";
    metrics.addCounter(
        "control_dropped_frames",
        dropsHelp,
        labels.add("direction", "receive"),
        status.receiveDropCount());
    metrics.addCounter(
        "control_dropped_frames",
        dropsHelp,
        labels.add("direction", "send"),
        channel.unsentFrameCount());
    metrics.addGauge(
        "control_buffer_bytes",
        "The smaller of that socket's buffers: 4 MiB, unless net.core.rmem_max or wmem_max is less.",
        labels,
        channel.bufferBytes());
    metrics.addGauge(
        "control_budget_bytes_per_second",
        "What the host may send on the control channel.",
        labels,
        (double) channel.budgetBytesPerSecond());
  }

  /** Without a wormhole, a type that has no alarm is unknown and gets no series. */
  private static void addAlarms(MetricsBuilder metrics, Labels labels, HostReport host) {
    for (CellStatus.AlarmType type : CellStatus.AlarmType.values()) {
      long alarmCount = host.alarms().stream().filter(alarm -> alarm.type() == type).count();
      if (alarmCount > 0 || host.status() != null) {
        metrics.addGauge(
            "alarms", "Active alarms.", labels.add("type", formatLabel(type)), (double) alarmCount);
      }
    }
  }

  private static void addGroup(MetricsBuilder metrics, Labels labels, GroupReport group) {
    List<ShardStatus.Slot> slots = group.committed().slots();
    metrics.addGauge(
        "group_view", "The view number.", labels, (double) group.committed().view().number());
    metrics.addGauge("group_members", "Members of the view.", labels, group.getMemberCount());
    metrics.addGauge(
        "group_active_members",
        "Members that are neither silent nor blocked.",
        labels,
        group.getActiveMemberCount());
    metrics.addFlag(
        "group_available", "1 if the group can serve its clients.", labels, group.isServing());
    metrics.addGauge(
        "group_tolerable_faults",
        "How many more members may turn hostile or fail.",
        labels,
        group.getTolerableFaultCount());
    metrics.addGauge(
        "group_suspects",
        "Slots that await a reactive rebuild.",
        labels,
        (double) slots.stream().filter(slot -> !slot.suspicion().isEmpty()).count());
    metrics.addGauge(
        "group_successors",
        "Slots in which a successor is being built.",
        labels,
        (double) slots.stream().filter(slot -> slot.successor().isPresent()).count());
    metrics.addGauge(
        "group_overdue_slots",
        "Slots that are past their rebuild deadline.",
        labels,
        (double) slots.stream().filter(ShardStatus.Slot::overdue).count());
    metrics.addGauge(
        "group_max_slot_age_seconds",
        "The longest time since a slot's last rebuild.",
        labels,
        slots.stream().mapToLong(ShardStatus.Slot::ageMillis).max().orElse(0) / 1e3);
  }

  /** Zero counts are exported too, so that {@code increase} sees the first event. */
  private void addEvents(MetricsBuilder metrics, Labels labels, int shard) {
    for (AuditEvent.Type type : AuditEvent.Type.values()) {
      metrics.addCounter(
          "audit_events",
          "Audit events since the host started.",
          labels.add("event", formatLabel(type)),
          eventCounts.getOrDefault(new EventKey(shard, type), 0L));
    }
  }

  private static void addLatency(
      MetricsBuilder metrics, Labels labels, GroupReport group, ReplicaReport replica) {
    metrics.addGauge(
        "replica_median_latency_seconds",
        "Median request latency over 5 s, as the replica reports.",
        labels,
        group.getCounter(replica, ReplicaCounter.LATENCY_P50_MICROS) / 1e6);
    metrics.addGauge(
        "replica_p99_latency_seconds",
        "99th percentile of request latency over 5 s, as the replica reports.",
        labels,
        group.getCounter(replica, ReplicaCounter.LATENCY_P99_MICROS) / 1e6);
  }

  private static void addReplica(
      MetricsBuilder metrics, Labels labels, GroupReport group, ReplicaReport replica) {
    metrics.addFlag(
        "replica_up",
        "1 if the host's replica runs and is a member.",
        labels,
        replica.isRunning() && replica.isMember());
    metrics.addCounter(
        "replica_applied_messages",
        "Messages applied, as the replica reports.",
        labels,
        group.getCounter(replica, ReplicaCounter.APPLIED_MESSAGES));
    metrics.addCounter(
        "replica_late_requests",
        "A lower bound on the messages without a reply within 200 ms, as the replica reports.",
        labels,
        group.getCounter(replica, ReplicaCounter.LATE_REQUESTS));
    metrics.addCounter(
        "replica_hedged_batches",
        "Batches proposed for a late proposer, as the replica reports.",
        labels,
        replica.getCounter(ReplicaCounter.HEDGED_BATCHES));
    metrics.addCounter(
        "replica_accusations",
        "Accusations made, as the replica reports.",
        labels,
        replica.getCounter(ReplicaCounter.ACCUSATIONS));
    metrics.addGauge(
        "replica_state_bytes",
        "The size of the state, as the replica reports.",
        labels,
        (double) group.getCounter(replica, ReplicaCounter.STATE_BYTES));
    ReplicaReport.Successor successor = replica.successor();
    metrics.addGauge(
        "replica_transfer_remaining_bytes",
        "State still to fetch or verify, as the replica or its successor reports.",
        labels,
        (double)
            (successor == null
                ? replica.getCounter(ReplicaCounter.TRANSFER_REMAINING_BYTES)
                : successor.getCounter(ReplicaCounter.TRANSFER_REMAINING_BYTES)));
    metrics.addFlag(
        "replica_missing_batch",
        "1 while no peer supplies a committed batch, as the replica reports.",
        labels,
        replica.getCounter(ReplicaCounter.MISSING_BATCH) != 0);
    for (ReplicaCounter counter : ReplicaCounter.values()) {
      String name = formatLabel(counter);
      if (name.startsWith(REJECTED_PREFIX)) {
        metrics.addCounter(
            "replica_rejected_frames",
            "Frames rejected, as the replica reports.",
            labels.add("reason", name.substring(REJECTED_PREFIX.length())),
            replica.getCounter(counter));
      }
    }
  }
}
