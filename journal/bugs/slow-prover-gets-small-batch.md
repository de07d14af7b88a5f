# A slow prover got a batch although a fast one was about to finish

**Found by** a model-made simulator test, from whose settled limits slow provers were then removed. With 5 slow provers among 16 validators, the settled p99 was up to 2.2 times the fault-free one, against a limit of 2.

**Cause.** A spike left no fast prover idle, so a slow one got a batch alone, and finality is in order. Only a batch of the largest class waited for a busy prover.

**Fix.** Any batch waits for a busy prover that is on time and would finish it a fifth sooner, while at most 4,096 operations wait (rule V2). All figures are simulated, on 48 seeds.

| A smaller batch may wait | Slow provers: seeds over the limit; worst p99 | A third crashed or colluding, with 16 validators and CPU steal |
| --- | --- | --- |
| Never | 3; 1,244 ms | |
| Always | 0; 1,070 ms | Rejected. Of the 17 runs with a p99 over 2 s, 10 became worse and 2 better. In those runs an idle prover is lost capacity |
| Until it is full, or while the quorum keeps up | At least 2 of those 3 still fail | Not run |
| **While at most 4,096 operations wait** | 0; 1,070 ms | The geometric mean of p99 changed by +1% and -1% on two sets of seeds after a crash, and by -3% under collusion, with standard errors of 3 to 4% |

With the chosen rule, a crash missed G3 on 30 of 96 seeds, against 28 without it. Collusion missed G3 on 1 of 48 against 2, and G2 on 1 against 2. On one seed its p99 rose from 8 to 18 s; the worst before was 9 s.
Under junk proofs, G3 was missed on 12 of 48 seeds against 15.

On one machine with four real validators, this change and [that of small batches](small-batches-hide-backlog.md) had a p99 of 241, 233 and 216 ms, alternating with 208, 206 and 239 without them.
The median is higher, but within the earlier build's range, so three runs neither show nor exclude a cost.

**Tests.** `v2_batch_waits_for_a_faster_prover_unless_that_costs_capacity`. Slow provers are again within the settled limits of `five_faulty_of_sixteen_replace_no_honest_leader_and_leave_evidence_or_bans`.
