# A renewal locked released collateral again

**Found by** a model-made tester. If the grantee ended a lock while `grant renew` waited, the command created a new lock and exited with 0.

**Cause.** The ledger had no renewal, so the command signed a creation.

**Fix.** [Rules version 3](../rules-version-3.md) has an operation that names the grant, which a gateway's caller selects with `grant_id`. Under version 2 the command compares the ids afterwards, and exits with 1.

**Test.** `renewal_needs_the_signers_live_grant_on_that_account`, `renewal_of_an_ended_grant_creates_none_and_its_key_outlasts_the_switch_of_rules`.
