# A feed and a receipt showed a lock that secured nothing

**Found by** a model-made tester. A member's lock on another member's account was `applied`.

**Cause.** Voters decide a grant before execution, and do not know owners.

**Fix.** Under [rules version 3](../rules-version-3.md), the grant's row proves the owner. Otherwise the status is `not_owner`, and no feed has an entry. Under version 2 the result is certified as `applied`, and stays so.

**Test.** `grant_on_a_foreign_account_is_rejected_in_no_feed_and_suspends_no_deposits`.
