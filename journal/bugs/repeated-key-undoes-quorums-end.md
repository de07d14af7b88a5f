# A repeated key revived a lock that the quorum had ended

**Found by** a model-made tester. A restart discarded a lock's creation and kept the quorum's end of it. The owner repeated its key, and the grantee drained the account.

**Cause.** The kept end applied once, in the first batch, when the table lacked that id. The repeat then got the same id.

**Fix.** A creation with an id that a kept seal has ended gets `no_grant`. A writer also refuses the repeat of a creation that had renewed such a grant.

**Test.** `repeat_on_another_host_does_not_create_a_grant_that_the_quorum_has_ended`.
