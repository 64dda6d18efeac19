# Prometheus rules. `slicefarm health` says more about each alert, and what to do.
groups:
  - name: slicefarm
    rules:
      - alert: SlicefarmHasNoLeader
        expr: (max(slicefarm_leader) or vector(0)) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No coordinator leads, so no slice is published and no scan is accepted.
      - alert: SlicefarmAlarm
        expr: max by (code) (slicefarm_alarms{level="alarm"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Health has the alarm {{ $labels.code }}."
      - alert: SlicefarmWarning
        expr: max by (code) (slicefarm_alarms{level="warning"})
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Health has the warning {{ $labels.code }}."
      - alert: SlicefarmStoreIsFilling
        expr: predict_linear(slicefarm_disk_free_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "At this rate, the disk of {{ $labels.instance }} is full within a day."
