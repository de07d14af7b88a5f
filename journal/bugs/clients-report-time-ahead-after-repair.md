# After a time repair, reports dated payments in the future

**Found** by a model-made tester of the clients at 798aa2b0. After the repair of a lead of one day, `--report`, `runs` and refusals dated a new payment a day later than its statement did.

**Cause.** They format header timestamps without converting them to Unix time.

**Fix.** Each of them converts with the ledger's clock.

**Test:** `epochs::time_repair_payments::report_and_runs_give_the_unix_time_of_a_payment_after_a_time_repair`.
