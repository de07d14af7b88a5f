# The rerun of an applied `grant renew --key` failed once the grant had changed

Found by a model-made tester.

**Symptom.** After a later lock or the grant's end, the rerun exited with 1 or 2. So did `transfer --cluster --grant-id --key`.

**Cause.** The call or its signer came from the live grant, before the key was looked up.

**Fix.** With `--key`, a renewal takes the account, grantee and lock from the key's saved call. In a devnet, the signer of a debit under an ended grant is the member whose key has it.

**Test.** `rerun_returns_the_saved_result_after_its_grant_has_changed_or_with_a_leg_of_zero`.
