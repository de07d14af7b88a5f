# A new leader proposed in a round that already had votes

**Found by** a model-made trace of the simulated runs in which colluders had an honest leader replaced.

**Symptom.** At a light load with 16 validators, 6 of 300 `colluding` runs replaced the honest successor of a faulty leader. Its first block had no QC for a whole deadline, or came too late.

**Cause.** The faulty leader had certified round `r`, and shown its block of round `r` + 1 to a few honest validators, which voted. The successor made a TC of round `r` without them, from the timeouts of the colluders and of validators that were behind, and proposed in round `r` + 1. The colluders then abstained, and rule S1 kept the earlier voters from voting again. Nothing ended that round but the next change of leader. In some runs a slow catch-up was the cause instead: see [the open delays](open-delays.md).

**Fix.** From term 1 on, a leader times out two rounds before it proposes. A quorum has signed its first TC in this term, so no earlier leader can have ended the second round, and nobody has voted in the third. Timing out again only after seeing a QC of round `r` gave the same result on these seeds, at no cost. But an attacker can keep that QC back until the leader has cut batches, which a term cannot revert. 1 of the 300 runs still replaces an honest leader.

**Cost.** One more round trip for each change of leader. These are simulated means of the longest wait, from `case --leader small --onset 4 --duration 10` with 400 validators. No run replaced an honest leader.

| Case | Seeds | 9e58f39, ms | With the fix, ms |
| --- | --- | --- | --- |
| `burst` | 3 | 817 | 817 |
| `crash` | 6 | 1,672 (1,586 to 1,812) | 1,737 (1,543 to 2,059) |
| `junk-proofs` | 3 | 4,559 (4,372 to 4,864) | 4,527 (4,322 to 4,809) |
| `colluding` | 6 | 3,498 (2,815 to 4,098) | 3,568 (2,859 to 4,113) |

On one shared 32-core machine, 40 real validators carried 3,000 transfers a second for 50 s, once with 13 `colluding` and once with 13 `junk-proofs`.
Both runs saved all 150,000 transfers and agreed with their replay. The slowest took 4.2 and 0.9 s. With four times its seeds, the simulator's suite has no new failure.

**Test.** `l5_new_leader_proposes_in_a_round_without_earlier_votes` and `honest_successor_of_a_faulty_leader_keeps_its_term`. Two older tests of consensus expect the next round number.
