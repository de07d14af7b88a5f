# Proposing ahead of the round

## Problem

At 400 validators a round took 115 to 165 ms, because it contained both hops of its batch, the signature check, an fsync and the vote. One
batch per round then meant about 4,000 transfers at 30,000/s, just over the 3,130 that the 2^15 class holds. Most proofs were half
padding and took 370 ms. It also capped throughput near 100,000/s ([400-validators.md](400-validators.md)).

## Options

| Option | Verdict |
| --- | --- |
| Several batches in a block | Rejected on paper. Heights, provers, slots and finality headers all assume one batch per block |
| Announce batches under an id of their own, and let blocks refer to them | Rejected on paper. Proofs and slots are keyed by block id, so it needs a second chain with its own forks |
| Vote for a block before its parent is certified | Rejected. It changes the safety rules |
| **Propose before the parent is certified, and vote after** | Built, commit 6006f2d |

A block used to contain its parent's certificate. It now contains only the statement that the certificate will sign, so its id exists
before the votes do. The certificate travels beside it, or in a message of its own. Voters check signatures and provers start on
arrival, and a round shrinks to certificate, fsync and vote. `MAX_ROUNDS_AHEAD = 0` gives the old timing, and is the other side of every comparison here.

What it cost:

- `safety` could no longer assume that a caller had verified the parent, and now requires that the highest certificate is the parent's.
- A leader that lost its disk may have proposed two rounds further, and has to skip them or be banned for equivocation. The simulator then
  showed that a leader restored from a recent backup had the same problem, so every start skips them.
- One more message per validator and round: 5.0n per batch with proposals, against 4.0n.
- Half as many batches again, each of which costs every validator a proof check and 128 shards.

No block is proposed ahead in the round after a timeout. That keeps the rule for a justified round exact, so a block too far ahead is still a provable fault.

## Results

100 validators on 26 machines in 4 sites, 30,000/s for 13 s on a new ledger, commit 95c98b8 with only that constant changed, run alternately:

| Blocks ahead | p50, ms | p99, ms | Batches/s | Mean proof, ms | Cores of a voter |
| --- | --- | --- | --- | --- | --- |
| 0 | 531, 543, 565 | 938, 831, 864 | 10.2, 9.7, 9.4 | 213, 210, 215 | 0.49, 0.49, 0.48 |
| 2 | 484, 493, 501 | 914, 918, 824 | 11.2, 11.2, 11.4 | 174, 186, 177 | 0.51, 0.53, 0.52 |

So at 100 validators it gains 50 ms at the median and nothing at p99, which the cold first seconds set. Rounds there are barely longer than the interval.
At 400 I did not run both sides on one build. Between 250bf7f and 1bbe1a9, which also changed the prover, the linger and the choice of provers, the batch rate
went from 7.5 to 11.1 a second, the mean proof from 367 to 190 ms, the p50 from 0.75 to 0.58 s, and the p99 at 100,000/s from 7 to 1.3 s.
In the simulator (16 validators, 100,000/s, interval 10 ms) a batch follows every 49 ms against 62, and the p99 is 397 against 515 ms.

The leader also sends each batch whole to its primary provers (53ff08c), which saves them a hop of about 20 ms. I did not time that alone.

**A wrong expectation.** I computed rounds of 65 to 80 ms. On shared hosts with 400 validators they take about 88 ms, and 95 to 200 ms when every one of 267 survivors is
needed. With three blocks outstanding, such slow rounds only add queueing, so the leader stays one block ahead when few voters are spare (67a8a20).
The interval cannot go much below 90 ms there, and the 2^14 class (42 ms at 30,000/s) is out of reach.
The commit of a batch (two rounds) now ends at about the same time as its proof, so faster proving alone would gain little.
