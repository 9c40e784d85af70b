# Prometheus alert rules. docs/alerts.md says what to do about each. Every agent reports the cluster's figures, so these
# take one value for each job and run: give each cluster a job of its own, with "tidelock" in its name.
groups:
  - name: tidelock
    rules:
      - alert: TidelockNeedsRecovery
        expr: max by (job) (tidelock_needs_recovery) == 1
        labels: {severity: critical}
        annotations: {summary: etcd is empty or older than the disks and nothing is served}

      # A run that has failed may be kept for years, so this lasts for an hour after each failure.
      - alert: TidelockObservationFailed
        expr: >
          max by (job, run) (tidelock_failed) == 1 unless (
            min by (job, run) (min_over_time(tidelock_failed[1h])) == 1
            and max by (job, run) (max_over_time(tidelock_failed[1d] offset 1h)) == 1)
        labels: {severity: critical}
        annotations: {summary: A run has failed}

      # A range with one sample has no changes, so rare scrapes need the longer one.
      - alert: TidelockStalled
        expr: >
          max by (job, run) (
            changes(tidelock_rounds_total[1m]) and count_over_time(tidelock_rounds_total[1m]) > 1
            or changes(tidelock_rounds_total[3m]) and count_over_time(tidelock_rounds_total[3m]) > 1
          ) == 0
          and max by (job, run) (tidelock_running) == 1
          unless max by (job, run) (tidelock_waiting) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No output is being saved}

      - alert: TidelockDelayModelEnding
        expr: max by (job, run) (tidelock_expiring) == 1
        labels: {severity: critical}
        annotations: {summary: A run is about to outlast its delay model}

      - alert: TidelockDataUnavailable
        expr: max by (job, run) (tidelock_no_copy_rounds) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: Some saved rounds are on no machine that is up}

      - alert: TidelockLogClosed
        expr: >
          max by (job, run) (tidelock_closed_logs) > 0
          and (max by (job, run) (tidelock_running) == 1 or max by (job, run) (tidelock_logging) == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: A feed or an output takes no frames}

      - alert: TidelockSamplesWaiting
        expr: >
          max by (job, run) (tidelock_unlogged_seconds) > 5
          and max by (job, run) (tidelock_unlogged_seconds) > max by (job, run) (tidelock_bridge_seconds) / 10
          and max by (job, run) (tidelock_logging) == 1
        labels: {severity: critical}
        annotations: {summary: Samples have waited on the receivers for a tenth of the time that they have room for}

      - alert: TidelockSamplesDropped
        expr: max by (job, run) (delta(tidelock_dropped_bytes[10m])) > 0
        labels: {severity: critical}
        annotations: {summary: A receiver has given up samples for want of room}

      - alert: TidelockNoCoordinator
        expr: max by (job) (tidelock_coordinator_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: No agent can reach a coordinator}

      - alert: TidelockNoEtcd
        expr: max by (job) (tidelock_coordinator_lacks_etcd) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: The coordinator cannot reach etcd and mends no failure}

      - alert: TidelockDiskFilling
        expr: predict_linear(tidelock_disk_free_bytes[10m], 3600) < 0 or tidelock_disk_free_bytes < 1e9
        for: 2m
        labels: {severity: critical}
        annotations: {summary: A disk is full or will be within an hour}

      - alert: TidelockBehindSchedule
        expr: max by (job, run) (tidelock_lag_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations: {summary: The output is more than 10 s behind the schedule}

      - alert: TidelockFeedSilent
        expr: max by (job, run, feeds) (tidelock_silent_feeds) > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "No samples come from {{ $labels.feeds }}"}

      - alert: TidelockOneCopy
        expr: max by (job, run) (tidelock_one_copy_segments) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Some saved rounds would not survive the loss of one more machine}

      - alert: TidelockRunsInDoubt
        expr: max by (job) (tidelock_runs_in_doubt) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: An earlier run may lack its redundancy}

      - alert: TidelockMachineDown
        expr: max by (job) (tidelock_machines_down) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: A machine that is in service is down}

      - alert: TidelockAgentNotScraped
        expr: up{job=~".*tidelock.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: Prometheus cannot reach an agent}

      - alert: TidelockRewindingOften
        expr: max by (job, run) (delta(tidelock_rewinds_total[10m])) > 5
        labels: {severity: warning}
        annotations: {summary: The graph has rewound more than 5 times in 10 minutes}

      - alert: TidelockSlowCommits
        expr: >
          histogram_quantile(0.99, rate(tidelock_ack_latency_seconds_bucket[2m])) > 0.5
          or histogram_quantile(0.99, rate(tidelock_save_latency_seconds_bucket[2m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: Frames take over half a second to reach a quorum of disks}
