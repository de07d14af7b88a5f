# A complete file that ended in `id` without a line ending was refused

**Found** by a model-made tester of [the fix for truncated ids](clients-truncated-id-pays-row-twice.md). The second month's last rent matched the first, despite strict ids and both control totals.

**Cause.** Such an id counted as not strict, so its row matched every payment with its payee and amount.

**Fix.** It is strict, and [matches only an id of which it may be the start](../truncated-ids.md). The refusal names that cause, whichever of the two files lacked the line ending, also through a gateway.

**Tests:** `last_id_without_a_line_ending_matches_only_an_id_that_it_may_be_the_start_of` and `last_id_without_a_line_ending_is_strict_beside_other_payments`.
