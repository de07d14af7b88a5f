# Finality after one quorum certificate

## Problem

A batch needed three votes in series: two rounds for its commit, then the finality vote. On 400 validators the commit came 173 to 235 ms after
the cut, which is about when a quorum had verified the proof, and with a third absent each vote waits for the slowest of 267.

## Options

| Design | Result |
| --- | --- |
| One vote in all | Impossible with `3f + 1` validators: deciding in one round needs about `5f`, or all of them |
| Sign the header after any QC that orders the batch | Forks in 4 rounds. Early votes of different rounds add up, and the model check finds it |
| Put the round in the vote, beside the header | One height could have certificates of two rounds. Every receipt, archive and client compares headers, and would have to change |
| The header names the round that first ordered the batch | A validator that missed that block cannot derive the header, because blocks are not stored |
| **The batch's id names a round** | Chosen. Headers, certificates and receipts keep their encodings |

The leader knows the round at the cut: it is the next one that it proposes. So neither the cut nor the prover waits. A wrong guess only sends the batch
down the old path.

The lock was first to live in memory, with the last voted round as a bound on timeouts after a restart. That loses the early path at every restart
and for the last batch of every term. The safety record had to gain an epoch anyway, so it now stores the last timeout round and the lock. That also
exposes one more rollback: a lost timeout in a round whose vote is stored.

The old rule of one header per height had to go, since a locked batch can lose. One header per batch remains, as a defence against an unsound proof.
A certificate of a sibling is no longer a reason to stop, and a collector lets a voter's new vote replace its old one.

## Result

Simulated: 31 validators, 1,000 transfers a second, small proofs, the worst of 3 seeds. The old path is the same binary with round 0 in every batch.

| | p50, ms | p99, ms |
| --- | --- | --- |
| Fault-free | 344, then 231 | 439, then 317 |
| A third withholds everything | 417, then 335 | 598, then 468 |

In the second row the longest wait fell from a median of 614 to 509 ms over 16 seeds, but two seeds had one request at 1.2 s, against at most 713 ms
before. In the one that was traced, no gap between certificates exceeded 206 ms. The cause was not found.

## Seals

The first design let any intact record of an earlier epoch start the next one empty, and had validators that finalized the seal stop answering.
That is not enough. A validator that alone saw the seal's certificate can vote in round 1 of the next epoch, lose its disk, rejoin the old epoch, and
cross again. Recovering in every new epoch after any loss would be safe, but losses add up over a long epoch until a third recover at once. So a
record is complete again once it sees a QC add a batch, which cannot happen after a final seal.

An early vote can certify a seal before its parent. The old committee may disband on that certificate, so a seal's vote waits until its parent is
finalized and durable.

## The model check

Adding locks took the three-round tree from under a million states to 6.3 million, and four rounds did not finish. Three reductions brought it to 0.7 million,
and four rounds of two siblings to 0.4: no vote for a block that is already certified, no observation that yields no early vote, and executions sorted
by round where no disk is lost.

The random executions then missed the commit across a gap, which they had found before. They had been near the edge: with equal rates, validators learn
every QC too soon. Each execution now draws its own rates for the kinds of action, and 4 of 10,000 find that bug. So the random part is weak
evidence for faults that need five rounds. The exhaustive runs and the written argument carry the weight.
