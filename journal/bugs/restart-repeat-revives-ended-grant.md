# Repeating every key after a restart left a grant live that had been ended

**Found by** a model-made tester, as a lead. The creation and the end of a grant were both in discarded heights. The repeated creation applied, and the repeated end got `no_grant`.

**Cause.** The id came from the request's signing digest, so the repeat got another.

**Fix.** Under rules version 3, a call with a key [derives the id](../rules-version-3.md#grant-ids) from that key and the terms. A grantee that repeats its end before the owner's creation still gets `no_grant`, and ends the grant under a new key.

**Test.** `repeated_keys_end_the_grant_that_they_create_again`.
