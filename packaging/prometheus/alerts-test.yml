# promtool test rules alerts-test.yml. In each test, group or cell 0 must alert and 1 must not.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: three hosts raise a critical alert and two liars do not
    interval: 15s
    input_series:
      - {series: 'gridcast_replica_late_requests_total{cell="0",group="0",host="a"}', values: 0x4 1x8}
      - {series: 'gridcast_replica_late_requests_total{cell="0",group="0",host="b"}', values: 0x4 1x8}
      - {series: 'gridcast_replica_late_requests_total{cell="0",group="0",host="c"}', values: 0x4 1x8}
      - {series: 'gridcast_replica_late_requests_total{cell="0",group="1",host="a"}', values: 0+99x12}
      - {series: 'gridcast_replica_late_requests_total{cell="0",group="1",host="b"}', values: 0+99x12}
      - {series: 'gridcast_replica_late_requests_total{cell="0",group="1",host="c"}', values: 0x12}
      - {series: 'gridcast_replica_missing_batch{cell="0",group="0",host="a"}', values: 1x12}
      - {series: 'gridcast_replica_missing_batch{cell="0",group="0",host="b"}', values: 1x12}
      - {series: 'gridcast_replica_missing_batch{cell="0",group="0",host="c"}', values: 1x12}
      - {series: 'gridcast_replica_missing_batch{cell="0",group="1",host="a"}', values: 1x12}
      - {series: 'gridcast_replica_missing_batch{cell="0",group="1",host="b"}', values: 1x12}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="GridcastLateMessages",group="0"}', value: 1}
          - {labels: '{alertname="GridcastMissingBatch",group="0"}', value: 1}
          - {labels: '{alertname="GridcastReplicaMissingBatch",group="0"}', value: 3}
          - {labels: '{alertname="GridcastReplicaMissingBatch",group="1"}', value: 2}

  - name: membership events alert even if they began and ended between two scrapes
    interval: 15s
    input_series:
      - {series: 'gridcast_audit_events_total{cell="0",group="0",event="excluded"}', values: 0x4 1x8}
      - {series: 'gridcast_audit_events_total{cell="0",group="0",event="overdue"}', values: 0x4 1x8}
      - {series: 'gridcast_audit_events_total{cell="0",group="1",event="excluded"}', values: 2x12}
      - {series: 'gridcast_audit_events_total{cell="0",group="1",event="rebuild_started"}', values: 0+1x12}
      - {series: 'gridcast_group_overdue_slots{cell="0",group="1"}', values: 0x12}
      - {series: 'gridcast_group_overdue_slots{cell="0",group="2"}', values: 1x12}
      - {series: 'gridcast_group_tolerable_faults{cell="0",group="0"}', values: 2x4 0x8}
      - {series: 'gridcast_group_tolerable_faults{cell="0",group="1"}', values: 1x12}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="GridcastReplicaExcluded",group="0"}', value: 1}
          - {labels: '{alertname="GridcastRebuildDeadlineMissed",group="0"}', value: 1}
          - {labels: '{alertname="GridcastRebuildDeadlineMissed",group="2"}', value: 1}
          - {labels: '{alertname="GridcastNoFaultToSpare",group="0"}', value: 1}

  - name: a site that the cell depends on, by one host's word, and dropped control frames
    interval: 15s
    input_series:
      - {series: 'gridcast_site_loss_members{cell="0",site="north",host="a"}', values: 4x4 3x8}
      - {series: 'gridcast_site_loss_members{cell="0",site="north",host="b"}', values: 4x12}
      - {series: 'gridcast_site_loss_members{cell="1",site="north",host="c"}', values: 4x12}
      - {series: 'gridcast_control_dropped_frames_total{cell="0"}', values: 0x4 9x8}
      - {series: 'gridcast_control_dropped_frames_total{cell="1"}', values: 9x12}
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="GridcastSiteLossWouldStopCell",cell="0"}', value: 1}
          - {labels: '{alertname="GridcastControlFramesDropped",cell="0"}', value: 1}

  - name: a stall and a halted rollout
    interval: 15s
    input_series:
      - {series: 'gridcast_group_available{cell="0",group="0"}', values: 1x11 0}
      - {series: 'gridcast_group_available{cell="1",group="1"}', values: 1x12}
      - {series: 'gridcast_alarms{cell="0",type="rollout_halted"}', values: 1x12}
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="GridcastGroupUnavailable",cell="0"}', value: 1}
          - {labels: '{alertname="GridcastAlarm",cell="0"}', value: 1}

  - name: wormhole conditions
    interval: 15s
    input_series:
      - {series: 'gridcast_wormhole_late_timers_total{cell="0"}', values: 0+1x12}
      - {series: 'gridcast_wormhole_late_timers_total{cell="1"}', values: 0x4 1x8}
      - {series: 'gridcast_control_sent_bytes_total{cell="0"}', values: 0+675x12}
      - {series: 'gridcast_control_sent_bytes_total{cell="1"}', values: 0+300x12}
      - {series: 'gridcast_control_budget_bytes_per_second{cell="0"}', values: 100x12}
      - {series: 'gridcast_control_budget_bytes_per_second{cell="1"}', values: 100x12}
      - {series: 'gridcast_wormhole_has_coordinator{cell="0",host="a"}', values: 0x12}
      - {series: 'gridcast_wormhole_has_coordinator{cell="1",host="a"}', values: 0x12}
      - {series: 'gridcast_wormhole_has_coordinator{cell="1",host="b"}', values: 1x12}
      - {series: 'gridcast_wormhole_up{cell="0",host="a"}', values: 1x4 stale}
      - {series: 'gridcast_wormhole_up{cell="1",host="b"}', values: 1x12}
      - {series: 'up{job="gridcast",cell="0"}', values: 1x4 0x8}
      - {series: 'gridcast_alarms{cell="0",type="fork"}', values: 1x12}
      - {series: 'gridcast_alarms{cell="0",type="clock_skew"}', values: 1x12}
      - {series: 'gridcast_alarms{cell="1",type="fork"}', values: 0x12}
      - {series: 'gridcast_alarms{cell="2",type="files_lost"}', values: 1x12}
      - {series: 'gridcast_alarms{cell="2",type="files_restored"}', values: 1x12}
      - {series: 'gridcast_alarms{cell="2",type="disk_low"}', values: 1x12}
      - {series: 'gridcast_alarms{cell="3",type="diverged"}', values: 1x12}
      - {series: 'gridcast_alarms{cell="3",type="replica_diverged"}', values: 1x12}
      - {series: 'gridcast_alarms{cell="3",type="application_failed"}', values: 1x12}
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="GridcastWormholeLate",cell="0"}', value: 1}
          - {labels: '{alertname="GridcastChannelBudget",cell="0"}', value: 1}
          - {labels: '{alertname="GridcastNoCoordinator",cell="0"}', value: 1}
          - {labels: '{alertname="GridcastHostCutOff",cell="1"}', value: 1}
          - {labels: '{alertname="GridcastHostDown",cell="0"}', value: 1}
          - {labels: '{alertname="GridcastCellDown",cell="0"}', value: 1}
          - {labels: '{alertname="GridcastSafetyAlarm",cell="0"}', value: 1}
          - {labels: '{alertname="GridcastSafetyAlarm",cell="2"}', value: 1}
          - {labels: '{alertname="GridcastAlarm",cell="2"}', value: 2}
          - {labels: '{alertname="GridcastSafetyAlarm",cell="3"}', value: 1}
          - {labels: '{alertname="GridcastAlarm",cell="3"}', value: 2}
          - {labels: '{alertname="GridcastAlarm",cell="0"}', value: 1}

  - name: a cell is down for over a day, and another has been removed from the targets
    interval: 1m
    input_series:
      - {series: 'gridcast_wormhole_up{job="gridcast",instance="a",cell="0"}', values: 1x4 stale}
      - {series: 'up{job="gridcast",instance="a"}', values: 1x4 0x1560}
      - {series: 'gridcast_wormhole_up{job="gridcast",instance="b",cell="1"}', values: 1x4 stale}
      - {series: 'up{job="gridcast",instance="b"}', values: 1x4 0x4 stale}
    promql_expr_test:
      - expr: count by (cell) (ALERTS{alertname="GridcastCellDown",alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - {labels: '{cell="0"}', value: 1}
