# Scheduling aggregation

## Problem

One proving step takes about 3.4 core-seconds and 1.5 GB, and joins up to 8 batch proofs or 8 range
proofs. At 10 batches a second the chain needs 1.4 full steps a second. Every validator must hold an
aggregate at most 30 s behind the head, although a third of them may lie, and aggregation may share
its cores with the batch provers.

"Simulated" figures come from `cargo test --release -p silverbrook-aggregation -- --nocapture`: virtual
time, 100 ms per message, and a stub proof system. "Step ratio" is the steps used, over those of a
tree in which every step is full. Early figures used 6 batches and 4 or 6 ranges per step.

## Who does the work

| Option | Verdict |
| --- | --- |
| A fixed tree over heights, with ranked backups for each job that start on a deadline | Rejected on paper. A slow cluster and a faulty aggregator look the same, so backups would duplicate work exactly when there is no CPU to spare. |
| A coordinator for each wall-clock slot | Rejected on paper. A third of all slots would be faulty, for ever. |
| A coordinator that stays until f + 1 validators vote against it | Chosen. The role moves instead of being duplicated, and an honest holder keeps it. |

The coordinator gives one-step jobs to the first 12 validators of a ranking derived from the genesis
root, verifies each result, and joins any 8 adjacent ranges, the lowest first. A job that misses its
deadline goes to another worker. As a last resort, rank `r` proves alone after `r + 1` times two
minutes without progress, so one honest validator is enough.

## What went wrong, and what each fix gained

| Observation | Change | Result |
| --- | --- | --- |
| Simulated, 3 s steps: lag reached 46 s, because a steady lag near the 20 s timeout replaced correct coordinators | A grown timeout shrinks only with margin | 31 s |
| The same, with 8 workers 83% busy | 12 workers | 19 s; 16 workers gained nothing |
| Simulated: an idle chain was not aggregated after 10 s, because each intermediate aggregate postponed the flush | Latch the flush target | Under 10 s |
| Simulated: a coordinator 15 times slower than its peers kept the role at 33 s of lag, since it did the joins itself and the timeout never shrank | Prefer itself only if at least half as fast; always undo all but one increase of the timeout | Peak 20 s at the median (both together) |
| Devnet on a machine with a load average of 175: steps took 30 to 70 s, coordinators were replaced, and each successor began again. There was no aggregate for 160 s | The replaced coordinator hands over its ranges | Simulated step ratio from 1.5-2.0 to 1.2-1.3 |
| With 8 children per step that ratio was 1.46: running jobs were still repeated | Workers report their running job to the successor | 1.005 |
| 400 validators on 50 hosts: 87 aggregation messages a second from each validator, because each announced each aggregate to all | Gossip, below | Simulated: 2.5 a second |

The first guess was that work lost at a replacement would be negligible, since the timeout grows. The
first simulated overload agreed (ratio 1.05 to 1.17), but it had a long backlog that hid the loss.

## Spreading the aggregate

A range proof is 420 kB, so pushing it to 399 peers would take 170 MB per aggregate. The first design
announced to everyone, and receivers pulled from a random holder after a random delay. Besides the
messages, the coordinator still served most early pulls: 789 proofs a minute (simulated).

Now a validator announces to its successors on five pseudo-random rings, and probes one random peer
every 2 s while it lags. The busiest validator sends 37 proofs a minute, and the lag at 400 validators
grew from 12.3 s to 14.5 s (simulated). Announcing to random peers was rejected: a receiver would have
to accept announcements from anyone, and 133 liars would outnumber the few honest holders it knows.

## Priority

Jobs run at the lowest CPU priority. At a lag of 18 s, new jobs get the priority of batch proofs, and
by 28 s the leader has lengthened its batch interval by 300 ms. The gain of these two measures has not
been measured apart. A job that started at the lowest priority cannot be raised without privileges.

## Present figures

Simulated, at 10 batches a second:

| Case | Largest lag | Step ratio |
| --- | --- | --- |
| 4 validators, 0.5 s steps | 7.5 s | 1.00 |
| 4 validators, 1.5 s steps | 15.8 s | 1.00 |
| 16 validators, 3 s steps | 14.4 s | 0.99 |
| 400 validators, 1 s steps | 14.5 s | 0.99 |

| The coordinator and a third of 31 validators become | Peak lag, median of 20 seeds | Worst |
| --- | --- | --- |
| Crashed | 11 s | 12 s |
| Without batch proofs | 15 s | 18 s |
| 15 times slower | 21 s | 31 s |
| Lying | 38 s | 78 s |
| Silent but connected | 37 s | 76 s |

The 30 s target is missed while connected faulty coordinators are being replaced: each costs one
timeout, and several may follow one another in the ranking. The lag returns under 30 s afterwards.

Attempts to shorten it, simulated, as median and worst peak lag:

| Change | Silent | Lying | Verdict |
| --- | --- | --- | --- |
| None | 37, 107 s | 39, 89 s | |
| The first four periods without any progress do not raise the timeout | 37, 76 s | 38, 78 s | **Kept.** A starved cluster changes coordinator once more, at the same step ratio |
| That, and a job deadline of 4 s instead of 8 | 34, 74 s | 35, 75 s | Dropped: a starved cluster repeats up to 7% of its steps, for 3 s |
| That, with a flush after 6 s, a publication every 3 s and a coordinator timeout of 14 s | 27, 80 s | 29, 56 s | Dropped: 33 liars of 100 then depose a correct coordinator |
| The same with 5 s, 4 s and 12 s | 35, 70 s | 33, 70 s | Dropped: that too, and 10% more steps at peak load |

The only evidence against a connected coordinator is a missing aggregate, and a correct one needs up to 16 s for that.
So two faulty coordinators in a row exceed 30 s at any safe timeout. Meeting the target needs several coordinators at
once, at a multiple of the work. A coordinator that makes a little progress still raises the timeout, as before.
