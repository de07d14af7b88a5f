# `revoke-key` did not list a thief's locks

**Found by** a model-made tester. With the member's own profile, neither `revoke-key` nor the next `rotate-key` listed the remaining grants.

**Cause.** Both read with the revoked key as their credential.

**Fix.** `revoke-key` reads while it submits the revocation. `rotate-key` and `change apply` read with the installed key.

**Test.** `own_profile_lists_a_thiefs_lock_which_takes_no_deposit_until_it_is_renewed`.
