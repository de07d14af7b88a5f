# With a third crashed, one seed's settled p99 exceeds 1.5 s

**Found by** a model-made simulator test of 67 validators with CPU steal, after changes to the replica and the clients redrew its runs. All figures are simulated.

**Cause.** With a third absent, [every certificate waits for the slowest honest machine](../slow-voters.md). In the seed that failed with 1,513 ms, that machine loses 62% of its time, and sent no vote for 470 and then 360 ms just as the load ended.
No change of the replica caused those pauses. Just before them the leader had returned to an interval of 60 ms, so nine batches waited for that voter.

**Tried.** A floor under the batch interval, as a share of the quorum's lag over 16 rounds. Each cell has `crash` and `junk-proofs`, on 48 seeds each.

| Floor | Median settled p99, ms | Worst, ms | Seeds over 1,500 ms | Seeds that miss G3 |
| --- | --- | --- | --- | --- |
| None | 911; 927 | 1,513; 1,583 | 1; 2 | 3; 7 |
| 130% | 917; 910 | 1,602; 1,583 | 1; 1 | 2; 4 |
| 160% | 977; 945 | 1,252; 1,583 | 0; 1 | 5; 6 |
| 160%, from a lag of 50 ms on | 967; 942 | 1,252; 1,583 | 0; 1 | 8; 7 |
| 130%, from a lag of 50 ms on | 944; 887 | 1,602; 1,583 | 1; 1 | 2; 4 |

The last row is commit 4a9b7a72, which was undone. A floor of 160% would let this test pass, but G3 comes first. Without faults, 12 seeds gave the same latencies with a floor of 160% as without one.

**The gain is not established.** The differences are within chance, and the work began because a change to the reports had moved a default seed of the junk proofs' test to 1,522 ms.
With 16 validators the floor points the other way: of 96 runs of `crash` and `flood`, 3 miss G2 with it and 1 without, and 33 miss G3 against 31. In one of the two further runs a leader with 62% steal fell silent, and in the other no certificate came for 1.3 s.
No change may make a gate worse, so the floor was removed.

**Open.** `crashed_third_leaves_a_settled_p99_within_one_and_a_half_seconds` stays marked, with its seeds and limit unchanged. So is `third_that_sends_junk_proofs_leaves_a_settled_p99_within_one_and_a_half_seconds`, since its seed 5 fails.
`third_that_crashes_or_sends_junk_proofs_has_no_honest_leader_replaced` runs the seeds of both for G2.
