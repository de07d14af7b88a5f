# A command marked its result as reported before it ended

**Found** by a model-made test of payment files at 9e58f39. `transfer` printed its result, waited on a failed link, was killed, and paid
again when repeated.

**Cause.** The mark preceded the update of the index and the download of the receipt. `submit` had the same order.

**Fix.** Both commands set it as their last step.

**Test:** `payments::transfer_that_is_killed_after_it_printed_its_result_is_not_repeated`.
