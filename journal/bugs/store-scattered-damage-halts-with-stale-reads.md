# Scattered damage halted the ledger with stale reads

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** With another damaged batch on each validator, all started below it, served old balances as ready, and saved nothing.

**Cause.** Stored heights above the finalized one were neither served to peers nor finalized again, and readiness ignored them.

**Fix.** State sync serves them and fetches the gaps among them, and the replica is then rebuilt. A validator is not ready below its highest stored certificate, and reports that to its peers.

**Test.** `validators_that_each_start_with_another_damaged_batch_resume_without_a_stale_read`.
