# Pipelined rounds

## Problem

On 400 real validators with a proof of 40 ms, a typical transfer waited 36 ms for its ordering QC, and the slowest 1% waited 165 ([the second table](time-budget.md)).
Rounds were serial, so a batch first waited for the running one. Each round also passed through the leader, whose host was starved.

## Options

| Option | Verdict |
| --- | --- |
| Sign the next proposal early, and vote once the QC arrives | No safety rule changes. But a round still takes about 55 ms from vote to vote, and batches are 40 ms apart, so they queue. Rejected on paper |
| Several QCs in one round, as in a PBFT view | Timeouts, locks and the rule for lost disks would all need heights. Rejected on paper |
| Vote ahead, with the leader's highest QC as the parent | The voter must verify that QC, so the block cannot travel without it. It needs a signature, and so an fsync before the batch leaves |
| **Vote ahead, with only the previous tip as the parent** | Built: [rule S8](../docs/protocol.md#safety) |

A pipelined block is 32 bytes after the batch in its broadcast. It has no signature of its own, because safety never rested on proposals. So the leader needs no fsync, collectors relay no proposal, and a leader
that has sent a batch takes no further part in its round. The statement keeps its encoding: its parent has its own round. The price is that such a block commits nothing. A voter that misses a QC waits
for a descendant's finality certificate, or for the signed block that the leader proposes after 250 ms.

## Result

Simulated: `case --validators 100 --steal 100 --library-clients --linger-ms 30 --proof-percent 40 --stages`. The serial side is `--tune pacing.max_running_rounds=0`. It has no block in the broadcast either,
so the two changes were not measured apart. Cells are p50 / p99 in ms for each seed. The fault rows have `--proof-percent 50`, and run only 16 s beyond the onset.

| Case | Serial | Pipelined |
| --- | --- | --- |
| Steady, 2,000 requests a second | 350 / 604, 267 / 481, 280 / 539, 257 / 618 | 295 / 1,290, 228 / 435, 249 / 501, 227 / 621 |
| From the first proof to the first QC | 100, 65, 72, 66 | 17, 38, 33, 32 |
| A voter's cores | 0.76 to 0.89 | 0.84 to 0.90 |
| 33 crashed | 992 / 1,825, 551 / 827, 768 / 1,243 | 874 / 1,168, 491 / 735, 670 / 1,031 |
| 33 sending junk proofs | 821 / 1,215, 588 / 876, 684 / 1,109 | 870 / 1,502, 512 / 760, 655 / 945 |
| 33 colluding | 819 / 1,133, 568 / 810, 806 / 1,205 | 945 / 1,366, 510 / 784, 729 / 1,260 |

The steady p99 belonged to members with a starved validator, whose clients then took receipts only from it. Each batch now costs every validator a vote, an fsync and a pairing check, where about half of them did.
That made seed 0 worse in three rows. No honest leader was replaced. On 100 real validators, the wait for the QC was 0 ms for typical transfers and for the slowest 1%: half of the validators had it 23 ms before the proof.

## What the design forced

- **A blocked voter must not send a timeout.** A timeout now covers `P` further rounds, so it would block the voter again, without end. It sends `Excluded`, which binds nothing.
- **An established leader may have to abandon a round.** An earlier leader can leave one voter excluded for `P` rounds after the first, and its accomplices can withhold their votes just then.
- **QCs arrive in any order, and each is needed.** An early vote needs the lock of exactly its round. Such a QC may never be in the safety record, so the vote stores the highest one with its batches, for rule D2.
- **A wiped validator skips 6 rounds instead of 2.** An idle ledger ran one a second, so it now asks the leader for them.
- **Early batches of a new epoch all name round 1.** Pipelining each gave the second a wrong block, and cost an honest leader its term. The simulator's handover test found that.

## The model check

With pipelined blocks, the existing model passed 500,000 states at four rounds without finishing. Three reductions brought that to 220,000: a past block is reduced to its round and tip, a timeout must be
part of a certificate, and a vote without a certificate must be followed by a pipelined one. The lock of a later round needs seven rounds to fork when timeouts lead by one. So that search lets them
lead by 0, which only adds executions, and finds it in four. The searches of a disk loss with timeouts, or with `P` = 2, were stopped after 8 minutes each. Only random executions cover those.

## From the proof to the receipt

Each alone, on seeds 1 to 3 with 1,000 requests a second. Seed 0 has a slow leader, and its median varied from 247 to 317 ms with the batch size that the leader settled on.

| Change | Steady p50 | 33 crashed, mean p50 / p99 of 4 seeds | Verdict |
| --- | --- | --- | --- |
| None | 229, 239, 219 | 628 / 970 | |
| Decode payloads of up to 256 KiB on the replica thread | 224, 243, 217 | | Kept |
| Check up to 3 certificates there | 224, 240, 217 | | Kept. It takes 5 ms off the last stage |
| Verify all waiting QCs in one job | | 621 / 1,072 | Dropped |
| All three | 226, 234, 214 | 563 / 862 | |
| Sums every 2 ms instead of 8 | 223, 237, 219 | | Dropped: 3 ms, for more pairing checks and more frames at the leader |

A job waits for a core twice, which costs more than a short task on a host with steal.

Not done:

- **The two fsyncs before a receipt.** The proof's precedes the history's, so that a height that survives a crash has its proof. Together they would save about 4 ms, and 15 on a starved host, but lose that.
- **The fsync before a finality vote.** It holds the signed header, so it cannot start before the proof is verified.
- **Unverified sums.** They would save one pairing check of three, and let each faulty voter spoil a round.

## A needed voter's backlog

On 100 real validators with 33 crashed, the slowest transfer took 3.9 s instead of 1.9, on other hosts. One validator had 0.65 vCPU left. It followed ordering at 27 batches a second, but verified only 17 proofs,
and was 70 heights behind when the quorum began to need it. Without new batches it verified 48 a second. So a validator that is over 4 certified heights behind now skips signature checks, and with them its ordering votes.

The simulator does not confirm a gain. Its signature checks are a much smaller share of a voter's work, and its seeds vary more than the effect. The slowest transfer, with 4,000 requests a second:

| Steal | Without | With |
| --- | --- | --- |
| 100 | 2,077, 1,533, 1,746, 2,556 | 1,927, 1,780, 3,923, 2,749 |
| 115, at which the slowest machine cannot carry the load | 5,601, 2,285, 6,813, 4,078 | 3,658, 1,839, 6,170 with an honest leader replaced, 4,545 |

Waiting 500 ms instead of 250 before a repeat or a commit round changed no fault row beyond the noise, and was dropped.
