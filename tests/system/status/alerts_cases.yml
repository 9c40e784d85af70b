# For `promtool test rules`. Each case lists all the alerts that fire, so it also shows that the others keep quiet.
rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a cluster that mends a failure by itself wakes nobody
    interval: 15s
    input_series:
      - {series: 'tidelock_running{job="tidelock"}', values: 1x60}
      - {series: 'tidelock_failed{job="tidelock"}', values: 0x60}
      - {series: 'tidelock_rounds_total{job="tidelock"}', values: 0+300000x60}
      - {series: 'tidelock_rewinds_total{job="tidelock"}', values: 0x10 2x49}
      - {series: 'tidelock_machines_down{job="tidelock"}', values: 0x10 1 1 0x47}
      - {series: 'tidelock_closed_logs{job="tidelock"}', values: 0x10 3 0x48}
      - {series: 'tidelock_lag_seconds{job="tidelock"}', values: 0x10 12 5 0x47}
      - {series: 'tidelock_one_copy_segments{job="tidelock"}', values: 0x10 4x20 0x28}
      - {series: 'tidelock_coordinator_reachable{job="tidelock"}', values: 1x10 0 1x48}
      - {series: 'tidelock_disk_free_bytes{job="tidelock"}', values: 1000000000000-100000000x60}
      - {series: 'tidelock_save_latency_seconds_bucket{job="tidelock",le="0.5"}', values: 0+1000x60}
      - {series: 'tidelock_save_latency_seconds_bucket{job="tidelock",le="+Inf"}', values: 0+1001x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 15m, exp_samples: []}

  - name: an observation that has ended is not stalled
    interval: 15s
    input_series:
      - {series: 'tidelock_running{job="tidelock"}', values: 0x60}
      - {series: 'tidelock_rounds_total{job="tidelock"}', values: 1000x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}

  - name: trouble that lasts is told once, however many agents report it
    interval: 15s
    input_series:
      - {series: 'tidelock_running{job="tidelock",instance="m0"}', values: 1x60}
      - {series: 'tidelock_rounds_total{job="tidelock",instance="m0"}', values: 1000x60}
      - {series: 'tidelock_lag_seconds{job="tidelock",instance="m0"}', values: 0+15x60}
      - {series: 'tidelock_machines_down{job="tidelock",instance="m0"}', values: 2x60}
      - {series: 'tidelock_machines_down{job="tidelock",instance="m1"}', values: 2x60}
      - {series: 'tidelock_closed_logs{job="tidelock",instance="m0"}', values: 1x60}
      - {series: 'tidelock_one_copy_segments{job="tidelock",instance="m0"}', values: 1x60}
      - {series: 'tidelock_no_copy_rounds{job="tidelock",instance="m0"}', values: 100x60}
      - {series: 'up{job="tidelock",instance="m2"}', values: 0x60}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidelockStalled"}', value: 1}
          - {labels: '{alertname="TidelockBehindSchedule"}', value: 1}
          - {labels: '{alertname="TidelockMachineDown"}', value: 1}
          - {labels: '{alertname="TidelockLogClosed"}', value: 1}
          - {labels: '{alertname="TidelockOneCopy"}', value: 1}
          - {labels: '{alertname="TidelockDataUnavailable"}', value: 1}
          - {labels: '{alertname="TidelockAgentNotScraped"}', value: 1}

  - name: bad disks and a lost coordinator are told
    interval: 15s
    input_series:
      - {series: 'tidelock_failed{job="tidelock"}', values: 1x60}
      - {series: 'tidelock_coordinator_reachable{job="tidelock"}', values: 0x60}
      - {series: 'tidelock_rewinds_total{job="tidelock"}', values: 0+1x60}
      - {series: 'tidelock_disk_free_bytes{job="tidelock",instance="m0"}', values: 200000000000-1000000000x60}
      - {series: 'tidelock_disk_free_bytes{job="tidelock",instance="m1"}', values: 1000x60}
      - {series: 'tidelock_ack_latency_seconds_bucket{job="tidelock",le="0.5"}', values: 0+900x60}
      - {series: 'tidelock_ack_latency_seconds_bucket{job="tidelock",le="1"}', values: 0+1000x60}
      - {series: 'tidelock_ack_latency_seconds_bucket{job="tidelock",le="+Inf"}', values: 0+1000x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidelockObservationFailed"}', value: 1}
          - {labels: '{alertname="TidelockNoCoordinator"}', value: 1}
          - {labels: '{alertname="TidelockRewindingOften"}', value: 1}
          - {labels: '{alertname="TidelockDiskFilling"}', value: 2}
          - {labels: '{alertname="TidelockSlowCommits"}', value: 1}

  - name: one run's trouble is told by its name, and another's health does not hide it
    interval: 15s
    input_series:
      - {series: 'tidelock_running{job="tidelock",run="east"}', values: 1x60}
      - {series: 'tidelock_running{job="tidelock",run="west"}', values: 1x60}
      - {series: 'tidelock_running{job="tidelock",run="dusk"}', values: 0x60}
      - {series: 'tidelock_rounds_total{job="tidelock",run="east"}', values: 0+1000x60}
      - {series: 'tidelock_rounds_total{job="tidelock",run="west"}', values: 1000x60}
      - {series: 'tidelock_rounds_total{job="tidelock",run="dusk"}', values: 1000x60}
    promql_expr_test:
      - expr: &firing_by_run count by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidelockStalled",run="west"}', value: 1}

  - name: a stall is told, and only a stall, if scrapes are further apart than a minute
    interval: 70s
    input_series:
      - {series: 'tidelock_running{job="tidelock",run="east"}', values: 1x20}
      - {series: 'tidelock_running{job="tidelock",run="west"}', values: 1x20}
      - {series: 'tidelock_rounds_total{job="tidelock",run="east"}', values: 0+1000x20}
      - {series: 'tidelock_rounds_total{job="tidelock",run="west"}', values: 1000x20}
    promql_expr_test:
      - expr: *firing_by_run
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidelockStalled",run="west"}', value: 1}

  - name: a run that is kept after it failed is told for an hour, and again if it fails again
    interval: 1m
    input_series:
      - {series: 'tidelock_failed{job="tidelock",run="kept"}', values: 0x9 1x120}
      - {series: 'tidelock_failed{job="tidelock",run="resumed"}', values: 1x99 0x9 1x20}
    promql_expr_test:
      - expr: *firing_by_run
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="TidelockObservationFailed",run="resumed"}', value: 1}

  - name: a run that nears the end of its delay model is told
    interval: 15s
    input_series:
      - {series: 'tidelock_expiring{job="tidelock",run="week"}', values: 0x4 1x4}
      - {series: 'tidelock_expiring{job="tidelock",run="night"}', values: 0x9}
    promql_expr_test:
      - expr: *firing_by_run
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidelockDelayModelEnding",run="week"}', value: 1}

  - name: a lost etcd is told, and so is an old run that stays short of copies
    interval: 15s
    input_series:
      - {series: 'tidelock_needs_recovery{job="tidelock",instance="m0"}', values: 1x160}
      - {series: 'tidelock_needs_recovery{job="tidelock",instance="m1"}', values: 0x160}
      - {series: 'tidelock_runs_in_doubt{job="tidelock"}', values: 3x160}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TidelockNeedsRecovery"}', value: 1}
          - {labels: '{alertname="TidelockRunsInDoubt"}', value: 1}

  - name: a dead antenna is named, and a failed run's closed feed is told
    interval: 15s
    input_series:
      - {series: 'tidelock_silent_feeds{job="tidelock",run="dusk",feeds="ant7",instance="m0"}', values: 1x60}
      - {series: 'tidelock_silent_feeds{job="tidelock",run="dusk",feeds="ant7",instance="m1"}', values: 1x60}
      - {series: 'tidelock_silent_feeds{job="tidelock",run="west"}', values: 0x60}
      - {series: 'tidelock_running{job="tidelock",run="west"}', values: 0x60}
      - {series: 'tidelock_logging{job="tidelock",run="west"}', values: 1x60}
      - {series: 'tidelock_closed_logs{job="tidelock",run="west"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname, run, feeds) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidelockFeedSilent",run="dusk",feeds="ant7"}', value: 1}
          - {labels: '{alertname="TidelockLogClosed",run="west"}', value: 1}

  - name: a wait is told when a tenth of its room has gone, and so are samples that were dropped
    interval: 15s
    input_series:
      - {series: 'tidelock_logging{job="tidelock",run="long"}', values: 1x60}
      - {series: 'tidelock_bridge_seconds{job="tidelock",run="long"}', values: 7200x60}
      - {series: 'tidelock_unlogged_seconds{job="tidelock",run="long"}', values: 0+15x60}
      - {series: 'tidelock_logging{job="tidelock",run="short"}', values: 1x60}
      - {series: 'tidelock_bridge_seconds{job="tidelock",run="short"}', values: 600x60}
      - {series: 'tidelock_unlogged_seconds{job="tidelock",run="short"}', values: 0+15x60}
      - {series: 'tidelock_dropped_bytes{job="tidelock",run="short"}', values: 0x8 1000+1000x52}
    promql_expr_test:
      - expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidelockSamplesWaiting",run="short"}', value: 1}
          - {labels: '{alertname="TidelockSamplesDropped",run="short"}', value: 1}
