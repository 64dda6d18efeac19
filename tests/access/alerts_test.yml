rule_files: [../../deploy/alerts.yml]
tests:
  - name: A takeover raises nothing, and nor does it interrupt an alarm
    interval: 30s
    input_series:
      - { series: 'slicefarm_leader{instance="a"}', values: "1x9 0x10" }
      - { series: 'slicefarm_leader{instance="b"}', values: "0x10 1x9" }
      - { series: 'slicefarm_alarms{instance="a",code="data_lost",level="alarm"}', values: "1x9 stale" }
      - { series: 'slicefarm_alarms{instance="b",code="data_lost",level="alarm"}', values: "_x10 1x9" }
    alert_rule_test:
      - { eval_time: 5m, alertname: SlicefarmHasNoLeader }
      - { eval_time: 6m, alertname: SlicefarmHasNoLeader }
      - eval_time: 5m
        alertname: SlicefarmAlarm
        exp_alerts:
          - exp_labels: { severity: critical, code: data_lost }
            exp_annotations: { summary: Health has the alarm data_lost. }
  - name: Coordinators that do not answer at all are no leader
    interval: 1m
    input_series:
      - { series: 'slicefarm_leader{instance="a"}', values: "1 1 stale" }
    alert_rule_test:
      - eval_time: 4m
        alertname: SlicefarmHasNoLeader
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No coordinator leads, so no slice is published and no scan is accepted." }
  - name: A warning must last
    interval: 1m
    input_series:
      - { series: 'slicefarm_alarms{code="store_down",level="warning"}', values: "1x20" }
      - { series: 'slicefarm_alarms{code="repairing",level="warning"}', values: "1x5 stale" }
    alert_rule_test:
      - { eval_time: 5m, alertname: SlicefarmWarning }
      - eval_time: 16m
        alertname: SlicefarmWarning
        exp_alerts:
          - exp_labels: { severity: warning, code: store_down }
            exp_annotations: { summary: Health has the warning store_down. }
  - name: Only the disk that runs out within a day is named
    interval: 1m
    input_series:
      - { series: 'slicefarm_disk_free_bytes{instance="a"}', values: "1000-1x200" }
      - { series: 'slicefarm_disk_free_bytes{instance="b"}', values: "9000-1x200" }
    alert_rule_test:
      - eval_time: 2h
        alertname: SlicefarmStoreIsFilling
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "At this rate, the disk of a is full within a day." }
