# CPU time and overload on one machine

## Problem

Four validators at 30,000 transfers a second used 21 to 23 of 32 cores, against a target of 12. Proofs should need about 5, and aggregation 5.
All runs are cold, 25 s long, at 2 million accounts, on an idle Zen 3 (AVX2) virtual machine. Each variant ran once unless three figures are given.

## Where the time went

`scripts/measure-devnet` now prints CPU time by thread name: aggregation 11.9 cores, proving 8.9, hashing the tree 0.6, and the rest 1.4.

**Wrong guesses:** polling threads, padding, duplicate batch proofs, and four validators executing ahead. There were 252 proofs for 251 batches, and
3,000 transfers fill 97% of class 4.

The log of aggregation jobs showed three validators proving the genesis unit, at about 45 core-seconds each. A step takes about 4.5. There were two causes.

1. **A genesis unit counted as one step.** Its claim expired after 4 s of the 9 that it needs. Its provers then took 9 s for their step time, and
   postponed extensions, so the lag reached 17 s. A unit now counts one more step for each large chunk, in the claim's timeout, the wait before
   hedging and the measured step time. Simulated at 16 validators with a third making false claims from genesis, this alone took the longest lag from
   50 to 57 s down to 28 to 31 s. Renewing claims was rejected without a trial: a slow honest validator would keep a task that a fast one now takes over.
2. **Validators claimed before their links were up.** With only the first fix, two of four still began the unit at once, in both starts that we
   watched, and the run used 22.1 cores on a contended host. A scheduler now claims nothing for 500 ms.

With both: 20.2, 18.8 and 18.5 cores, a p99 of 330 to 348 ms instead of 424, and a lag of at most 11 s.

## Tried and not adopted

| Change | Result |
| --- | --- |
| Poll for 30 µs instead of 300 between sumcheck rounds | 3,000 transfers on 8 threads: 130 ms instead of 108, and the same CPU time, since system time replaces user time |
| Hash the tree in tasks of 4,096 nodes instead of 512 | 0.2 core less in all, but execution took 5.5 ms instead of 4.5 to 5.2 |
| Aggregate on 4 threads | About the same CPU time per step. The total fell only because the aggregate fell behind |
| Hedge a long task with a lower probability | No simulated lag changed |

| Prover threads, at 100 ms, with the first fix only | p99, ms | Cores proving | Lag at the end, s |
| --- | --- | --- | --- |
| 4 | 380 | 7.3 | 18 |
| 5 | 362 | 7.7 | 17 |
| 6, on a contended host | 386 | 8.7 | 6 |

Fewer threads save at most 1.5 cores and leave aggregation little slack, so `devnet` keeps 8. With fewer, rule O5 also stretches the interval to 125 ms,
at which batches overflow class 4: 4 threads then had a p99 of 546 ms. The rows above avoided that with `--batch-interval-ms 40`.

## The limit

On one thread, a class 4 proof takes 0.5 core-seconds. Ten a second are 5 cores, their aggregation 5, the genesis proof 1.8 over such a run, and the rest 2.
So at 100 ms even perfect scaling would need 14 cores. An interval of 250 ms fills class 5, and takes 11.2 to 13.0 cores at a p99 of 519 to 545 ms.
That narrowly misses both targets at the median, so the default stays at 100 ms, which meets the one for latency.

## Overload on 8 cores

The command is in [release-2-runs.md](release-2-runs.md#overload-on-8-cores). Thousands of transfers saved a second, in each 20 s:

| Offered | Saved | Highest lag |
| --- | --- | --- |
| 62,700 | 28, 20, 12, 17, 39, 18, 23, 44, 45, 40, 43, 42, 40, 45, 46 | 35 s |
| 21,000 | 16, 9, 15, 32, 32, 22, 22, 21, 14, 11, 29, 30, 21, 20, 11 | 34 s |

The second run was meant to offer twice the capacity, but its 40 s probe fell into the first dip. That probe, at 157,000 a second, cost
one leader (`OverdueReport`). A run on a contended host also lost one at the onset (`FinalityTimeout`).

Each dip coincides with a lag of over 20 s. Likely cause, not isolated: without a backlog, small batches every 90 ms outpace aggregation, because each
validator counts the same 8 cores as its own. From a lag of 20 s, aggregation has the priority of batch proofs, and repays that debt at their expense.
Nothing was changed. The interval that `devnet` itself chooses for 8 cores was not run.
