# `backup verify` passed a damaged file of quotas

**Found** by a model-made test of c00d0a7d, which added `quotas/` to backups.

**Cause.** That change copied the directory, but did not add it to the files that `verify` reads.

**Fix.** `verify` reads it and names a damaged file. `create` repairs it, and fails like `verify` if the validator has no intact copy.
A deleted file passed until [backups got a manifest](../manifests.md), because a validator that did not apply the seal never had one.

**Test:** `deleted_quota_file_fails_the_verification_of_a_backup`, `damage_to_any_file_of_a_backup_is_found_and_then_repaired` and `update_names_a_file_of_quotas_that_it_cannot_repair`.
