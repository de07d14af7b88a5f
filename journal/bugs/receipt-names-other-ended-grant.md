# The receipt of an end named a grant that it had not ended

**Found by** a model-made tester. After a restart, an end applied to the account's later mandate, but `verify` and `request --id` printed the earlier id.

**Cause.** They preferred the id of the operation to that of its outcome.

**Fix.** They print the id of the outcome. A validator's record of the request has the other one as `requested_grant_id`.

**Test.** `repeated_keys_end_a_mandate_that_a_discarded_creation_had_renewed`.
