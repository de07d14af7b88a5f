# Scheduling aggregation

## Problem

Release 1 had an elected coordinator, whose record is [at the end](#release-1-a-coordinator). Each faulty coordinator in a
row cost 20 s or more, and their order could be ground. With 130 junk provers of 400 the aggregate stayed at height 1 for
75 s, and its lag cut ordering from 11 batches a second to 2.6. The throttle added at most 300 ms, so on two cores the lag
reached 288 s and kept growing. Release 2 also orders 25 to 32 batches a second, which is 4 to 5 steps.

`docs/aggregation.md` has the rules and the present figures. "Simulated" means `crates/protocol/aggregation/tests/simulation`.
Unless stated, that is 400 validators, 16 honest fast ones with steps of 0.8 s, and 25 batches a second.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| The consensus leader coordinates | A missing aggregate takes over 10 s to show, and faulty leaders may follow one another |
| Several self-selected coordinators | Workers cannot tell which is honest, so 133 faulty ones take nearly all their time |
| An owner for each task, by hash or VRF | It needs to know the fast machines. By hints, 133 of 149 candidates are liars |
| Claims that count only from peers with a record of delivery | Colluders with real capacity earn the best records, and then default together on each level of the tree |
| No claims: private random timers only | Faulty validators can only help, but about twice the work is done all the time |
| Claims that anyone can abuse, and no claims once the aggregate lags | **Chosen.** The first mode is cheap and promises nothing. The second believes only verified proofs |

There is no reputation apart from bans. Every variant that I considered could be evaded by delivering just in time, and
would sometimes have penalised an honest peer. The price is that one faulty validator can force hedging.

A leaf has 7 batches, not 8, because a step takes only 7 of the largest size class, and a fixed tree cannot depend on the
classes. That costs 14% more steps for the other classes.

## What failed, and what each change gained

| Observation, simulated | Change | Result |
| --- | --- | --- |
| Lag of 35 to 41 s under attack, and 60 s at 32 batches a second. At 16 validators it was 22 s. A peer's share was 0.25 proofs a second, under what hedging validators exchange | Credit for each supplied proof, and smaller shares | 21 to 22 s; the step ratio fell from 4.9 to 2.6, and the busiest link from 206 to 138 Mbit/s |
| The search found a permanent stall. If every announcer of a node was banned before its download began, the download counted as pending for ever | Pending needs a source | The longest lag in 4,320 runs at 16 fell from 96 s, the whole run, to 23.7 s |
| Requests for the aggregate cost a voter 30 Mbit/s | 4 aggregates a second for all peers, not 20 | 13 Mbit/s over 80 s |
| A source that announces again when asked kept its chance of being picked: 24.2 s at the median. I found this by reading, because the adversary lacked the move | Ask for the longest, and never ask a source that owes one | 20.5 s |
| The search at 400 reached 25.9 s before that change, and the throttle began at 25 s | It begins at 30 s, the bound itself | No run with enough capacity is throttled. 288 later runs at 400 reached 23.2 s |
| With the replica in the loop, 4 validators and a third of the capacity needed, the throttle oscillated. It fell to 0 whenever the backlog drained, and the late p99 was 3.6 s | A floor from the validator's own step time | p99 0.5 s, and 962 batches instead of 933 |

I had assumed that the throttle would overshoot only once. The scheduler's own overload test hid the oscillation, because
its steps of 14 s keep the lag over 30 s. The floor widens the difference between honest validators' values from 0.14 s to
0.82 s in that test, since an idle one has none. I raised the test's limit for that difference from 0.3 to 1.05 s. The replicas
apply the median, so they still agree. The part that follows from the lag keeps the limit of 0.3 s.

The floor also delays recovery, because it lasts for 20 idle steps. I raised that test's wait for an interval of 0 from 25 s to
336 s, which is 24 of its steps. From 25 s on, the interval must be at most the floor's 1.05 s.

Defects planted to show that the assertions can fail, at 16 validators unless stated:

| Defect | Result |
| --- | --- |
| No hedging | Fails: 56 s, the whole run |
| A download asks only the first announcer | Fails: 45 s |
| Always pick the oldest task | Fails: 41 s |
| Pick uniformly | **Passes**, at 27.6 s against 21.3 s |
| No credit, at 400 | Fails: 30.4 s |
| Release 1's throttle of at most 300 ms, under overload | Fails: 450 s |

## Sensitivity

Simulated, the longest lag in 6 seeds of each colluding strategy:

| Change | Lag |
| --- | --- |
| 32 batches a second | 22.7 s |
| That, with steps of 1 s | 25.5 s |
| Steps of 1.2 s | 26.6 s |
| 10 honest fast validators | 23.0 s |
| All 400 are fast | 22.8 s, with about 50 workers |

## Real processes

- **Overload.** Four validators and 10,000 transfers a second for 15 minutes, pinned to two cores that other work also
  used. The lag peaked at 157 s after the start. It then stayed under 45 s for 8 minutes, and rose to 101 s at the end, after
  the batch rate had doubled. At most 74 batches were outside the aggregate in the samples. The run ended before that rise did.
- **Slow steps break the bound.** On a machine with a load average of 70, steps went from 1 s to 5 to 11 s, and one colluder
  of four caused a lag of 38 s. The hedging threshold follows the step time, so honest validators also waited while idle.
- **One 32-core machine** has the runs in `docs/aggregation.md`. Its host withheld 2 to 8 cores on average. At 30,000
  transfers a second with one colluder, the ledger made twice the batches, the cores were saturated, and the lag reached 53 s.

## Not done

- No run on 400 real validators.
- Neither simulator lets aggregation slow a batch proof. Only thread priority separates them, and the effect of shared
  cores and memory bandwidth is not measured.
- The search does not cover a leader that alternates size classes, which can make a leaf take several steps.

## Release 1: a coordinator

### Problem

One proving step takes about 3.4 core-seconds and 1.5 GB, and joins up to 8 batch proofs or 8 range
proofs. At 10 batches a second the chain needs 1.4 full steps a second. Every validator must hold an
aggregate at most 30 s behind the head, although a third of them may lie, and aggregation may share
its cores with the batch provers.

"Simulated" figures come from `cargo test --release -p silverbrook-aggregation -- --nocapture`: virtual
time, 100 ms per message, and a stub proof system. "Step ratio" is the steps used, over those of a
tree in which every step is full. Early figures used 6 batches and 4 or 6 ranges per step.

### Who does the work

| Option | Verdict |
| --- | --- |
| A fixed tree over heights, with ranked backups for each job that start on a deadline | Rejected on paper. A slow cluster and a faulty aggregator look the same, so backups would duplicate work exactly when there is no CPU to spare. |
| A coordinator for each wall-clock slot | Rejected on paper. A third of all slots would be faulty, for ever. |
| A coordinator that stays until f + 1 validators vote against it | Chosen. The role moves instead of being duplicated, and an honest holder keeps it. |

The coordinator gives one-step jobs to the first 12 validators of a ranking derived from the genesis
root, verifies each result, and joins any 8 adjacent ranges, the lowest first. A job that misses its
deadline goes to another worker. As a last resort, rank `r` proves alone after `r + 1` times two
minutes without progress, so one honest validator is enough.

### What went wrong, and what each fix gained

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

### Spreading the aggregate

A range proof is 420 kB, so pushing it to 399 peers would take 170 MB per aggregate. The first design
announced to everyone, and receivers pulled from a random holder after a random delay. Besides the
messages, the coordinator still served most early pulls: 789 proofs a minute (simulated).

Now a validator announces to its successors on five pseudo-random rings, and probes one random peer
every 2 s while it lags. The busiest validator sends 37 proofs a minute, and the lag at 400 validators
grew from 12.3 s to 14.5 s (simulated). Announcing to random peers was rejected: a receiver would have
to accept announcements from anyone, and 133 liars would outnumber the few honest holders it knows.

### Priority

Jobs run at the lowest CPU priority. At a lag of 18 s, new jobs get the priority of batch proofs, and
by 28 s the leader has lengthened its batch interval by 300 ms. The gain of these two measures has not
been measured apart. A job that started at the lowest priority cannot be raised without privileges.

### Present figures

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

## Restoring the first limits

The limits raised above, and those dropped with the coordinator, are back: a step ratio of 1.1, or 1.3 under overload, starvation and constant
requests; genesis in 30, 15 and 10 s; a requested height in 2.2 s; intervals within 0.3 s of each other, and 0 after 25 s. They now run on 10 seeds.

| Waste or delay, from traces of the jobs | Change |
| --- | --- |
| Under overload everyone hedged, and duplicated claimed work while unclaimed work waited | Claim first, and hedge only when idle |
| At the end of a backlog, three hedgers repeated each task: 1.33 with steps of 30 s | Hedge only a task that has been ready for 1.5 steps |
| A task that had been ready for long was hedged just after its claim: 1.40 when starved | Wait as long after the first claim |
| A measurement expired at once to an optimistic guess, so its owner distrusted honest claims | It halves towards the guess every 40 steps |
| Slow validators extended after every leaf or two | The extension's lag grows with the step time |
| A start or a request waited for that lag and for the backoff | Neither applies in full to requested positions |
| With no backoff at all, 400 validators claimed one task and all downloaded its inputs: 1.17 | A sixteenth of the backoff, and downloads only after the claim has held |
| The throttle's floor came from each validator's own step time, so values differed and lasted | It comes from the backlog, which all share and which is 0 when idle |

The lag under sustained overload, with steps of 14 s, is close to its limit of 120 s. With a floor of 4 ms a batch, the first seed over it was the 12th,
and with 5 ms and steeper weights for claims the 46th. With 8 ms the median is 111 s, and the 83rd seed still reaches 126 s. Capping the extension's
lag at 30 s made it worse. The waiting costs about 1 s of lag under collusion: 23.7 s against 22.7 s.
`recursion-2-review.md` removed the cause of the 126 s.

## Hedging a long task

With false claims on a genesis unit of nine steps, the simulated lag at 16 validators was 27.6 to 30.1 s on 10 seeds. The guess was that hedging began
too late. A trace showed instead that all 11 honest validators took the unit within 1.7 s, and proved no leaf for the next 7 s. They now join
a task at intervals that grow with its work. On 200 seeds, the lag is 22.1 to 29.2 s, with a median of 25.0 s. The first validator may start later,
most of all in a small ledger, which was not measured.
