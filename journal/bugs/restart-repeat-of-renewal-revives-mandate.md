# Repeating a creation that had renewed a mandate left it live

**Found by** a model-made tester. A creation without `grant_id` renewed a mandate from kept heights, and its owner then ended it. A restart discarded both calls. Their repeats left a live mandate, and the end got `no_grant`.

**Cause.** The restart ends the mandate, so the repeated creation makes a new one, with the id of its own key.

**Fix.** An id [holds its account and grantee](../rules-version-3.md#grant-ids). After a restart that may discard heights, the end of an id that is not live applies to their unlocked grant.

**Test.** `repeated_keys_end_a_mandate_that_a_discarded_creation_had_renewed`, and `end_of_an_earlier_id_applies_only_after_a_restart_to_a_mandate_of_the_same_parties`.
`repeat_of_applied_calls_leaves_no_mandate_beyond_the_original` repeats every suffix of each sequence of up to five applied creations, renewals and ends on one account.

**The other cases.** That rule missed a creation that gave a lock, one whose id was from rules version 2, and one that had been rejected.

| Option | Verdict |
| --- | --- |
| The rule covers locks too | Rejected: a grantee's late end would free later collateral, which cannot be undone |
| The restart suspends a mandate instead of removing it, so that the repeats meet the same table | Rejected: owner and grantee repeat on their own. Whether the grantee's end came before or after the owner's lock, the ledger gets the same two calls, and one of the two histories ends with a lock |
| The key cache keeps each discarded result that may be of a grant, and the writer does not send a repeat that would change it | Built, for gateways and commands alike |

A repeat is sent if it gets its id back, if that id is live, or if the rule above covers it. **Cost:** a grant that rules version 2 created in the lost heights needs a new key, and would have got a new id anyway.

**Tests.** `repeat_of_a_creation_that_renewed_gives_a_lock_only_under_its_earlier_id`, `repeat_of_a_creation_that_renewed_a_mandate_of_rules_version_2_is_refused`, `gateway_refuses_the_repeat_of_a_rejected_creation`.

**Limit.** A host without that cache sends the repeat. `histories_with_and_without_a_last_lock_have_the_same_repeats` shows that the ledger cannot decide it for a lock or a rejection.
For a mandate of rules version 2 it could, if the table kept the ids of ended grants. `repeated_end_applies_to_a_renewed_mandate_of_rules_version_2` stays a known failure.
