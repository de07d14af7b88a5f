# Prometheus alert rules for a scrape job named `silverbrook`. They fire on waiting work, never on
# silence: an idle ledger finalizes nothing.
groups:
  - name: silverbrook
    rules:
      - alert: SilverbrookValidatorDown
        expr: up{job="silverbrook"} == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus"
          action: "Read the last lines of its log. A failed write or a full disk stops the process."
      - alert: SilverbrookFinalityStalled
        expr: silverbrook_stalled_seconds > 10
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has work that is not being finalized"
          action: "`silverbrook status` names the stage that blocks the next height."
      - alert: SilverbrookQuorumLost
        expr: silverbrook_quorum_margin < 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} sees fewer voters than a quorum"
          action: "`silverbrook status` names the members whose validators cannot vote."
      - alert: SilverbrookQuorumMarginLow
        expr: silverbrook_quorum_margin >= 0 and silverbrook_quorum_margin < ignoring(state) silverbrook_validators{state="total"} / 20
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} sees a quorum margin under 5% of the validators"
          action: "Postpone restarts and upgrades."
      - alert: SilverbrookDuplicateKey
        expr: silverbrook_problem{kind="duplicate_key"} == 2
        for: 0m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} shares its validator key with another process"
          action: "Stop one of the two at once."
      - alert: SilverbrookAdminKeyNotice
        expr: silverbrook_problem{kind="admin_key_notice"} > 0
        for: 0m
        labels:
          severity: critical
        annotations:
          summary: "A quorum is replacing the admin key of the member that runs {{ $labels.instance }}"
          action: "Unless you asked for that key, have the members cancel the replacement within 7 days."
      - alert: SilverbrookClockWrong
        expr: silverbrook_problem{kind="wrong_clock"} > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has a clock more than 2 s from the validators' median"
          action: "Check this host's time synchronization."
      - alert: SilverbrookLedgerTimeAhead
        expr: silverbrook_problem{kind="ledger_time_ahead"} > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} sees a finalized timestamp ahead of the validators' clocks"
          action: "No transfer is saved until the clocks reach it. Have every member check its clock."
      - alert: SilverbrookValidatorCannotVote
        expr: silverbrook_problem{kind=~"blocked|banned|paused"} > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} cannot vote: it is {{ $labels.kind }}"
          action: "`silverbrook status` names the cause."
      - alert: SilverbrookHistoryIncomplete
        expr: silverbrook_history_gap_heights > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} finalized heights"
          action: "No member may delete its data now. If the count does not fall, restore a backup."
      - alert: SilverbrookPeerMisconfigured
        expr: silverbrook_problem{kind=~"peer_wrong_clock|peer_duplicate_key|peer_banned|peer_paused"} > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}"
          action: "`silverbrook status` names the members to contact."
      - alert: SilverbrookValidatorNotReady
        expr: silverbrook_ready == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has a critical problem"
          action: "`silverbrook status` names the cause."
      - alert: SilverbrookValidatorBehind
        expr: silverbrook_height{stage="highest_certified"} - ignoring(stage) silverbrook_height{stage="applied"} > 100
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is more than 100 heights behind"
          action: "Check its CPU, disk and bandwidth."
      - alert: SilverbrookAggregationBehind
        expr: silverbrook_aggregation_lag_seconds > 60
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has an audit bundle more than 60 s old"
          action: "Aggregation lacks CPU or memory on the validators that run it."
      - alert: SilverbrookSubmitLatencyHigh
        expr: histogram_quantile(0.99, rate(silverbrook_stage_seconds_bucket{stage="submit_to_saved"}[5m])) > 2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has a p99 submit-to-saved latency over 2 s"
          action: "Compare the stages on the dashboard."
      - alert: SilverbrookFsyncSlow
        expr: histogram_quantile(0.99, rate(silverbrook_stage_seconds_bucket{stage="fsync"}[5m])) > 0.1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has a p99 fsync time over 100 ms"
          action: "Every vote waits for an fsync. Give data_dir a faster or less busy disk."
      - alert: SilverbrookStorageMaintenanceFails
        # `increase` misses what was counted before the first scrape.
        expr: increase(silverbrook_maintenance_failures_total[3h]) > 0 or (silverbrook_maintenance_failures_total > 0 and silverbrook_uptime_seconds < 10800)
        for: 0m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} failed to scan, archive or prune its history"
          action: "Search its log for 'storage maintenance failed'."
      - alert: SilverbrookDiskAlmostFull
        expr: silverbrook_disk_bytes{kind="available"} / ignoring(kind) silverbrook_disk_bytes{kind="total"} < 0.1
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has under 10% of its disk free"
          action: "Add space, or export and prune history. The validator stops when a write fails."
      - alert: SilverbrookDiskFillingUp
        expr: predict_linear(silverbrook_disk_bytes{kind="available"}[6h], 3 * 86400) < 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within 3 days"
          action: "Add space, or export and prune history."
      - alert: SilverbrookCallsRefused
        expr: sum without (status) (rate(silverbrook_http_responses_total{status=~"429|503"}[5m])) / sum without (status) (rate(silverbrook_http_responses_total[5m])) > 0.05
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refuses over 5% of API calls"
          action: "The detail of each refusal names the limit. See [limits] in node.toml."
      - alert: SilverbrookMisbehaviourRecorded
        # `increase` misses what was counted before the first scrape.
        expr: increase(silverbrook_evidence_total[15m]) > 0 or (silverbrook_evidence_total > 0 and silverbrook_uptime_seconds < 900)
        for: 0m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} recorded proof that another validator misbehaved"
          action: "The log names the offender. Tell the other members."
      - alert: SilverbrookGatewayDown
        expr: up{job=~"silverbrook.gateway"} == 0 or (up == 0 and on (job, instance) last_over_time(silverbrook_gateway_ready[7d]))
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "The gateway {{ $labels.instance }} does not answer Prometheus"
          action: "Read the last lines of its log, and check that the scrape's token is valid."
      - alert: SilverbrookGatewayNotReady
        expr: silverbrook_gateway_ready == 0
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} cannot pay"
          action: "Its /ready names the cause."
      - alert: SilverbrookGatewayCallLogFails
        expr: silverbrook_gateway_call_log_failed == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} refuses the calls of a token because of its call log"
          action: "Rotate the call log, or free space on its disk. The gateway's log has any write error."
      - alert: SilverbrookGatewayKeysPruned
        expr: silverbrook_gateway_keys_pruned == 1
        for: 0m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} lacks idempotency keys that no reachable validator has"
          action: "See Key retention in docs/operate/gateway.md."
      - alert: SilverbrookGatewayTokenExpires
        expr: silverbrook_gateway_token_expiry_timestamp_seconds - time() < 14 * 86400
        for: 0m
        labels:
          severity: warning
        annotations:
          summary: "A named token of {{ $labels.instance }} expires within 14 days"
          action: "Find it in the tokens file, and run silverbrook token renew or revoke."
      - alert: SilverbrookGatewayCallsFail
        expr: sum without (status) (rate(silverbrook_gateway_submissions_total{status=~"5.."}[5m])) / sum without (status) (rate(silverbrook_gateway_submissions_total[5m])) > 0.05
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has no result for over 5% of its submissions"
          action: "Run silverbrook status."
