# A needed voter fetched one height per round trip, and an honest leader lost its term

**Found by** model-made simulator tests, which failed on their default seeds after catching up was made faster. No release had this bug.

**Cause.** To avoid copies on a busy link, a request that had gone unanswered twice was repeated only once its height was the next to finalize. A third of the peers withheld their answers.
So a slow voter that every quorum needed, 8 heights behind, got one height in each round trip, and cast no vote meanwhile.

**Fix.** Within 16 heights of the certified one, every unanswered request is repeated. Each peer's budget of unanswered requests still bounds the copies.

| Simulated seeds that fail | Before the faster catch-up | With it | With this fix |
| --- | --- | --- | --- |
| `successor_has_an_inherited_batch_proved_while_it_waits_for_a_slow_voter` | 11 of 48 | 13 of 48 | 0 of 48 |
| `certificates_of_only_some_heights_do_not_make_the_leader_outrun_a_needed_voter` | 16 of 48 | 24 of 48 | 19 of 48, [still open](leader-outruns-needed-voter.md) |

Pulling proofs beside the heights changed little by itself: 12 of 48 in the first test. Checking batches at any lag, once every ordered height is certified, gave 9 of 48. With both and this fix, the second test failed on 15 of 24, against 7 with the fix alone.

**Tests.** The first of those, and `f4_every_request_of_a_short_lag_is_repeated_until_it_is_answered`.

The first test is not free of failures: after later changes had redrawn its runs, 1 of 32 seeds replaced an honest leader. Its default seeds pass.
