# Repeating a creation that had renewed a mandate left it live

**Found by** a model-made tester. A creation without `grant_id` renewed a mandate from kept heights, and its owner then ended it. A restart discarded both calls. Their repeats left a live mandate, and the end got `no_grant`.

**Cause.** The restart ends the mandate, so the repeated creation makes a new one, with the id of its own key.

**Fix.** An id [holds its account and grantee](../rules-version-3.md#grant-ids). After a restart that may discard heights, the end of an id that is not live applies to their unlocked grant.

**Test.** `repeated_keys_end_a_mandate_that_a_discarded_creation_had_renewed`, and `end_of_an_earlier_id_applies_only_after_a_restart_to_a_mandate_of_the_same_parties`.
`repeat_of_applied_calls_leaves_no_mandate_beyond_the_original` repeats every suffix of each sequence of up to five applied creations, renewals and ends on one account.

**Open.** Each of these has a known failure. The ledger has no record of the discarded heights, so it cannot tell a repeated key from a new one.

| Case | Why it stays | Test |
| --- | --- | --- |
| The repeated creation is a lock | The same rule would let a grantee's late end free later collateral, which cannot be undone. The grantee gets `no_grant`, and can end the new id | `repeated_end_applies_to_a_lock_that_a_discarded_creation_had_renewed` |
| The renewed mandate is from rules version 2 | Its id holds no account. The table would have to keep the ids of ended grants, which was not tried | `repeated_end_applies_to_a_renewed_mandate_of_rules_version_2` |
| The creation was rejected, and now applies | It equals a new creation, which has to apply, as a rejected transfer may | `repeat_of_a_rejected_creation_creates_no_grant` |
