# After a time repair, a paid file was paid again

**Found** by a model-made tester of the clients at 798aa2b0. The ledger ran 90 days ahead for one batch, and its time was repaired. A file without ids or references, paid a minute earlier, was then paid again.

**Cause.** Rule 3 measures its 65 days in header timestamps, which stay ahead after a repair.

**Fix.** The window's start is computed in Unix time, from the earlier of the ledger's and the host's time, and converted back to a timestamp.

**Test:** `epochs::time_repair_payments::file_that_was_paid_before_a_time_repair_is_refused_after_it`.

A second model-made tester found it independently, as `tops-time-repair-ends-amount-window`.
