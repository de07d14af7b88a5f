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

## Redundancy against hedging

With one primary, a silent prover costs a whole deadline (1 s or more) at every later height. There are two remedies: a second primary, which
costs a second proof whether or not it is needed, and a *hedge*, a backup that starts as soon as the proof is unusually late.

Simulated, 16 validators, scaled load, 8 seeds each, variants selected by a temporary switch that I did not commit. The fault-free p99 is 523 to 568 ms.
Five `sleeper` validators fall silent one at a time, so some fail inside the measured period. Five `silent-prover` ones fail together, 10 s before it.

| Design | `sleeper` p99: best, median, worst | Proofs per batch: fault-free, under attack | Longest stall with `silent-prover` |
| --- | --- | --- | --- |
| Deadline only | 1,026, 1,479, 1,631 ms | 1.0, 1.02 | 2.1 s |
| Second primary after a miss (the earlier design) | 548, 928, 1,430 ms | 1.0, 2.00 | 2.1 s |
| Hedge only | 586, 1,104, 1,373 ms | 1.0, 1.03 | 2.1 s |
| **Hedge, and a second primary after a miss** | 550, 1,175, 1,344 ms | 1.01, 2.00 | 2.1 s |
| Always two primaries, and the hedge | 569, 965, 1,356 ms | 2.0, 2.00 | 0.9 s |

Either remedy takes 300 to 550 ms off the median. Among the last four rows the differences are smaller than those between seeds, because the tail is then
set by the leader change and by clients that wait 1 s at a silent validator. I had expected the combination to be clearly best, and these seeds do not show it.
At the peak load, where a backup needs 300 to 500 ms, the second primary does pay: medians of 1,090 ms with it and 1,320 ms without, worst 1,491 and 2,134 ms.

I kept both. The hedge covers the first failure, which redundancy after a miss cannot, for 1% more proofs in the simulator and 3 to 10% on a busy shared
machine. Redundancy covers the following ones, and only uses provers that are idle. Always two primaries would double the largest CPU cost for good, to
shorten one stall at the onset that is already within the target. The 2.1 s is a height whose primary and both backups are silent.

- The hedge delay follows the third-longest of 31 samples, not the median. A delay near the median would hedge half of all proofs on a noisy host, and slow it further.
- The backups used to be next in the rotation, so they had just started their own batch when the hedge was due. They are now the idle provers that delivered last.
- A prover that did not vote was still preferred to a busy one that did. After a leader change that gave a batch to the dead leader alone, and cost 720 ms.

## Slow provers

On separate machines at 16 validators, nearly every p99 over 2 s had one cause. A warm prover had one slow spell and was ranked out of the pool for an hour.
Its cold replacement took 1.7 to 2.7 s for a first proof, missed, and was replaced in turn. Four changes followed. Unit tests cover them, but I did not time them on those machines.

- A late proof cancels its miss and counts as slow. Only a proof that never arrives is remembered for an hour.
- A demotion takes three slow proofs of eight, and first lasts 30 s, which is less than the 60 s after which a prover releases its memory.
- A prover whose last proof was a fifth over the median stays in the pool, but proves only when the others are busy. It therefore rarely reaches a demotion.
- A cold prover always gets a warm partner. Before, it proved alone whenever no warm one was idle.

## The pause after an outage

Receipts resumed and then paused again for 2 to 5 s. I paused 2 of 4 validators for 10 s under 10,000 transfers/s, with 3 threads per prover on a shared machine, one run each.
The pause is the proving time of a full batch: the few old requests finalize at once, and then every prover starts on 16,384 operations.
Before, the gaps after the first receipts were 3.35 s and 1.85 s. With a new leader's batches growing over 4 s (leader-terms.md) they are 0.5 to 1.05 s
at first, and 2.45 s once the batches are full. So the pause is shorter and later, but remains. Its bound is `max_batch_operations` over the provers' speed.
A limit derived from measured proving times would remove it, at the cost of throughput just when the backlog needs it. I did not build that.
