# A retired range could block every later restart, or every opening

**Found by** a model-made review of the model check, whose margin had been set to 0 to get past an unexpected refusal. So no execution retired a number.

**Cause.** `approve` asks for a range beyond the one that its profile knows. After a restart that had retired all numbers, none exists, so it refused every proposal.
Separately, a range above every quota refused each opening with advice to wait for another member.

**Fix.** The required end is at most `MAX_ACCOUNTS`. The model has a margin of 1 again, sometimes retires all numbers, and proposes again with the count that a refusal names. It reports a second refusal of that count.
A refused opening names the `--set-quota` that it needs.

**Tests.** `restart_keeps_or_names_every_known_height_and_revives_no_retired_key`, `refusal_on_circuit_1_names_the_quota_that_opens_a_range_above_every_quota`.
