# Defences that feed an overload

## Problem

The [new replica](replica-redesign.md) passed thousands of simulated seeds, and then collapsed without any fault on 400 real validators at
30,000/s: 34 leader changes in 20 s. At 3,000/s it ran (p50 618 ms, p99 1,046 ms, one change).

The machines had 3 cores for two validators, and provers were 1.5 to 3 times slower than the reference. Release 1 also failed there, but
more gently: p50 5.4 s, 524,765 of 600,000 saved, 4 changes. The simulator does not let proving, voting and the network take CPU from each
other, so it could not show that each reaction to lateness caused more lateness.

## The loops

Each was found in the validators' logs, by following one height across all hosts.

| Loop | Change |
| --- | --- |
| A late proof got more provers at each deadline, for every late batch. Hundreds of cold validators began to prove, and voted late | Only the two lowest batches get more, three at a time (V3) |
| When every request is late, every validator reports to every other, and each forwards what it is told | A general delay silences reports (R6) |
| Clients sent a second copy while the first was merely queued | They wait 700 ms |
| A successor had the same `T` as its predecessor, but also its backlog and no measurements | `T` grows by half at once, and falls back after 3 s (L6) |
| A leader kept cutting batches behind a late one | It pauses (O5) |
| A new leader believed the claimed speed, and so sized batches that nobody could prove in time | It assumes half the speed, and sends to two provers until it has a measurement (V2, V3) |

R6 alone did not help: 31 changes, and 69,529 of 600,000 saved. The last three were measured only together, on 100 validators in four
sites, one run of 20 s each:

| Case | Before: p99, leader changes | After |
| --- | --- | --- |
| 33 crashed | 6.5 s, 13 | 2.4 s, 3 |
| 33 colluding | 3.2 s, 8 | 2.1 s, 2 |
| 33 junk provers | Collapsed | 2.5 s |
| 150,000/s | Collapsed | 8.4 s, 4; all saved |

Release 1 handled the crash better on those machines: p99 1.7 s and one change. It doubles its limits when a third is missing, which is also
what lets a third raise them.

Halving the clients' request rate, through a linger of up to 100 ms, went with a fall in a voter's CPU from 0.66 to 0.43 core, and p99 from 787 to
748 ms. Other changes were made between those two runs.

## A cost of forgetting quickly

With a decay of 3 s, a unit test showed that equally slow honest leaders replace each other for ever: the failure was forgotten before L4 fired
again, so the count never passed one. A term that is late from start to end now keeps the earlier failures. That gives faulty leaders nothing new,
because they can reach the same count by failing fast.

## At 400 validators

With 4 cores for two validators, the fault-free case was now stable, but the others were not. Heights sampled each second showed the same
cycle after every change of leader: 15 to 28 batches within a second, and then a second or two in which nothing was committed.

| Change | Reason |
| --- | --- |
| A window of 8 batches that grows with timely finality, and pacing (O7). A backlog's batches ignore the limit of L4. A new leader's time to reach a quorum follows the backoff | Each batch costs every validator a proof of 0.4 MB, whatever its size. Slow proofs made the leader cut smaller batches, and so more of them |
| Relays take turns (B1) | With a third missing, a round waits for the honest validator with the most shards to send |
| An eighth of the relay budget while batches are late (R5) | Under overload, one leader received 147 MB of forwards in about 4 s, for 2 MB/s of requests. Only large members report then, so R6 probably never applied |

One run each, on two clusters of one layout. Cells are p99 and leader changes, or the transfers saved if some were not.

| Build | 133 crashed | 133 colluding, of 600,000 | 100,000/s, of 1,500,000 |
| --- | --- | --- | --- |
| Before | 6.5 s, 5 (two survivors were still starting) | 329,418 saved, 14 | 18.2 s, 6 |
| Window | 2.0 s, 6 | 6.0 s, 8 | 843,048 saved, 6 |
| Window of 6, and proofs of up to 2 `T`/3 | | 3.8 s, 4 | 1,483,382 saved, 5 |
| Window, turns and relay budget (chosen) | 2.8 s, 4 | 8.7 s, 4 | 1,353,831 saved, 6 |

- The colluding column mostly shows the luck of the leader order. In the last run the first four leaders all colluded, and no honest one was replaced.
  In the first, at least five honest ones were.
- Turns and the relay budget were measured only together. Under overload, forwards fell from 0.92 to 0.42 Mbit/s per validator, and the time from a batch's arrival to its
  finality from 1.31 to 0.91 s. With 133 crashed, the time to commit fell from 475 to 390 ms, but p99 did not fall.
- The window costs throughput here. It stays near 8 because batches are late, and 8 batches of 8,100 in 0.9 s are about 70,000 a second.
- The larger proofs looked best, and were rejected: with the window of 8, two simulator tests then lost honest leaders. A proof of 2 `T`/3 leaves no time
  for a second prover. The variant was one line in `try_cut_batch`, and was not kept.
- An unsolved cause is that L0 derives a floor of 100,000 a second from thread counts, which these machines do not sustain. Followers then blame every leader.

## One machine

The same spiral hit a devnet of 4 validators on 32 cores at 30,000/s. In three alternating runs, release 1 had a p99 of 0.8, 0.8 and 3.1 s with 106 batches,
and the new replica 13.6, 14.4 and 6.6 s with 229 to 295. A `T` of 1 s did not allow size class 5, and class 4 costs more CPU than the machine has.
`devnet` now scales `T` with its batch interval; [release-2-runs.md](release-2-runs.md#overload-on-8-cores) has the result. The leader still cannot tell that a larger batch would be
faster, so operators of slow machines must raise `leader_timeout_ms`.

## What the chosen build lost

- Without faults, the build before the window had a p99 of 942 ms and 232 proofs in its one run. The chosen one had 1,035 to 2,058 ms and 403 to 436 proofs, on
  another cluster. One late proof doubles all assignments for 30 s (V3), which may explain it, but machines and code changed together.
- With 133 junk provers, p99 was 5.9 s before and 9.2 s after, with 5 and 7 changes. Honest validators received 111 to 122 Mbit/s, about twice the usual.
