# Tuning circuit 2 in the validator

## Problem

A proof of 1,500 to 2,500 transfers took 118 ms on the 8 vCPUs of a real validator, and one of 16,384 took 620 to 800 ms from the cut.
Profiles there showed over a third of the provers' samples in `sched_yield` and polling, and sumcheck folds that cost about as much as all hashing.

Unless a line says otherwise, times are in ms, from a Zen 3 (AVX2) virtual machine on a shared host, at 2 million accounts and Zipf 0.99.
Versions ran alternately, and each figure is the median of one run. Runs of one version differ by 20%, and by 100% when the host is busy.

## Where the time goes

| 1,500 transfers, before this work | 1 thread | 2 threads | 8 threads |
| --- | --- | --- | --- |
| Execution, traces | 3, 9 | 3, 5 | 4, 3 |
| First commitment | 154 | 81 | 26 |
| Buses, tables | 29, 20 | 18, 12 | 7, 5 |
| Hash inputs, full rounds, partial rounds | 8, 71, 30 | 5, 38, 17 | 2, 15, 10 |
| Later commitments, grinding | 41, 12 | 20, 6 | 8, 2 |
| The rest | 16 | 10 | 7 |

Commitments and grinding are 53% on AVX2, and mostly Poseidon2. On Zen 5 (AVX-512) Poseidon2 is about 36%, and no other function exceeds 7%.
Only other parameters, and so other keys, would hash less. The commitment runs 6 times faster on 8 threads, and the sumchecks 3 to 5 times.

## Aggregation pauses during a batch proof

`cargo run --release -p silverbrook-selector --example measure_preemption`, under `taskset`, for size class 3:

| Aggregation at niceness 19 | 2 cores | 8 cores |
| --- | --- | --- |
| Running | 367, 277, 381 | 154, 144, 178 |
| Paused | 162, 139, 176 | 72, 49, 64 |
| Absent | 173, 122, 176 | 86, 59, 145 |

The aggregation prover checks a counter in its inner loops. A signal would need no such checks, but could stop a thread inside the allocator.
`SCHED_IDLE` was not tried: it still shares the core's SMT sibling. A job pauses only in its first 5 s, so proofs cannot starve it.
Validators in separate processes on one machine do not pause each other.

**Wrong guess:** that a prover delays votes until its time slice ends. Beside a busy loop at niceness 13 on the same core, a thread at
niceness 0 ran 0.10 to 0.15 ms late at p99. A slice of 0.5 ms changed nothing, so the priorities stay.

## Changes to the prover and the verifier

Proofs and keys are unchanged. Each difference is within the noise of these machines.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The verifier reads 8 bytes at a time, and multiplies by base field values as such | Verify 1,500 transfers, best run | 3.4 | 3.1 |
| Tasks compute their own weights from two short tables | 3,000 transfers, 1 thread of a busy Zen 5, best of 5 | 255 | 236 |
| Folded rows are stored only after three rounds, which halves a hash round's memory traffic | The same | 236 | 233 |

A waiting thread now polls for 300 µs and then sleeps, so that the scheduler can move a preempted thread to its core. On 8 threads, beside six
processes at niceness 0 that were each busy a fifth of the time, but were not confined to those cores:

| Waiting | 1,500 transfers | 16,000 transfers |
| --- | --- | --- |
| Yield | 122, 90, 211 | 435, 345, 501 |
| Sleep after 50 µs | 102, 107, 316 | 401, 432, 865 |
| Sleep after 300 µs | 88, 76, 104 | 284, 297, 392 |
| Yield, and sleep after 300 µs | 82, 97, 100 | 397, 375, 365 |

This is weak evidence: without the six processes the last row won, and at a load average of 113 on 32 cores yielding was about 30% faster.
The choice rests on the profiles above. It has not been measured on real validators.

## The spinning pool's `unsafe`

A task pointer is used only for a claimed task, and the leader keeps its target alive until no task is pending. A throwaway Loom model of
the pool, with two threads, two steps and at most three preemptions, passed 28,849 interleavings. With the `Release` of the pending count
weakened, it reported a race. It did not include the sleeping, which was added later and publishes no data.

## Memory and the devnet's interval

| Peak above an idle prover, MiB | Circuit 1 | Circuit 2 |
| --- | --- | --- |
| Class 4 | 386 | 274 |
| Class 6 | 1,218 | 724 |

A warm prover maps 900 MiB for proofs and 1,400 for one aggregation step, instead of 3,500 in all. A batch costs about 0.3 core-seconds to
aggregate, and its padding 40% of circuit 1's, so a devnet budgets 1 core-second per batch instead of 2.5. That figure is scaled, not tuned.

## Four validators on 32 cores

Cold, at 30,000 transfers a second for 25 s, which includes the genesis proof. Every transfer was saved. The first two rows ran alternately, and so did the last two.

| Build | p99, ms | Cores | Heights not yet aggregated at the end |
| --- | --- | --- | --- |
| 3df3f67, circuit 1 | 807, 1,040, 965 | 25, 26, 26 | 23, 14, 29 of about 106 |
| Circuit 2, 16 prover threads | 533, 481, 466 | 25, 25, 25 | 70, 31, 62 of about 251 |
| 8 threads, chosen | 401, 376, 390 | 22, 21, 21 | 62, 51, 102 of about 252 |
| 5 threads | 517, 498, 486 | 17, 19, 17 | 131, 91, 131 of 201 |

The p99 is less than half, but the target of half the CPU is missed: the cheaper circuit is spent on 2.4 times as many batches.
[one-machine-cpu.md](one-machine-cpu.md) continues from here.
