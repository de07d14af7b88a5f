# A repeated run paid a part without `--allow-partial`

**Found** by a model-made test of payment files at 9e58f39. Three rows were rejected. With funds for two, the repeated command paid those.

**Cause.** A row that kept its earlier rejection was left out of the test for a partial run.

**Fix.** The test covers every unpaid row.

**Test:** `retries::retry_of_a_rejected_run_pays_a_part_only_with_the_flag`.
