# After midnight, a call under a daily limit executed long after `--expiry`

Found by a model-made tester.

**Symptom.** In the first 2 minutes of a day, a call stayed valid until 00:02.

**Cause.** Its expiry was raised, to keep it out of the previous day.

**Fix.** The expiry stays, and the call waits until the ledger's time has entered its day.

**Test.** `limited_call_with_an_early_expiry_waits_for_the_ledger_to_enter_its_day`, `limited_call_keeps_its_expiry_at_the_start_of_its_day`.
