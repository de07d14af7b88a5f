# The gateway paid a file of release 1 again

**Found** by a model-made test of upgrades at 9e58f39. A row with the reference `0004711` got 200 after release 1 had paid it.

**Cause.** Release 1 stored 4711, and the gateway searched for the exact text.

**Fix.** It now uses [the comparison of `submit`](gateway-run-repays-normalized-reference.md).

**Test:** `compatibility::resemblance::gateway_refuses_a_row_whose_reference_release_1_stored_as_a_number`.
