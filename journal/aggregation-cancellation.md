# Cancelling aggregation, and the work of slow validators

## Problem

On 400 validators, the worst stragglers were starved 2-vCPU machines with an aggregation job ([time budget](time-budget.md)). Each ran one job for 28 to 57 s, mostly a genesis proof that a peer had delivered long before.
The test bed hid that by starting its load after 80 s.

## Decision

The scheduler cancels a job when the stored aggregate has passed its span, or when it holds a verified proof of that span. While it proves a leaf or branch, it downloads one that a peer announces.

| Option | Verdict |
| --- | --- |
| Cancel on an announcement or a lower claim | Rejected: one liar could stop all aggregation |
| Cancel on a verified proof, and stay silent | Rejected: a colluder could give a leaf only to each honest claimant in turn. The validator announces and serves the proof, as it would have its own |
| Record no step time for a cancelled job | Rejected: a validator whose jobs are all cancelled would never learn that it is slow |
| Record its whole time for each planned step | Rejected: a leader can triple the steps, and would so delay hedging. A third of it is a sound lower bound. The backoff does not count the job as recent work |
| Unwind from the prover's pause points, every 100 µs | Not tried. It would end a job inside a STARK, but a panic can poison a lazily built key. The flag is checked before each chunk, and before a step builds or proves its circuit |

## One throttled validator

Four validators and 2 million accounts, on 4 cores of a busy machine, one run each. Validator 0 has one thread, is stopped for 70 ms in every 100, and starts first, so that it claims the genesis proof. Validator 1 hedges it.

| Build | Validator 0 kept proving after it had stored the genesis proof for |
| --- | --- |
| f703c747 | 40.5 s |
| With cancellation | 5.5 s |

## A slower validator took work sooner

A trailing validator yielded until a lag of 22 s - `2T`. The table has the time from a new leaf until it starts a job that no peer takes, after one job of the given length, in virtual time.

| Its last step | 1 s | 3 s | 6 s | 12 s |
| --- | --- | --- | --- | --- |
| Before | 20.3 s | 19.4 s | 14.5 s | 3.1 s |
| Yielding by the assumed step time | 16.2 s | 19.4 s | 22.4 s | 30.2 s |

Every other delay of the scheduler already grows with `T`. Two things remain. A slow validator that claims first holds a task until its peers hedge. And a validator whose own lag throttles ordering divides its backoff by 16, however slow it is.

## Simulated fault rows

These cover cancellation, yielding and the [faster end of the throttle](bugs/core-outage-throttles-ordering.md) together.

`case steady crash colluding --validators 16 --steal 100 --duration 20 --seeds 48 --library-clients` gives the same line as f703c747 in 141 of 144 runs. The failed gates, the median p99 and the longest lag of each case are unchanged.
So these runs show no loss and no gain: they rarely have an obsolete job.

In the scheduler's own simulation, where a cancelled job runs to its end, the longest lag under the six faults is 22.9 s at 16 validators (100 seeds) and 23.6 s at 400 (10 seeds). The published figure is 23.7 s for both.
