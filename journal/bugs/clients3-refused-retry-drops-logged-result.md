# A refused retry left a payment without a result in the call log

**Found by** a model-made test of the gateway at feae561.

**Symptom.** A key got 504, and a retry with an invalid body got 422. The first call then executed, and the log's last line for the key was the 422.

**Cause.** A retry cancels the task that [logs a late result](gateway-call-log-lacks-result.md), and only another 504 started it again.

**Fix.** So does any refusal of a call that had cancelled one.

**Test.** `result_is_logged_after_a_refused_retry_of_a_pending_key`.
