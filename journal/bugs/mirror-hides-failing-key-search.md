# A mirror whose search for repeated keys failed reported none, and no failing task

Found by a model-made tester of [that search](known-k96-repeated-keys-unnoticed.md), with `keys/` as a link to an absent volume.

**Cause.** The error was only logged.

**Fix.** `failing_tasks` has `key_search` until a search succeeds, and `maintenance_failures` counts it.

**Test.** `status_of_a_mirror_names_a_failing_search_for_repeated_keys`.
