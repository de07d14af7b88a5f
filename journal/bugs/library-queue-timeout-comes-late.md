# `QueueTimeout` came after 35 s instead of 5 s

Found by a model-made tester.

**Symptom.** The entry waited behind a bulk job of `submit_operations`.

**Cause.** Only the front of the queue was examined, and only at a completion.

**Fix.** The batcher searches its whole queue every 100 ms, also for passed deadlines.

**Test.** `entries_behind_unlimited_ones_end_while_the_window_is_full`.
