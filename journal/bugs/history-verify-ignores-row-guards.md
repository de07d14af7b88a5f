# `history verify` accepted batches that validators refuse

**Found** by a model-made review of [row guards](row-in-flight-in-two-lanes.md). An invoice that a quorum let both `submit` and a keyed call pay passed the audit.

**Cause.** The verifier kept one key window for each lane, because earlier validators ignore row guards and no header names its release. It also omitted the rule that `checked_height` is below the batch.

**Fix.** It also runs the validators' `KeyWindow` over both lanes. A request that breaks only these two rules fails the audit, and `--allow-repeated-keys` counts it instead.
Clients of earlier releases send no row guards, so their histories need no option. Only upgraded clients on earlier validators do.

**Result.** Eight races of `submit` and `transfer --key` on validators of 9e58f39 paid 16 times: the audit failed, and counted 8 with the option. On upgraded validators they paid 8 times, and it passed.
A repeat with six races gave 11 payments and a count of 5, against 6 and a pass.

**Test:** `row_that_ignores_a_row_guard_is_detected_or_counted`.
