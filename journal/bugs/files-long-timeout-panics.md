# A timeout above 24.8 days caused a panic

**Found** by a model-made test of payment files at 9e58f39. Each paying command exited with 101.

**Cause.** SQLite's busy timeout is a 32-bit number of milliseconds.

**Fix.** The index limits the value to that.

**Test:** `retries::index_opens_with_any_timeout`.
