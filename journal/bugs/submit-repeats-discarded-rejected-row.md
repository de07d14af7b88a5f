# After a restart, a repeated file paid a rejected row beside its retry

**Found by** a model-made tester of [an earlier fix](operator-repeated-rejected-key-pays-twice.md). A row lacked funds, and `/v1/transfers` paid its invoice. After the restart the deposit came first, so the repeated file paid the row, and the repeated key paid it again.

**Cause.** A rerun of `submit` retries rejected rows, which is how a funded row gets paid. Without a restart, it would see the gateway's payment and refuse. Here that payment is repeated later, and `/v1/transfers` pays every new key.

**Fix.** The payment index keeps the key and the contents of each payment that stayed rejected in a run with discarded rows. `submit` refuses a file of that run that has one.
**Cost:** the first retry of such a row after the restart needs a new run.

**Limit.** A rerun that sent nothing leaves no row, so its repeat is not refused. The manual says to skip it.

**Test.** `repeated_file_pays_no_row_that_the_discarded_heights_had_rejected`.
