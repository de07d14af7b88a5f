# A restart kept a revocation, but revived the thief's grant

**Found by** a model-made tester. After `revoke-key` and `rotate-key` in discarded heights, the thief's mandate debited again.

**Cause.** The first batch ended the grants of members that were suspended at that time, and the kept rotation had ended the suspension.

**Fix.** The restart's [effects](../rules-version-3.md) follow from the actions of its kept seals. They also repeat the quorum's `--end-grant`.

**Test.** `grant_that_ended_in_discarded_heights_stays_ended`.
