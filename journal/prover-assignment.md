# The leader names the provers

## Problem

Finality is in order, so one silent prover delays every later height. The pool has to shed faulty provers within a second or two,
and every validator has to know whose proofs to relay, or 130 liars could each push 330 kB through the broadcast at will.

## Options

1. **A pool derived from finalized history.** Needs the prover's identity or its misses in the finality header. Then the header is no
   longer unique (two valid proofs, two provers), and finality would need a view change. Rejected without building.
2. **Rotation over all validators by height.** No agreement needed, but every validator must keep an executor warm, and a third of all
   heights would wait for a backup forever.
3. **Chosen: the block lists the provers.** The leader picks from its own record of deliveries and misses. Everyone keeps the same
   record from the same broadcasts, so a new leader starts informed. A leader that names bad provers collects strikes and loses its term;
   meanwhile unnamed validators become eligible in doubling groups, so one honest prover is enough.

## Details that mattered

- A fixed deadline collapses on a slow or shared machine: backups start, steal CPU from the primary and make everything later. The deadline is
  twice the *median* proving time (a slow third cannot raise it), scaled by the batch size so that a burst does not look like a fault.
- With two primaries, a silent one is never noticed if only the winning proof counts. A primary therefore never cancels, and its first shard
  counts as delivery even if nobody verifies the proof.
- Proofs are verified as claimed, in parallel, and linked to the parent's root afterwards. A valid proof from another root is still its
  signer's fault, because the block id fixes the ancestors.

## When a proof becomes durable

No vote waits for a proof's fsync. The proof is written with the finalized batch, before receipts go out. So every validator that finalized a
height holds its proof, and aggregation never has to re-execute old batches from a snapshot. The price is about 330 kB more in one fsync per
batch, on a lane that votes do not share.
