# A wiped gateway answered 410 for 7 s after its validator was ready

**Found** by a model-made check of the promises, on a pruned ledger. The retry table tells no caller to repeat a 410.

**Cause.** The gateway had recorded a gap while its validator was down, and asked for that history only every 5 s.

**Fix.** Before a 410, the gateway asks whether a validator has the gap. If one does, the answer is 504.

**Tests:** `running_submitter_fills_its_gap_once_the_own_validator_has_the_history`, and on real processes `wiped_gateway_calls_no_key_pruned_once_its_validator_is_ready`.
