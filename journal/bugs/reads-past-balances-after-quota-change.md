# After pruning, a second change of a quota made past balances unreadable

Found by a model-made test of reads at 9e58f39.

**Symptom.** `balances --at-date` gave 410 for a height that every validator kept.

**Cause.** The rewind counted the accounts opened since the earlier grant in the index, which was pruned there.

**Fix.** Each earlier seal has one unknown, the first account opened after it. The validator searches for the values that give the certified state
root. Storing a count with each seal would not have helped a validator that had already pruned, or that synchronized later.

The search ends after 100,000 candidates, which several members with many accounts from before different pruned grants exceeded. So a validator also
keeps the quotas that each seal replaces, when it applies it. That needs only the later seal, which is in the kept history. Backups hold these files too, because a ledger that was restored from them had lost them all.

**Cost and limits.** One file of about 4 bytes a member, with an fsync, for each seal that sets a quota. A validator that did not apply the seal with this release, as after a state sync,
still searches, and hashes all accounts for that. The client fails over to one that did.

**Limit of the search.** If no validator or backup has the file, the search can fail. The later seal has overwritten the quotas, an account does not record when it was opened, and a seal's header has no
account count. So without the pruned batches, only the state root depends on the missing counts, and finding them is a search for a hash's preimage. It has about m^k candidates for k grants
with m openings each. A higher limit or another order would pass the test, and fail with one more grant. Archives hold the counts, and a validator [now reads them, or asks its peers](../manifests.md).

**Test.** `past_balances_are_read_although_the_seal_that_granted_a_replaced_quota_is_pruned`, `past_balances_are_read_after_many_openings_before_two_pruned_grants` and
`past_balances_are_read_after_many_openings_and_a_restore`, and `past_balances_are_read_after_many_openings_without_the_replaced_quotas`.
