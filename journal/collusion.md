# Attacking the rebuilt replica

A model-made review by an author other than the replica's. Every figure is simulated. [The manual](../crates/testing/simulator/README.md#measured-bounds) has the
results after the fixes, and the attacks that remain.

## One adversary with parameters

Single kinds never combine their choices, and never sign requests. `colluding` has one number per choice, and a search mutates them. Reading found
the first six faults below. The search found the false completions, which need four parameters at once. The last came from a failed experiment, whose
small batches outran aggregation.

| Attack | Before | Fix |
| --- | --- | --- |
| The leader sends a batch with a request only to its validator, and reverts it | The watch ended and nothing was reported | R7 |
| Proofs that name a batch of the chain and another height | Never verified, they filled the leader's inbox. An honest leader of 400 fell | Dropped. Unsolicited proofs also rank last |
| Premature requests age in the leader's queue, so it refuses that member's reported request | 2 honest leaders of 100 fell in 12 s | The leader drops them |
| Reports that bypass a new leader while R6 stops all relays | The test at 16 validators failed | Relays to a responsive leader ignore R6 and the budget |
| Forwards to followers were free | 275 Mbit/s each, at 31 validators | Charged |
| Version 1 placeholders from the leader | By reading: a chain without a bound | They enter the chain only below the anchor |
| A prover that never proves claims each withdrawn assignment, during 110,000 filler operations a second | 16 honest leaders of 16 fell in 4 seeds; p99 5.1 s | See below |
| The leader ignores the interval that aggregation needs | No rule noticed | L1. The backlog of the first 30 s remains |

| Change for the false completions | Honest leaders lost in 4 seeds |
| --- | --- |
| Wider attempts among many warm claims | 17 |
| That, and batches of `T`/4 after a failure (dropped) | 16, and aggregation fell behind |
| Wider attempts, and a completion never lowers the lateness | 10 |
| That, and a first batch of `T`/4 per prover (dropped) | 15 |
| Instead, it also never lowers the prediction of a prover without a delivery (chosen) | 0; p99 2.0 s |

Wrong guess: that batch size was the cause. The wider attempts took 3 lost terms in 12 seeds to none at 200 validators. After L6 began to back off from the
first failure, they only lower that case's p99 from 2.55 to 2.36 s. A prover that delivers one proof first still gets through: 17 lost terms in 10 seeds, and 4
without false completions. Ignoring fast completions of every prover gave 18, so I dropped that.

Sharded runs of 400 validators have a flat profile, with no function above 8%, so I did not speed the simulator up. A run of every kind on 100 seeds did not
finish in 62 core-minutes. Two searches, at 100 validators and from an overload strategy, reached their time limits without a result.

## Strictness of the tests against release 1

- The check of stored batches accepted one that any validator had finalized. It now needs this validator's disk, for every unfinalized ancestor.
- The check of double proposals compared only within a term. It again covers the round.
- The bound on forwarded bytes had grown eightfold with `MAX_REQUEST_BYTES`. It now uses the requests' size.
- The junk-shards test still needs five bans.
- Clients fail over after 0.7 s instead of 1 s, as the library does. That can hide a delay, so the collusion tests turn it off.
- The p99 ratio of `sleeper` and `mixed` passed on seed 0 by chance: over 30 seeds, `sleeper` reached 1.5 s. They turn within the measured period, so
  the test bounds their median ratio and each seed's longest delay.

## Release 1's voting log

Read only. Its certificates keep their signed bytes, a stored block was voted for, committed or proposed by the validator itself, and a version 1 batch
from a peer becomes valid only under a certificate. I found nothing but the placeholders.
