# No alert fired when the call log refused one token

**Found** by a model-made test of the gateway at 6685c0e.

**Cause.** `/ready` fails only once every paying name is refused, and `SilverbrookGatewayCallsFail` needs 5% of all submissions. No rule used `call_log_failed`.

**Fix.** `SilverbrookGatewayCallLogFails` in `deploy/alerts.yml`.

**Test:** `gateway_is_not_ready_without_its_call_log_or_a_quorum` checks that the rule's metric has the rule's value. It does not run Prometheus.
