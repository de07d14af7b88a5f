# Catching up overdrew the nearest peer's budget

**Found by** seed 2 of the simulator's `voter_that_every_quorum_needs_replaces_no_leader_while_it_catches_up`.

**Symptom.** Two of seven validators crashed as a third returned, about 300 heights behind. No height was saved for over 5 s. The ledger had not halted: that validator fetched 67 heights a second.

**Cause.** Each answer earns its sender the next request, so the nearest peer got 35 requests a second, and its budget (rule B4) covers 26.
It dropped the others, and each blocked the window of 12 heights until its retry after 250 ms.

**Wrong guess.** The skipped signature checks of a validator that is far behind. The seed fails in the same way without them.

**Fix.** The requester keeps the same account as each peer, and asks another one once it is used up. The simulated stalls of seeds 0 to 3 went from 3.2, 4.5, over 5 and 4.1 s to 2.8, 3.3, 3.9 and 3.0 s.

**Tests.** That test, unchanged, and `f4_source_whose_budget_is_used_up_is_replaced_by_another_peer`.
