# A repeat pays a later row again under a program's key

**Found** by the model that wrote [the payment check](../one-payment-check.md), as a limit of it. A test on the mock ledger then reproduced it. `/v1/transfers` had paid the fifth row under the key `rent`, and `submit --key rent --repeat` paid it again. As any of the first four rows, it was not paid again.

**Cause.** No index has the keys of programs. `find_program_call` reads only those of the payments that equal the file's first four rows, to bound its reads.

**Fix.** The index now has [the fingerprints of those payments](../one-payment-check.md#the-own-validator). A new repeat with a name reads the keys of every segment that has one of any of its rows, and is refused if they are pruned. A cache of all keys was rejected, because the keys of unrelated payments cannot pay a row twice.

**Tests:** `coverage::run_is_refused_under_the_key_of_a_program_that_paid_any_of_its_rows` and `run_is_refused_under_the_key_of_a_program_that_many_equal_payments_follow`.
