# Attestations excluded the repair of quotas

**Found by** two end-to-end tests in `reads::system_faults`.

**Symptom.** A validator that had lost its replaced quotas and its archives never restored the quotas, so reads of past balances timed out.

**Cause.** The state-sync loop runs one task per iteration, and asks the archivists before it repairs or backfills. With an archive interval of 1 s, that was due in every iteration.

**Fix.** It never asks them in two iterations in a row.

**Tests.** `replaced_quotas_are_fetched_from_a_peer` and `past_balances_are_read_although_the_seal_that_granted_a_replaced_quota_is_pruned`, unchanged.
