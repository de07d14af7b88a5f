# SIGTERM during a start ended a validator without an exit code

**Found by** a model-made check of the promises under faults, which sent SIGTERM 176 ms after a start. Nothing was lost.

**Cause.** The handlers were installed after the start, because a queued signal would otherwise wait for a start that can take long. The manual promises exit code 0.

**Fix.** During the start, and the wait for a previous process, SIGTERM and SIGINT end the process at once with 0. Storage already survives a crash at any point.

**Test.** `validator_that_is_still_starting_exits_with_0_on_sigterm_and_sigint`.
