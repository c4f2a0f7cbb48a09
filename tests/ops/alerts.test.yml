rule_files: [../../ops/alerts.yml]
evaluation_interval: 10s
tests:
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
