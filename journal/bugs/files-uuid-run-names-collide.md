# Two UUIDv7 names were one run

**Found** by a model-made test of payment files at 9e58f39. The second of two names from one millisecond exited with 0 and paid nothing.

**Cause.** A run's id is 8 bytes of a digest whose first 6 are the UUID's time.

**Fix.** A name takes a second id if a run with another name has its first. So every earlier run keeps its id, and the guard keys order two
such runs.

**Test:** `retries::uuids_with_one_first_id_name_two_runs`.
