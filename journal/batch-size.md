# Small batches while the quorum and aggregation keep up

## Problem

At 30,000 transfers a second, an interval of 60 ms yields 1,800 transfers. They fill two thirds of class 4, which proves in 80 ms where a full
class 3 takes 49. Cutting at a full class 3 gives 24 batches a second, and also shortens the wait for the cut.
But each batch costs every validator a proof check and two votes, and the ledger 0.3 to 0.55 core-seconds of aggregation.

## Always class 3: rejected

The first version preferred class 3 at any load, at half an interval, and relied on the existing stretch under delayed votes.
Simulated, 400 validators, `--steal 100 --duration 20 --library-clients`, settled p99 in seconds on three seeds:

| Case | Before | Always class 3 |
| --- | --- | --- |
| `crash` | 1.9, 1.7, 2.0 | 1.5, 1.5, 4.5 |
| `junk-proofs` | 1.6 to 4.0 | 15.7, 3.6, 10.7 |
| `colluding` | 1.8 to 2.4 | 6.1, 5.7, 2.9 |

A new leader has measured no delay yet, so it probably met its backlog with the most expensive batches.

## Chosen: small batches are earned

A leader starts with the earlier rule, and changes to class 3 after 16 timely certificates in a row. One late certificate or a backlog ends that.
Simulated, 100 validators with 12 large machines, 2,000 requests a second, p50 / p99 in ms on four seeds. These runs needed 8 certificates, and timed them only from the proof.

| Steal | Before | After |
| --- | --- | --- |
| None | 325 / 422, 329 / 644, 343 / 442, 342 / 447 | 279 / 366, 277 / 462, 307 / 411, 290 / 388 |
| 100% | 440 / 605, 335 / 507, 357 / 564, 336 / 607 | 470 / 810, 293 / 481, 319 / 474, 292 / 595 |

In the one seed that lost, the leader alternated between the two rules. With 16 certificates and a longer run, it had 428 / 643 against 444 / 595.
Timing a certificate from its proof also misses a leader that is short of CPU time: in the test of stability with small requests, its steady p99 was 1.8 s.
So the mean time from the cut counts too, up to 300 ms. The real test bed's is 235 ms with class 4.

With uniform keys class 3 holds 860 transfers, so 30,000/s needs 35 batches a second. A simulated leader with `--weight 4` earned them, saturated within
16 batches, and had a p99 of 1.9 s instead of 0.6. A leader now starts small batches only if the load takes at least 36 ms to fill one.

`batch_interval_ms` stays at 60, so a ledger that upgrades needs no new setting, and a light load makes no more batches than before.

## A small ledger must afford the aggregation

Four validators on a 32-vCPU AMD EPYC with AVX2 only, cold, 25 s at 30,000/s. Its host withheld 1 to 5 cores.

| Batches | p50 / p99, ms | Median proof, ms | Cores | Highest lag, s |
| --- | --- | --- | --- | --- |
| Class 4, every 100 ms | 194 / 276 | 96 | 16.2 | 10 |
| Class 3, every 42 ms until the lag passed 15 s; two runs | 250 / 588, 442 / 1,093 | 123, 165 | 21 to 22 | 19, 22 |

That rate needs 3 steps a second, and the four validators managed under 2. Their threads then outnumbered the cores, and a class 3 proof took longer than
one of class 4 had. So a ledger with under 128 threads shortens the interval only if that takes at most half of them.
Otherwise it keeps the earlier rule exactly. Slowing its full batches further starved a simulated ledger of 7 under overload.

| How a validator could know its cost | Verdict |
| --- | --- |
| The lag alone | It shows a shortage 15 s late, as above. Kept only as a backstop |
| The time of its steps | Unknown at the start, inflated by the first step's page faults, and by the pauses that frequent batches cause |
| Its hashing speed, as the fastest of 200 samples of 20 to 30 µs | **Chosen.** Poseidon2 is 60% of a step, and a busy machine barely changes the result |

The estimate is 6 million permutations a batch: 255 core-ms on an AMD EPYC with AVX-512 IFMA, and 680 on the one with AVX2. Four validators with 8 threads may spend 360.
**Small batches on one machine were never timed on the faster processor,** because no idle one was available.

## What else helps on the slower machine

The same load, with class 4 every 100 ms. Each figure is one run, and the host withheld under 0.2 cores.

| Change | p99, ms | Median proof, ms | Verdict |
| --- | --- | --- | --- |
| None: 8 threads for proofs and for steps | 266, 254, 245 | 85 to 91 | |
| Steps under `SCHED_IDLE`; also with a linger of 2 ms | 254; 268 | 98; 105 | No gain while cores are spare |
| That, with 2 threads for execution | 258 | 99 | Execution takes 7.4 ms instead of 5.4 |
| That policy, and an interval of 80 ms | 236, 247 | 95 | 20 cores instead of 16. Rejected |
| 12 threads for both | 260 | 72 | Steps disturb more proofs |
| 12 for proofs, 4 for steps | 222, 212 | 69 to 72 | Too little slack: the lag reached 18 s |
| 16 and 4 | 215 | 63 | One more core for little |
| **12 and 6** | 209, 219 | 66 to 68 | **Chosen** for `devnet`, with 8 cores per validator. The genesis proof raised the lag to 8 and 17 s |

Commit 02ab2c61, with every other change of its time, ran alternately with d8d52e02 on such a machine, three times and with a replay:

| Load | Build | p50, ms | p99, ms | Cores | Highest lag, s |
| --- | --- | --- | --- | --- | --- |
| 30,000/s | d8d52e02 | 171, 176, 179 | 238, 253, 262 | 14.6, 15.5, 17.4 | 7, 7, 16 |
| 30,000/s | 02ab2c61 | 151, 150, 156 | 211, 229, 261 | 16.2, 16.6, 16.7 | 8, 12, 10 |
| 100/s | d8d52e02 | 85, 84, 84 | 138, 136, 138 | 7.8, 7.4, 7.2 | 8, 7, 7 |
| 100/s | 02ab2c61 | 80, 75, 82 | 131, 129, 131 | 7.1, 7.2, 6.9 | 7, 8, 7 |

The two worse runs had their slowest transfers in seconds 5 to 10, probably beside the genesis proof. In the last quarter of each run, p99 was 199 to 205 ms against 230 to 244.
The gateway added 13.0 and 15.7 ms at p99 to 15,100 single-transfer calls a second, and 13.4 ms with batches every 60 ms. Its target of 10 ms is missed, and it was not changed.

Half of the earlier p99 is out of reach there. The wait for a cut and the proof alone take 170 ms, and only cheaper aggregation would shorten them.

## A lightly loaded ledger

Aggregation depends on the mean rate of batches, not on their spacing. So once every batch is finalized, the leader may cut up to 4 early. Below about
5 requests a second, a transfer then waits for no interval. At 100/s the mean rate is the limit, and nothing changes. This gain was not timed.

Lazier partial steps were not built. At 100/s, 251 batches took 28 jobs, of which 25 are full leaves, so at most a tenth of the steps could be saved.
A shorter interval at that load would cost CPU time in proportion: aggregation is 7 of its 8 cores.

## Fsyncs

The writer woke on the first record of a vote, so the others could wait for a second fsync. It now gets them together. That saves up to one fsync before each of
the two votes, which takes 1 ms on that machine and 4 ms on the test bed. It was not timed alone.

The proof's and the batch's fsyncs before a receipt stay in series. Overlapping them would save 1 to 5 ms, but a power loss could then leave a finalized height
whose proof is on no validator, and peers cannot finalize it until it is proved again. A proposal still waits for its safety record.

## One machine with AVX-512

Small batches switch on there by themselves. Commit 3b79c3ce ran alternately with d8d52e02 on 32 vCPUs of a Zen 5, with the command above and a replay:

| Build | p50, ms | p99, ms | Batches | Cores | Mean proof, ms |
| --- | --- | --- | --- | --- | --- |
| d8d52e02 | 135, 148, 128 | 308, 349, 192 | 251 | 9.1, 8.8, 9.4 | 55, 70 in the first two |
| 3b79c3ce | 156, 114, 95 | 905, 326, 200 | 337, 575, 584 | 12.1, 15.8, 16.9 | 113, 68, 47 |

The best 5 s had a p99 of 116 ms, so the design can halve the wait, but no run held that. A class 3 proof took 30 to 40 ms on a prover of the test bed, so proofs lose their cores here,
probably to aggregation, which doubled. The first run had a p99 of over 800 ms in every 5 s. It came straight after a build and the tests, and its cause was not traced.
