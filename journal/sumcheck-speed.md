# The sumcheck prover's kernels and threads

## Problem

Proving was 95 ms of a transfer's latency on real validators, and a full batch took 260 ms on an idle machine with 8 vCPUs. Timers between
the phases showed 60% of one thread's time in sumchecks, which `circuit-2-tuning.md` had taken for a flat profile.

Times are in ms at 2 million accounts, from a Zen 5 virtual machine with 8 vCPUs on a shared host, unless a line says otherwise. A figure is the
median of 8 proofs, and versions ran alternately. *Small* is 2,000 transfers with Zipf 0.99 (class 4), and *full* 11,000 uniform ones (class 6).
No change here alters a proof's bytes, a key or a constraint.

## Roofline

**Those 8 vCPUs behave as 4 cores.** The first commitment has no serial part and is 4.4 times faster on 8 threads. So the wall time follows the
count of vector instructions, and two proofs at once on one machine cannot be faster than one after the other.

| Class 4, computed | Work | Bound on one core |
| --- | --- | --- |
| Merkle trees and grinding | 1.43 million permutations, at 29 ns of IFMA multipliers or 44 ns measured | 41 or 63 ms |
| Transforms | 65 million instructions, at 4 a cycle and 3.2 GHz | 5 ms |
| Hash sumchecks and their inputs | 500 million instructions before, about 370 million now | 29 ms |
| Buses and tables | About 110 million | 9 ms |

That is about 105 ms with today's permutation, or 24 ms on 8 vCPUs. Only a higher rate would hash less, and the bandwidth target excludes it.

## Changes

Each group was measured alone, by the phases that it changes. The changes inside a group were not measured apart.

| Change | Phase | Small, 1 thread | Full, 8 threads |
| --- | --- | --- | --- |
| Two rounds from one pass in the base field; sums of products with one reduction; prefetching | Full rounds | 39 to 24 | 55 to 33 |
| The same, a matrix per round, and no scalar product for each pair's weight | Partial rounds | 18 to 12 | 27 to 19 |
| One pass instead of nine | Round inputs | 7.7 to 6.0 | 15 to 7 (the first from a busy host) |
| A table of degree 2 as three products of linear forms, instead of 53 columns | Tree table | 7.7 to 2.3 | 9.7 to 3.5 |
| A layer's first round reads its ends from the parents; prefetching | Buses | 17 to 13 | 22 to 17 |
| Folding in place | Buses and hashes | Not measured | 54 and 62 to 55 and 53: within the noise |
| Parallel first writes and leaf searches; prefetching in the replay | Traces | Not measured | 12 and 16 to 9 and 10 |
| Rehashing by subtrees; siblings by level in parallel | Execution | Not measured | 9 and 14 to 5 and 6 |

- **Two rounds at once.** Four rows are `a + bX + cY + dXY`, whose cube takes 21 base products. Three rounds would take 63 grid points for
  8 rows, an estimated 10% more than two rounds and an ordinary third.
- **One reduction.** `ProductSum` keeps a sum modulo 2^64, and the sum of the upper halves to recover the lost carries. A product then costs 5
  instructions instead of about 8.

### The whole proof on the spinning pool

WHIR took 3.3 ms on 8 threads and 2.9 on one. It woke Rayon's threads about 35 times. Every phase now runs on the spinning pool, which needed
our own grinding loop, and a Merkle tree in which the thread that finishes a block's second child hashes the block.

| 8 threads | Before | After |
| --- | --- | --- |
| Small, sum of the phases | 66, 53 | 49, 49 |
| Full | 193, 165 | 168, 168 |

So it helps only short proofs. Beside a process of higher priority that is busy for 3 ms of every 6, a small proof took 74 and 73 ms at the start of
this work, and 61 and 59 now. Alone it takes 49 to 66. A preempted thread thus costs about its share, and `SPIN_TIMEOUT` stays.

### Poseidon2 on AVX2

Hashing is half of a proof there, and 62% of an aggregation step. The paired recurrence of `prover-speed.md` gained 3% on AVX-512, but gains 9% on
AVX2: 125 ns against 138 at the median, in one process on a busy Zen 5.

| Counted, not built | Instructions saved |
| --- | --- |
| The external layer modulo 2^32, with a quotient from 16-bit estimates | 9% of the full rounds, and more registers |
| The external layer on 64-bit lanes | None: the reduction takes what the additions save |

## Wrong guesses

- **That the folds were arithmetic.** Three quarters of their samples were on loads.
- **That a profile shows the serial parts.** Sampling at 10 kHz made a proof five times slower in this virtual machine. Timers between phases work.
- **That the slow batches of real validators came from the heap's growth.** It grows by 90 MiB after the first full proof, and stops after six.
  The warm-up maps that much. Two concurrent proofs of 260 ms explain most of 620 ms, but this was not isolated.

## Not done

| Idea | Estimate |
| --- | --- |
| Aggregation steps under WHIR, or wider leaves | The only large gain for aggregation, which is 47 to 62% hashing of a fixed cell count. New keys |
| Keeping the top of each layout's wiring tree | Up to 11% of a step whose layout the validator has proved before |
| Skipping a hash sumcheck's first variables with one univariate round | 23% of the full rounds. A new format, and the leaf step has no gates to spare |
| One permutation across the lanes of a register | The transcript is about 2,000 single permutations, or 45% of verifying. It would save 0.4 to 1 ms a proof, or at most 0.016 core of a voter |
| Fewer steps in the partial rounds | They take 6.3 ms of a small proof on 8 threads, where their work needs 2.7 |

## Against circuit 1 split by coset

`circuit-2.md` measured that prototype at 40 to 50 ms on the busiest of four Zen 3 machines for 1,200 transfers, plus an estimated 15 to 20 ms of
network. Circuit 2 took 57 to 70 ms on one. Most of this page's gains are in sumchecks, which circuit 1 lacks, so they widen circuit 2's lead.
The split was not run again.
