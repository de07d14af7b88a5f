# Delays that remain, and the attempts at them

**Found by** model-made simulations. [The simulator's page](../../crates/testing/simulator/README.md#known-failures) lists the marked tests, whose limits, seeds and workloads are unchanged.
All figures are simulated. None of these changes was kept. [The leader's clock](../leader-clock.md) and [backlog recovery](../backlog-recovery.md) have earlier attempts.

## Faulty leaders that stall

Each costs its deadline `D`, which filler raises to 2 `T`. On seed 10 of `bounds.rs`, the first three leaders are faulty, and three deadlines of 1.6 s are the stall of over 5 s.
A follower cannot tell a leader that withholds a proof from one whose provers do.

| Longest stall that L3 allows | Two leaders with filler, over the bound | Honest leaders replaced after a stall under small requests, 4 seeds |
| --- | --- | --- |
| 2 `T`, as kept | 6 of 8 seeds | 0 |
| 1.5 `T` | 3 of 8 | Not run |
| 1.1 `T` | 0 of 8 | 7, six of them on one seed |

So the limit that passes the test starts the collapse that the deadline is there to prevent. A real leader of 400 has also needed 1.5 s for its first certificate.

## A leader that stops

Silence is detected after `T`/2 + `A`/4. With 0.3 `T`, the mean p90 of 12 seeds fell from 1.56 to 1.23 s against a limit of 1 s, and the p50 at full load from 1.20 to 0.77 s against 0.6 s.
Both tests still failed, and the stall under small requests replaced three honest leaders on 4 seeds.

## Failovers

The test of junk shards, and most failures of the gates with every adversary, count the time that a client spends at faulty validators before it reaches an honest one.
No rule of the replica can shorten that.

## A voter that a faulty leader has left behind

It fetches each height from one peer, and waits 250 ms for a silent one. If the faulty validators then abstain, the next leader needs its vote, and may miss its deadline.
Asking up to two more peers after a silent one took the replacements from 1 to 0 of 300 seeds, and the mean stall from 593 to 553 ms. But it adds load exactly when validators are late.
The `flood` gate also failed on its seed, through a client's failovers, although 2 of 100 seeds fail that way with or without the change.

## Packet loss

Counting a validator as congested while fewer than 4 of its last 10 probes are answered in time took the replacements from 5 to 1 of 12 seeds.
Silent faulty peers then look like loss: with `stop-reading`, the longest wait rose by up to 0.5 s. Congestion also excuses old timestamps.

## A backlog of small requests

On the seed that never drains, six members wait 0.7 s longer than the rest. A client that has moved to another validator stays there, and the leader's 2 vCPUs have no room for guests.
A leader that refuses guests, always or only while it is a second late, left that seed undrained, and raised another seed's longest wait from 5.9 to 15.1 or 11.1 s.

## Light members under overload

A light member's request is in the next batch, but every batch of a saturated ledger takes about 2 s. With half as many batches in flight, the light p99 fell from 2.5 to 1.8 s against a limit of 1.1 s,
and the throughput from 162,000 to 96,000 transfers a second, which fails the other half of G4.

## The aggregate's lag

On the seeds that fail, three of the four large machines collude, so the honest capacity is below what [the bound](../../crates/protocol/aggregation/README.md#bound) assumes.
False announcements keep the small machines idle until they hedge, at a lag of 23 s or more.

| Change | Result |
| --- | --- |
| None | 3 of 40 seeds over 30 s, with up to 31.3 s |
| Small machines hedge 2 or 4.5 s earlier | 3 and 2 of the first 8 seeds, as against 3 |
| From a lag of 8 s + 2 `T`, a validator downloads one announced proof of each peer | The usual lag under attack falls by up to 4 s, but 2 of 40 seeds pass 30 s, with up to 33.2 s |

## Circuit 1 before a burst

The load is at the modelled capacity of that circuit on 2 of 4 seeds, before any fault. Only a faster circuit would help, and circuit 2 is that.

## Tests

- The limits that `bounds.rs` had at 3df3f67 are asserted again. They hold for 26 kinds, and are a known failure for `junk-proofs` and `sleeper`.
- Two tests of `collusion.rs` run with proofs of the real size again, and a third also with mostly small machines. All pass.
- The replacement of a leader that starves one validator is asserted again, as a known failure.
- `validator_that_missed_the_commit_of_a_seal_finalizes_it_without_leading` was wrong from seed 20: the seed lengthened the outage, in which terms pass, until the validator's own term was due.
  The outage now cycles through the lengths of the first 20 seeds, with the same assertions. An independent model-made check confirmed the cause, and that the test is as strict.
