# A dry run ignored deadlines and a token's limits

Found by a model-made tester.

**Symptom.** It said `would_apply` for calls that then got 403 or 409.

**Cause.** Each dry run had its own subset of the checks.

**Fix.** Both routes call `KeyAccess::check_dry_run`, which has the token's and the submitter's checks. The commands check `--deadline`.

**Test.** `dry_run_gets_the_refusal_of_the_real_call_and_writes_nothing`.
