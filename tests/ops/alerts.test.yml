rule_files: [../../ops/alerts.yml]
evaluation_interval: 10s
tests:
  - name: payments expire as every rpc node sees it, and are late as only one does
    interval: 10s
    input_series:
      - { series: 'kestrel_problem{role="rpc",node="r1",kind="payments_expire"}', values: 1x6 }
      - { series: 'kestrel_problem{role="rpc",node="r2",kind="payments_expire"}', values: 1x6 }
      - { series: 'kestrel_problem{role="log",node="l1",kind="payments_expire"}', values: 0x6 }
      - { series: 'kestrel_problem{role="rpc",node="r1",kind="payments_late"}', values: 1x6 }
      - { series: 'kestrel_problem{role="rpc",node="r2",kind="payments_late"}', values: 0x6 }
    alert_rule_test:
      - eval_time: 1m
        alertname: PaymentsFailing
        exp_alerts:
          - exp_labels: { severity: page, kind: payments_expire }
            exp_annotations: { summary: Every rpc node reports payments_expire. `kestrel status` says more. }

  - name: a participant's last verifier goes down, and the log is left with three of five
    interval: 10s
    input_series:
      - { series: 'up{job="kestrel",role="verifier",participant="alder",node="v1"}', values: 0x30 }
      - { series: 'up{job="kestrel",role="verifier",participant="birch",node="v2"}', values: 0x30 }
      - { series: 'up{job="kestrel",role="verifier",participant="birch",node="v3"}', values: 1x30 }
      - { series: 'kestrel_ready{role="verifier",participant="birch",node="v3"}', values: 1x30 }
      - { series: 'up{job="kestrel",role="log",node="l1"}', values: 1x30 }
      - { series: 'up{job="kestrel",role="log",node="l2"}', values: 1x30 }
      - { series: 'up{job="kestrel",role="log",node="l3"}', values: 1x30 }
      - { series: 'up{job="kestrel",role="log",node="l4"}', values: 1x30 }
      - { series: 'up{job="kestrel",role="log",node="l5"}', values: 0x30 }
      - { series: 'kestrel_ready{role="log",node="l1"}', values: 1x30 }
      - { series: 'kestrel_raft_in_touch{role="log",node="l1"}', values: 1x30 }
      - { series: 'kestrel_raft_in_touch{role="log",node="l2"}', values: 1x30 }
      - { series: 'kestrel_raft_in_touch{role="log",node="l3"}', values: 1x30 }
      - { series: 'kestrel_raft_in_touch{role="log",node="l4"}', values: 1x14 0x15 }
    alert_rule_test:
      - eval_time: 1m
        alertname: ServiceDown
        exp_alerts:
          - exp_labels: { severity: page, role: verifier, participant: alder }
            exp_annotations: { summary: No verifier is ready for alder. }
      - eval_time: 140s
        alertname: OneFailureFromLosingQuorum
        exp_alerts: []
      - eval_time: 5m
        alertname: OneFailureFromLosingQuorum
        exp_alerts:
          - exp_labels: { severity: page, role: log }
            exp_annotations: { summary: The log group stops if it loses or reboots one more replica. }

  - name: a replica that has no vote does not count against its group
    interval: 10s
    input_series:
      - { series: 'up{job="kestrel",role="log",node="l1"}', values: 1x30 }
      - { series: 'kestrel_raft_voters{role="log",node="l1"}', values: 3x30 }
      - { series: 'kestrel_raft_in_touch{role="log",node="l1"}', values: 1x30 }
      - { series: 'up{job="kestrel",role="log",node="l2"}', values: 1x30 }
      - { series: 'kestrel_raft_voters{role="log",node="l2"}', values: 3x30 }
      - { series: 'kestrel_raft_in_touch{role="log",node="l2"}', values: 1x30 }
      - { series: 'up{job="kestrel",role="log",node="l3"}', values: 1x30 }
      - { series: 'kestrel_raft_voters{role="log",node="l3"}', values: 3x30 }
      - { series: 'kestrel_raft_in_touch{role="log",node="l3"}', values: 1x14 0x15 }
      - { series: 'up{job="kestrel",role="log",node="l4"}', values: 1x30 }
      - { series: 'kestrel_raft_voters{role="log",node="l4"}', values: 0x30 }
      - { series: 'kestrel_raft_in_touch{role="log",node="l4"}', values: 0x30 }
    alert_rule_test:
      - eval_time: 140s
        alertname: OneFailureFromLosingQuorum
        exp_alerts: []
      - eval_time: 5m
        alertname: OneFailureFromLosingQuorum
        exp_alerts:
          - exp_labels: { severity: page, role: log }
            exp_annotations: { summary: The log group stops if it loses or reboots one more replica. }

  - name: a slow node is named
    interval: 10s
    input_series:
      - { series: 'kestrel_slow{node="log-1",host="a"}', values: 0x12 }
      - { series: 'kestrel_slow{node="log-2",host="b"}', values: 1x12 }
    alert_rule_test:
      - eval_time: 90s
        alertname: NodeSlow
        exp_alerts:
          - exp_labels: { severity: ticket, node: log-2, host: b }
            exp_annotations: { summary: "log-2 on b is slow or stuck. `kestrel status` says how." }

  - name: a barred builder is named until its bar is lifted
    interval: 10s
    input_series:
      - { series: 'kestrel_ledger_builder_barred{node="ledger-1",builder="builder-2"}', values: 1x9 0x20 }
    alert_rule_test:
      - eval_time: 1m
        alertname: BuilderBarred
        exp_alerts:
          - exp_labels: { severity: page, builder: builder-2 }
            exp_annotations:
              summary: A verifier found that builder-2 wrote a false entry. See `kestrel operator bars`.
      - eval_time: 3m
        alertname: BuilderBarred
        exp_alerts: []

  - name: an rpc node that cannot keep its history, or finds it damaged, is reported
    interval: 1m
    input_series:
      - { series: 'kestrel_rpc_history_failing{node="rpc-1", task="retention"}', values: 1x4 0x5 }
      - { series: 'kestrel_rpc_history_failing{node="rpc-2", task="damage"}', values: 0x6 1x3 }
    alert_rule_test:
      - eval_time: 3m
        alertname: HistoryFailing
        exp_alerts:
          - exp_labels: { severity: ticket, node: rpc-1 }
            exp_annotations:
              summary: rpc-1 cannot archive, merge or check its history, so its disk may grow. See `kestrel status`.
      - { eval_time: 3m, alertname: HistoryDamaged, exp_alerts: [] }
      - { eval_time: 10m, alertname: HistoryFailing, exp_alerts: [] }
      - eval_time: 8m
        alertname: HistoryDamaged
        exp_alerts:
          - exp_labels: { severity: ticket, node: rpc-2 }
            exp_annotations:
              summary: rpc-2 has found part of its history lost or damaged. `kestrel status` names it.

  - name: the first missed renewal of a lease pages at once
    interval: 1m
    input_series:
      - { series: 'kestrel_log_lease_failing{node="log-1"}', values: 0 0 1 0 }
      - { series: 'kestrel_ledger_lease_failing{node="ledger-1"}', values: 0 0 0 0 1 }
    alert_rule_test:
      - { eval_time: 1m, alertname: LeaseNotRenewed, exp_alerts: [] }
      - eval_time: 2m
        alertname: LeaseNotRenewed
        exp_alerts: &missed
          - exp_labels: { severity: page }
            exp_annotations:
              summary: A replica has missed a renewal, and a group stops when its lease ends. `kestrel status` says when, and what to do.
      - { eval_time: 3m, alertname: LeaseNotRenewed, exp_alerts: [] }
      - { eval_time: 4m, alertname: LeaseNotRenewed, exp_alerts: *missed }

  - name: a contested epoch is reported
    interval: 1m
    input_series:
      - { series: 'kestrel_ledger_epoch_failing{node="ledger-1"}', values: 1x4 }
    alert_rule_test:
      - eval_time: 3m
        alertname: EpochInDoubt
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: Another cluster has run on this archive, or its epochs cannot be read. See `kestrel status`.

  - name: an archive that fails, falls behind or cannot be read is reported
    interval: 1m
    input_series:
      - { series: 'kestrel_log_archive_failing{node="log-1"}', values: 1x4 0x15 }
      - { series: 'kestrel_log_archive_lag_seconds{node="log-1"}', values: 0x9 700x10 }
      - { series: 'kestrel_log_archive_read_failures_total{node="log-2"}', values: 0x4 1x15 }
      - { series: 'kestrel_state_archive_failing{node="log-2"}', values: 1x19 }
    alert_rule_test:
      - { eval_time: 8m, alertname: StateNotArchived, exp_alerts: [] }
      - eval_time: 14m
        alertname: StateNotArchived
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: The archive's newest state is growing old, so a restore would take longer. See `kestrel status`.
      - eval_time: 3m
        alertname: ArchiveFailing
        exp_alerts: &archive_failing
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: The log or the ledger is not being archived and dropped, so its disks grow. See `kestrel status`.
      - { eval_time: 8m, alertname: ArchiveFailing, exp_alerts: [] }
      - { eval_time: 14m, alertname: ArchiveFailing, exp_alerts: *archive_failing }
      - eval_time: 8m
        alertname: ArchiveUnreadable
        exp_alerts:
          - exp_labels: { severity: ticket, node: log-2 }
            exp_annotations:
              summary: log-2 could not serve old records from the archive. Its log says why.

  - name: a lost segment and a scrub that is overdue are reported
    interval: 1m
    input_series:
      - { series: 'kestrel_ledger_archive_lost_segments{node="ledger-1"}', values: 0x4 1x5 }
      - { series: 'kestrel_log_archive_check_age_seconds{node="log-1"}', values: 0+60x10 }
      - { series: 'kestrel_log_archive_check_limit_seconds{node="log-1"}', values: 300x10 }
    alert_rule_test:
      - { eval_time: 4m, alertname: ArchiveDamaged, exp_alerts: [] }
      - { eval_time: 4m, alertname: ArchiveUnchecked, exp_alerts: [] }
      - eval_time: 8m
        alertname: ArchiveDamaged
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: An archived segment is lost, or cannot be checked. `kestrel status` names it.
      - eval_time: 8m
        alertname: ArchiveUnchecked
        exp_alerts:
          - exp_labels: { severity: ticket, node: log-1 }
            exp_annotations:
              summary: log-1 has not read every archived segment within `check_within`.

  - name: a participant that is stood in for is a ticket, and pages only once its mandate is suspended
    interval: 1m
    input_series:
      - { series: 'up{job="kestrel",role="verifier",participant="alder",node="v1"}', values: 0x10 }
      - { series: 'kestrel_ledger_stood_in_for{participant="alder",node="l1"}', values: 1x10 }
      - { series: 'kestrel_ledger_stood_in_for{node="l1"}', values: 0x10 }
      - { series: 'kestrel_ledger_mandate_suspended{participant="alder",node="l1"}', values: 0x5 1x5 }
    alert_rule_test:
      - { eval_time: 4m, alertname: ServiceDown, exp_alerts: [] }
      - { eval_time: 4m, alertname: MandateSuspended, exp_alerts: [] }
      - eval_time: 4m
        alertname: ParticipantStoodInFor
        exp_alerts:
          - exp_labels: { severity: ticket, participant: alder }
            exp_annotations:
              summary: Blocks commit without alder, on its deputies' confirmations.
      - eval_time: 8m
        alertname: MandateSuspended
        exp_alerts:
          - exp_labels: { severity: page, participant: alder }
            exp_annotations:
              summary: A verifier of alder had an alarm, and suspended its mandate. See `kestrel status`.

  - name: a block comes near its deadline, then one misses it, and the log's clock falls behind
    interval: 10s
    input_series:
      - { series: "kestrel_ledger_deadline_slack_seconds", values: 23x60 }
      - { series: "kestrel_ledger_deadline_grace_seconds", values: 7.7x60 }
      - { series: "kestrel_ledger_deadline_left_seconds", values: 24x11 5 24x47 }
      - { series: "kestrel_ledger_misses_total", values: 0x23 1x36 }
      - { series: "kestrel_rpc_log_time_behind_seconds", values: 0x35 9x24 }
    alert_rule_test:
      - { eval_time: 1m, alertname: DeadlineIsNear, exp_alerts: [] }
      - { eval_time: 3m, alertname: DeadlineMissed, exp_alerts: [] }
      - { eval_time: 5m, alertname: LogClockIsBehind, exp_alerts: [] }
      - eval_time: 3m
        alertname: DeadlineIsNear
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: A block used three quarters of its slack. Find what delayed it, or lengthen the time to settle.
      - eval_time: 5m
        alertname: DeadlineMissed
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: A block missed its deadline, so payments have expired. `kestrel status` says what is late.
      - eval_time: 8m
        alertname: LogClockIsBehind
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: The log's time is behind Harrowgate's. Once that uses up the slack, every payment expires.

  - name: each block's longest wait grows from 17 s to 25 s
    interval: 10s
    input_series:
      - { series: "kestrel_rpc_longest_wait_seconds_count", values: 0+5x60 }
      - { series: "kestrel_rpc_longest_wait_seconds_sum", values: 0+85x29 2590+125x30 }
    alert_rule_test:
      - { eval_time: 6m, alertname: PaymentsLate, exp_alerts: [] }
      - eval_time: 9m
        alertname: PaymentsLate
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: Payments become final, but late. Find the stage that has grown.
