# `transfer` paid, and then reported that nothing was paid

Found by a model-made tester.

**Symptom.** Parallel commands without `--key` on an idle ledger paid, and reported `deadline_passed`, exit code 2, or `saved_earlier`.

**Cause.** The command gave up a request once a page was 10 s newer than its checked height. Validators measure from the next height, and still ordered it.

**Fix.** A stale request stays pending under all its ids, and is signed again once the lane shows that its key is unused.

**Test.** `command_on_an_idle_ledger_recognizes_its_own_payment`.
