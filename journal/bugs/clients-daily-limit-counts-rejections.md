# A fast clock made rejected amounts count against a daily limit

**Found by.** A model-made reading, and then a model-made test of the clients at 9e58f39.

**Symptom.** A gateway that read a partly rejected call while its clock was a day ahead counted the whole call, also after the clock was corrected.

**Cause.** It skipped the call's receipt once its own clock had passed the budget's day.

**Fix.** It skips the receipt only if the ledger's time has passed that day too.

**Test.** `rejected_amount_that_was_read_under_a_fast_clock_does_not_count_against_a_limit`.
