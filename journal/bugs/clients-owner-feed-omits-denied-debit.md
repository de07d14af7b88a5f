# An owner's feed omitted a failed debit under its grant

**Found** by a model-made tester of the clients at 988a6a9b. A comparison of feeds with the results of all calls showed it, for debits to a retired number or to an account with suspended deposits.

**Cause.** Only the signer's feed gets a denied debit, which was meant for `no_grant` alone.

**Fix.** Only `no_grant` hides a debit from the owner.

**Test:** `payments::closed_payee::feed_of_the_owner_has_a_granted_debit_to_a_payee_with_suspended_deposits`.
