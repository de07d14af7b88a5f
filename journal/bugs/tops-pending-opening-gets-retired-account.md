# An opening that waited through a restart got a retired number

**Found by** a model-made tester. A gateway's pending `POST /v1/accounts` was `applied` with an account that takes no deposits.

**Cause.** Only the route skipped the retired numbers, and the submitter signed the call again without it.

**Fix.** The submitter skips them before each signature of an opening.

**Test.** `second_restart_from_the_same_backup_retires_more_and_a_waiting_opening_skips_the_range`.
