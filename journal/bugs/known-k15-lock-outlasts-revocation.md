# A thief's lock took deposits after `revoke-key`

**Found by** a model-made tester. The grantee of a lock from a stolen key debited a deposit that arrived after the revocation.

**Cause.** A revocation keeps locks, so that a defaulter cannot free its collateral.

**Fix.** Under [rules version 3](../rules-version-3.md), the revocation suspends deposits to each locked account until the lock ends or the owner renews it.

**Test.** `own_profile_lists_a_thiefs_lock_which_takes_no_deposit_until_it_is_renewed`, `lock_of_a_revoked_key_takes_no_deposit_until_it_is_renewed_or_ended`.
