# A dry run exited with 0 without its output

**Found** by a model-made test of the clients at 9e58f39. On a full disk, the report of an earlier file remained.

**Cause.** A failed write is only logged, so that it invites no second payment. The dry run shared that code.

**Fix.** A dry run fails on any failed write.

**Test:** `payments::dry_run_fails_if_an_output_is_not_written`.
