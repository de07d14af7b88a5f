# A wiped validator was ready before it had its history

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** It reported a whole history while the only peer that had not pruned was still sending it.

**Cause.** The last `f` peers had 300 ms to answer, and even an interrupted round marked the gaps as pruned.

**Fix.** Those peers get the whole timeout. Only a finished round marks anything, once all validators have answered or 30 s have passed without progress. Turning a supplied range back into a gap [was a mistake](storage2-import-makes-peer-unready.md).

**Cost.** A silent validator delays readiness by about 30 s. A faulty one that alone has old heights can prolong `history_gap` by sending them slowly.

**Test.** `heights_are_gaps_while_their_only_holder_supplies_them`, `nothing_is_marked_pruned_while_a_peer_is_silent_or_disconnected`.
