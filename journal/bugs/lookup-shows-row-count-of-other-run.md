# A look-up showed a run's number of rows to a token without its accounts

**Found** by a model-made tester, by reading. The 409 for the name of a run said how many rows that run had paid, to any token.

**Cause.** The message was written for the command, which sees all of the member's payments.

**Fix.** The gateway's message has no number. That the name has paid must remain, or the token would be told that it is unpaid.

**Test:** `lookup_does_not_report_the_name_of_a_paid_run_as_unpaid`.
