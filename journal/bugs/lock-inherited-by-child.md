# A closed data directory stayed locked

**Found** by a model-made test, `discarded_batches_that_release_2_imported_are_moved_out_of_the_history`, which failed once with `Locked`.

**Cause.** A child process shares its parent's descriptors until `exec`. If another thread was starting one, closing the lock file did not release the lock.

**Fix.** The lock is released explicitly before its file is closed.

**Test:** `lock_is_released_while_another_thread_starts_processes`.
