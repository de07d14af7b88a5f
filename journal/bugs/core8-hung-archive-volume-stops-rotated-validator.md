# A hung archive volume stopped a validator at its next key rotation

**Found** by a model-made test of the core at 6685c0e. The validator closed its API, but neither started again nor exited, also on SIGTERM. Nothing had reported the hang before.

**Cause.** Every shutdown joined the archiver, which was blocked in `archive_dir` and held the lock of `data_dir`.

**Fix.** A thread that holds no lock does all I/O in `archive_dir`, and a shutdown waits at most 2 s for it. If it resumes later, it stops at its next height; exports and pruning are
safe beside a running validator. Each minute without progress is logged, and counts in `silverbrook_maintenance_failures_total`.

**Cost.** Each start inside the process leaves one blocked thread until the volume answers. One call that takes over a minute, such as a sync on a slow volume, can count as a failure.

**Tests:** `blocked_archiver_delays_neither_a_key_rotation_nor_sigterm` and `stalled_task_is_counted_as_a_failure_and_still_returns_its_result`.
