# An index of format 3 or 4 lets a run pay a pruned transfer's key again

**Found** by the model that wrote [the payment check](../one-payment-check.md), as a limit of it. A test on the mock ledger then reproduced it. `transfer --key rent` had paid without a reference. After an upgrade from format 4 and pruning, `submit --key rent --repeat` paid it again. Without pruning, it did not.

**Cause.** Those formats stored no keyed transfer without a reference. A gap in the keys refuses a name only if a row equals a stored transfer in that gap.

**Fix.** If a row of a new repeat has no reference, the heights that those formats stored count as [possible payments of it](repeat-repays-later-row-under-program-key.md). So their keys are read, and a gap in them refuses the name. Other named runs of such a host go on.

**Test:** `migration::run_is_refused_under_the_key_of_a_pruned_transfer_that_format_4_did_not_store`.
