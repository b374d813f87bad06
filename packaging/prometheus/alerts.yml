# Alert rules for Gridcast. They expect the scrape job "gridcast", scraped every 15 s or faster.
# A gridcast_replica_* value is the replica's own word, so a critical rule needs it from 3 hosts.
groups:
  - name: gridcast
    rules:
      - alert: GridcastLateMessages
        expr: count by (cell, group) (increase(gridcast_replica_late_requests_total[5m]) > 0) >= 3
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} answered requests after more than 200 ms.

      - alert: GridcastGroupUnavailable
        expr: max by (cell, group) (gridcast_group_available) == 0
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} cannot serve its clients; gridcast status names the slots.

      - alert: GridcastReplicaExcluded
        expr: max by (cell, group) (increase(gridcast_audit_events_total{event="excluded"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Group {{ or $labels.group "(none, an empty shard)" }} excluded a replica; gridcast audit gives the reason.

      - alert: GridcastRebuildDeadlineMissed
        expr: >-
          max by (cell, group) (gridcast_group_overdue_slots) > 0
          or max by (cell, group) (increase(gridcast_audit_events_total{event="overdue"}[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: A slot of group {{ or $labels.group "(none, an empty shard)" }} missed its rebuild deadline.

      - alert: GridcastNoFaultToSpare
        expr: min by (cell, group) (gridcast_group_tolerable_faults) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} tolerates no further fault.

      - alert: GridcastSiteLossWouldStopCell
        expr: min by (cell, site) (gridcast_site_loss_members) < 4
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The loss of site {{ $labels.site }} would stop cell {{ $labels.cell }}, which would have {{ $value }} of the 4 working members that it needs.

      - alert: GridcastMissingBatch
        expr: sum by (cell, group) (gridcast_replica_missing_batch) >= 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} has stopped delivering, because a committed batch is missing.

      - alert: GridcastReplicaMissingBatch
        expr: gridcast_replica_missing_batch == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The replica of group {{ $labels.group }} on {{ $labels.host }} lacks a committed batch.

      - alert: GridcastWormholeLate
        expr: increase(gridcast_wormhole_late_timers_total[5m]) > 3
        labels: {severity: warning}
        annotations:
          summary: The wormhole on {{ $labels.host }} runs its timers more than 10 ms late.

      - alert: GridcastChannelBudget
        # Votes, the traffic that grows with load, may use half of the budget.
        expr: rate(gridcast_control_sent_bytes_total[1m]) / gridcast_control_budget_bytes_per_second > 0.4
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The control channel of {{ $labels.host }} is close to its budget.

      - alert: GridcastNoCoordinator
        expr: max by (cell) (gridcast_wormhole_has_coordinator) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Cell {{ $labels.cell }} has no coordinator, so its groups commit nothing.

      - alert: GridcastHostCutOff
        expr: >-
          gridcast_wormhole_has_coordinator == 0
          and on (cell) max by (cell) (gridcast_wormhole_has_coordinator) == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: The wormhole on {{ $labels.host }} does not follow its cell's coordinator; check both directions of its control link.

      - alert: GridcastControlFramesDropped
        expr: increase(gridcast_control_dropped_frames_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The control socket of {{ $labels.host }} drops frames; raise net.core.rmem_max and wmem_max to 4194304, and check its CPU and link.

      - alert: GridcastHostDown
        expr: up{job="gridcast"} == 0 or gridcast_wormhole_up == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The host or wormhole at {{ $labels.instance }} does not answer.

      # A target that is down exports no cell label, so this rule repeats its last one until the
      # target answers or is removed. The range bridges an outage of Prometheus itself.
      - record: gridcast:target_cell
        expr: >-
          group by (instance, cell) (gridcast_wormhole_up)
          or (last_over_time(gridcast:target_cell[1d]) and on (instance) up{job="gridcast"} == 0)

      - alert: GridcastCellDown
        expr: >-
          max by (cell) (gridcast:target_cell)
          unless max by (cell) (gridcast_wormhole_up) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No wormhole of cell {{ $labels.cell }} answers.

      - alert: GridcastSafetyAlarm
        expr: >-
          max by (cell, type)
          (gridcast_alarms{type=~"fork|diverged|divergence_undecided|data_missing|files_lost|exposure_exceeded|throttled|group_paused"}) > 0
        labels: {severity: critical}
        annotations:
          summary: Cell {{ $labels.cell }} has the alarm {{ $labels.type }}; gridcast status gives details.

      - alert: GridcastAlarm
        expr: >-
          max by (cell, type)
          (gridcast_alarms{type=~"host_unreachable|stall_undecided|clock_skew|transfer_too_slow|crash_loop|replica_diverged|application_failed|disk_low|resource_limit|files_restored|rollout_halted|image_refused"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Cell {{ $labels.cell }} has the alarm {{ $labels.type }}; gridcast status gives details.
