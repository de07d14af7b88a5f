# A rotation by root left a lock file that blocked the owner's rotations

**Found** by a model-made test of key rotations. The service user got "cannot create transfer.key.lock: Permission denied".

**Cause.** `lock_file` opened the file for writing, which a lock does not need.

**Fix.** It falls back to a read-only descriptor, also for `token` and `devnet`. A rotation creates its lock file readable under any umask.

**Tests:** `unwritable_lock_file_is_usable_and_exclusive`, `lock_file_of_a_rotation_is_readable_under_any_umask`.
