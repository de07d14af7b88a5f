# A wiped validator was ready before it had its history

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** It reported a whole history while the only peer that had not pruned was still sending it.

**Cause.** The last `f` peers had 300 ms to answer, and even an interrupted round marked the gaps as pruned.

**Fix.** Those peers get the whole timeout. Only a finished round marks anything, once all validators have answered or 30 s have passed without progress. Turning a supplied range back into a gap [was a mistake](storage2-import-makes-peer-unready.md).

**Second cause.** It came back under load. On the full link, rule B4 paused the holder for over 10 s. A download without progress for 9 s counted as a false claim, and the same round marked the gaps.
A peer that stalls now counts as silent, and one that has been connected is awaited for 2 minutes, which is longer than any repeated pause.

**Cost.** A disconnected validator delays readiness by about 30 s, and a connected faulty one by 2 minutes, if the others have pruned.

**Third cause.** Each supplied height restarted those 2 minutes, so a faulty peer that alone had old heights could prolong `history_gap` without end. Each height now pays for 250 ms of waiting. Once 10 minutes are unpaid,
the heights that `f + 1` peers have pruned count as pruned, and are still fetched. An honest holder that is slower than 4 heights a second for that long is overruled too.

**Test.** `heights_are_gaps_while_their_only_holder_supplies_them`, `nothing_is_marked_pruned_while_a_peer_is_silent_stalled_or_disconnected`,
`peer_that_was_connected_is_awaited_for_longer_than_its_link_can_pause`, `peer_that_supplies_one_height_in_100_seconds_is_not_awaited_for_an_hour`,
`supply_is_too_slow_only_below_four_heights_a_second`, `slow_holder_is_overruled_only_by_enough_peers_and_its_heights_are_still_fetched`.
