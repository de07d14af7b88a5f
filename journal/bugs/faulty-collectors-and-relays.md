# Faulty validators could misuse collectors and spared relays

**Found by** a model-made review of the site collectors and of rule O6, before their release. The figures are simulated.

| Attack | Effect | Cause | Fix |
| --- | --- | --- | --- |
| A leader's plan names its successor 69 times as a collector | The successor paused an honest collector within 1.3 s | A plan could repeat validators, and each entry got a copy of every sum | Parts are disjoint, and collectors distinct |
| A collector of an earlier division sums faulty votes across today's parts | The largest of overlapping sums counts, so it would displace honest ones. Shown only in a unit test | Any of the last four plans admitted a sum | The sender's current part must hold all signers |
| Collectors send their sums 300 ms late | The honest leader was replaced on 3 of 3 seeds | A late sum, or any old certificate, cleared the suspicion of an omission | Overdue certificates cause a draw of new collectors |
| 133 of 400 claim checks of 1 ms, and relay nothing | p99 13.6 s instead of 0.9 s, and three honest leaders replaced, on one seed | The claims lowered the median, so more honest validators trailed and were spared. The full code needs two thirds of its relays honest | Trailing validators relay under the full code: p99 0.74 s |

The last attack needs about 130 validators, because 64 relays leave little to spare among fewer. `third_that_claims_fast_checks_and_relays_nothing_delays_no_request_by_two_seconds` runs it.

**Tests.** `leader_that_repeats_a_collector_in_its_plan_has_no_honest_validator_paused`, `f5_sum_of_an_earlier_collector_must_lie_within_one_current_part`,
`collectors_that_send_their_sums_after_the_repeated_votes_are_replaced`, `collectors_that_omit_voters_and_repeat_an_old_certificate_are_replaced`.
