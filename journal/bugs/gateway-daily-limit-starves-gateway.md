# A token with a daily limit starved on the slower gateway

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** A gateway that was 5 ms further from the validators saved none of 375 calls in 75 s.

**Cause.** The ledger orders one request of a budget at a time, and the nearer gateway always signed first.

**Fix.** A gateway pauses a busy budget for 0.4 s every 4 s, because the winner cannot see that anyone loses. After a conflict, it pauses after each
request for the next 4 s.

**Cost.** Up to a tenth of the highest rate of such a token, and 0.4 s for the calls that meet a pause.

**Test.** `writer_with_a_standing_queue_leaves_others_a_turn_at_the_budget`.
