# The rerun of a renewal said that it had created an unrelated lock

Found by a model-made tester, before the release.

**Symptom.** Under rules version 2, the rerun of `grant renew --key` exited with 1 and advised ending the account's later grant. The rerun of a rejected renewal lost its result once the grant had changed.

**Cause.** The command compared with the account's present grant, and used the key's record only if that had applied.

**Fix.** A rerun depends only on the key's record, and on the grant's account and grantee, which never change.

**Test.** `rerun_of_a_renewal_under_rules_2_ignores_the_accounts_later_grant`.
