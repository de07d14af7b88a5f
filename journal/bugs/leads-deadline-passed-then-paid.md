# A repeated command reported a missed deadline, and the first attempt then paid

Found by a model-made tester.

**Symptom.** While finality stalled, `transfer` reported `deadline_passed` and `submit` `refused` for a payment that was already ordered.

**Cause.** The commands compared the deadline with the host's clock.

**Fix.** They report a miss only from a finalized timestamp beyond the deadline, and save placeholders to get one. Until then the status is `unknown`, also for the unsent rows of a named run.

**Test.** `overdue_command_reports_unknown_while_the_ledger_has_not_passed_its_deadline`.
