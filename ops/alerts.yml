# Example Prometheus alerts. They expect a job named `kestrel` whose targets carry the labels in the
# targets.json that `kestrel init` writes. docs/runbook.md says what to do about each.
groups:
  - name: kestrel
    rules:
      - alert: ChainStalled
        expr: min(kestrel_rpc_stalled) == 1
        for: 10s
        labels: { severity: page }
        annotations:
          summary: Every rpc node sees the head standing still. `kestrel status` says why.

      - alert: PaymentsFailing
        expr: min by (kind) (kestrel_problem{role="rpc", kind=~"payments_expire|payments_late"}) == 1
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "Every rpc node reports {{ $labels.kind }}. `kestrel status` says more."

      - alert: NodeAlarm
        expr: kestrel_alarm == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} has stopped on evidence of lost history. `kestrel status` names it."

      - alert: FalseData
        expr: kestrel_false_data_total > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} has caught {{ $labels.source }} sending false data. `kestrel status` says what."

      - alert: MixedVersions
        expr: increase(kestrel_version_refusals_total[1m]) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} refuses a node of another protocol version. `kestrel status` names it."

      - alert: NoLeader
        expr: max by (role) (kestrel_raft_leading * kestrel_raft_in_touch) == 0
        for: 10s
        labels: { severity: page }
        annotations:
          summary: The {{ $labels.role }} group has no leader with a quorum.

      - alert: ServiceDown
        expr: >
          max by (role, participant) (up{job="kestrel"})
          unless max by (role, participant) (kestrel_ready) == 1
          unless on (participant) max by (participant) (kestrel_ledger_stood_in_for) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No {{ $labels.role }} is ready{{ with $labels.participant }} for {{ . }}{{ end }}.

      - alert: OneFailureFromLosingQuorum
        expr: >
          2 * (sum by (role) (kestrel_raft_in_touch) - 1)
          <= (max by (role) (kestrel_raft_voters * kestrel_raft_in_touch) > 0
              or count by (role) (up{job="kestrel", role=~"ledger|log"}))
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The {{ $labels.role }} group stops if it loses or reboots one more replica.

      - alert: RefusingWallets
        expr: max(kestrel_rpc_busy or kestrel_problem{kind="wallets_shed"}) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: A node is shedding sends, or turning new payments away.

      - alert: BuilderBarred
        expr: max by (builder) (kestrel_ledger_builder_barred) == 1
        labels: { severity: page }
        annotations:
          summary: A verifier found that {{ $labels.builder }} wrote a false entry. See `kestrel operator bars`.

      - alert: ParticipantStoodInFor
        expr: max by (participant) (kestrel_ledger_stood_in_for) == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: Blocks commit without {{ $labels.participant }}, on its deputies' confirmations.

      - alert: MandateSuspended
        expr: max by (participant) (kestrel_ledger_mandate_suspended) == 1
        labels: { severity: page }
        annotations:
          summary: A verifier of {{ $labels.participant }} had an alarm, and suspended its mandate. See `kestrel status`.

      - alert: NodeDown
        expr: up{job="kestrel"} == 0 or kestrel_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.host }} is down or not ready."

      - alert: NodeSlow
        expr: kestrel_slow == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.host }} is slow or stuck. `kestrel status` says how."

      - alert: FrequentElections
        expr: max by (role) (delta(kestrel_raft_term[10m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: The {{ $labels.role }} group keeps changing leader. Look at its disks and network.

      - alert: ClosedForReview
        expr: max(kestrel_ledger_closed_for_review) == 1
        labels: { severity: page }
        annotations:
          summary: Harrowgate was restored, and banks and blocks wait for `kestrel operator reopen`.

      # The threshold fits the default proof and block times.
      - alert: PaymentsLate
        expr: >-
          max(rate(kestrel_rpc_longest_wait_seconds_sum[1m]) / rate(kestrel_rpc_longest_wait_seconds_count[1m])) > 20
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: Payments become final, but late. Find the stage that has grown.

      - alert: DeadlineMissed
        expr: max(increase(kestrel_ledger_misses_total[5m])) > 0
        labels: { severity: page }
        annotations:
          summary: A block missed its deadline, so payments have expired. `kestrel status` says what is late.

      - alert: DeadlineIsNear
        expr: >-
          max(min_over_time(kestrel_ledger_deadline_left_seconds[5m]))
          < max(kestrel_ledger_deadline_slack_seconds) / 4
        labels: { severity: ticket }
        annotations:
          summary: A block used three quarters of its slack. Find what delayed it, or lengthen the time to settle.

      - alert: LogClockIsBehind
        expr: >-
          min(kestrel_rpc_log_time_behind_seconds) > max(kestrel_ledger_deadline_grace_seconds)
          and max(kestrel_ledger_deadline_slack_seconds) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: The log's time is behind Harrowgate's. Once that uses up the slack, every payment expires.

      - alert: ClockIsOff
        expr: abs(kestrel_raft_wall_clock_ahead_seconds) > 2
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: "The wall clock of {{ $labels.node }} differs from its group's time."

      - alert: RpcBehind
        expr: kestrel_rpc_lag_seconds > 2
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} cannot keep up with the log."

      - alert: ArchiveFailing
        expr: >-
          max(kestrel_log_archive_failing) == 1 or max(kestrel_log_archive_lag_seconds) > 600
          or max(kestrel_ledger_archive_failing) == 1 or max(kestrel_ledger_archive_lag_seconds) > 600
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The log or the ledger is not being archived and dropped, so its disks grow. See `kestrel status`.

      - alert: RestoreWouldLoseMore
        expr: >-
          max(kestrel_log_archive_tail_failing) == 1 or max(kestrel_ledger_archive_tail_failing) == 1
          or max(kestrel_problem{kind="old_rows_unarchived"}) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The archive is not within seconds of the log or the ledger, or has lost old rows. See `kestrel status`.

      - alert: ArchiveDamaged
        expr: max(kestrel_log_archive_lost_segments) > 0 or max(kestrel_ledger_archive_lost_segments) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: An archived segment is lost, or cannot be checked. `kestrel status` names it.

      - alert: ArchiveUnchecked
        expr: >-
          kestrel_log_archive_check_age_seconds > kestrel_log_archive_check_limit_seconds
          or kestrel_ledger_archive_check_age_seconds > kestrel_ledger_archive_check_limit_seconds
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has not read every archived segment within `check_within`."

      - alert: LeaseNotRenewed
        expr: max(kestrel_log_lease_failing) == 1 or max(kestrel_ledger_lease_failing) == 1
        labels: { severity: page }
        annotations:
          summary: A replica has missed a renewal, and a group stops when its lease ends. `kestrel status` says when, and what to do.

      - alert: EpochInDoubt
        expr: max(kestrel_log_epoch_failing) == 1 or max(kestrel_ledger_epoch_failing) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: Another cluster has run on this archive, or its epochs cannot be read. See `kestrel status`.

      - alert: StateNotArchived
        expr: max(kestrel_state_archive_failing) == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The archive's newest state is growing old, so a restore would take longer. See `kestrel status`.

      - alert: HistoryFailing
        expr: max by (node) (kestrel_rpc_history_failing{task!="damage"}) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} cannot archive, merge or check its history, so its disk may grow. See `kestrel status`."

      - alert: HistoryDamaged
        expr: max by (node) (kestrel_rpc_history_failing{task="damage"}) == 1
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has found part of its history lost or damaged. `kestrel status` names it."

      - alert: OldRowsMissing
        expr: max by (node) (kestrel_raft_cold_failing) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} lacks old rows, and stops at the first command that needs one. `kestrel status` says why."

      - alert: ArchiveUnreadable
        expr: >-
          increase(kestrel_log_archive_read_failures_total[10m]) > 0
          or increase(kestrel_ledger_archive_read_failures_total[10m]) > 0
          or increase(kestrel_rpc_archive_read_failures_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} could not serve old records from the archive. Its log says why."

      - alert: TimeSourceFailing
        expr: kestrel_raft_time_source_failing == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} cannot use a time source, so a power cut may need an operator. See `kestrel status`."

      - alert: CertificateExpiring
        expr: kestrel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "A certificate of {{ $labels.node }} expires within 30 days. See `kestrel certificates renew`."

      - alert: CertificateNearlyExpired
        expr: kestrel_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: { severity: page }
        annotations:
          summary: "A certificate of {{ $labels.node }} expires within 3 days. See `kestrel certificates renew`."

      - alert: MarkLost
        expr: increase(kestrel_raft_marks_deleted_total[1h]) > 0 or kestrel_raft_mark_kept == 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} loses its mark in /dev/shm, so a restart may count as a reboot. See `kestrel status`."

      - alert: OutputDropped
        expr: increase(kestrel_output_lines_dropped_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is dropping lines, since its standard error does not take them."
