# A gateway's file of rejected rows could not be retried with `submit`

**Found** by a model-made test of the clients at 9e58f39. The unchanged retry was refused as changed.

**Cause.** A file of rejected rows was matched only by ids, which a gateway's lacks.

**Fix.** One that names no run is matched by contents too, unless the run has an outstanding rejection with those contents.

**Test:** `retries::rejected_rows_of_a_gateway_are_retried_like_any_file`.
