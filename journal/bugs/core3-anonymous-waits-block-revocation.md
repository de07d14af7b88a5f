# Other callers kept `revoke-key` from working

**Found by** a model-made reading of the changes route, and by a model-made test of the validator at feae561.

**Symptom.** With 256 anonymous calls that waited for an audit bundle at each validator, `revoke-key` timed out, and the stolen key paid. So it did after one forged change with 1,000 approvals from its own address, under a low `max_calls_per_second`.

**Cause.** A change needed three things that others could use up: a permit for anonymous calls, one of `max_waiting_reads`, and its address's budget of signature checks, which was charged before any check.

**Fix.** `/v1/epochs` and `/v1/changes` are a class of their own, with separate permits and rate. One address gets half of a class's permits. A change takes no read permit. Its first approval is checked in a queue, on one thread, before anything is charged, and a member's revocation is never charged.

**Cost.** Anonymous callers behind one proxy share 128 running calls instead of 256.

**Test.** `waiting_anonymous_calls_do_not_delay_a_revocation`, `forged_changes_delay_neither_a_revocation_nor_a_rotation`.
