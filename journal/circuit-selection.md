# Circuit 2 in the validator

## Problem

Circuit 2 existed, but the validator, the auditor and the ceremony imported circuit 1 directly. An aggregate met the certified
history only at its last height, so a quorum could mint, burn, and aggregate other batches.

## The epoch selects the circuit

| Option | Verdict |
| --- | --- |
| The genesis descriptor | It cannot switch a running ledger |
| A byte in the proof | A prover would pick the weaker circuit |
| The height | Right for finalized heights, and used for aggregation. But an honest prover may prove a height on a branch that a seal then ends. Checked by height, its proof would be evidence against it |
| The epoch in which the proof was signed | Chosen for batch proofs |

Contributions without admin keys, which only earlier builds wrote, assemble to circuit 1. Auditors recompute a genesis root from
the contributions, and a flag would have broken that.

## Each stored batch carries its left siblings

| Store for the accumulator | Cost |
| --- | --- |
| A file of tree nodes | 64 bytes a height, and its own recovery, sync, repair, backup and archive format |
| The next path in snapshots and lane checkpoints | A path needs the leaves of a whole subtree, and a pruned validator lacks the heights before its first checkpoint |
| The leaf and its left siblings in each batch | Chosen. 174 bytes, plus 32 for each set bit of the height: about 600, or 3% of a batch of 1,500 transfers |

A right sibling is the ancestor of the last height below it, so a path reads one batch per level, and none below its own height.
The entry is checked against the certified header from the leaf up, wherever a batch comes from outside. State sync, backfill,
pruning, backups and archives therefore needed no change.

The first version did not keep the entry of the finalized tip, so each height started a new accumulator. Every validator agreed,
and the ledger ran. Only aggregation failed, at the second height. The end-to-end test now has three heights and a restart.

## A range may span the switch

Only an aggregate from the origin can take the bridge, but the scheduler's tasks start at fixed positions. Teaching it the switch
height would have added a case to each of its rules. Instead, a range across the switch is two proofs, one after the other. The
extension that takes it joins the first, bridges, and joins the second. Leaves keep the length of the genesis circuit.
