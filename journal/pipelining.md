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

@RESULTS@

The leader also sends each batch whole to its primary provers (53ff08c), which saves them a hop of about 20 ms. I did not time that alone.

**A wrong expectation.** I computed rounds of 65 to 80 ms. On shared hosts with 400 validators they take about 88 ms, and 140 ms when every one of 267 survivors is
needed. So the interval cannot go much below 90 ms there, and the 2^14 class (42 ms at 30,000/s) is out of reach.
The commit of a batch (two rounds) now ends at about the same time as its proof, so faster proving alone would gain little.
