# Step width and mixed size classes

## Problem

Wrapping each batch and joining pairs costs two steps per batch. A step of `k` slots costs `1 / (k - 1)` steps per batch,
but a slot is wired for one set of table heights, and batches come in eight size classes.

## Width

One thread, three alternating runs, class 5 children, user CPU seconds on an oversubscribed machine.

| Slots | Permutation rows | Step | Per batch (median) | Proof, kB |
| --- | --- | --- | --- | --- |
| 2 | 2^15 | 0.74, 0.75, 0.76 | 0.75 | 378 |
| 4 | 2^16 | 1.41, 1.54, 1.66 | 0.51 | 397 |
| **8** | 2^17 | 3.85, 3.51, 3.00 | 0.50 | 420 |
| 16 | 2^18 | 6.68, 7.79, 6.67 | 0.45 | 447 |

By cell count, 4 slots cost 17% more per batch than 8, and 16 cost 7% less. The timings show less difference between 4
and 8 than that, perhaps because the smaller tables suit the cache; the runs are too noisy to say. Sixteen slots double the
memory and the cost of a nearly empty step, which a quiet ledger pays at every flush. Four would halve those, and are the
width to try if small machines matter more than peak load. Eight send half as many range proofs per batch as four.

Four slots were later built in full, with their keys (commit d50350a), and reverted. Three alternating runs on 2 threads of an
idle Zen 3 machine, with a cached key:

| Slots | Step, s | Per batch, s | Proof, kB | Keys | Batches in a tree of 2 levels |
| --- | --- | --- | --- | --- | --- |
| 4 | 1.20, 1.15, 1.32 | 0.40, 0.38, 0.44 | 397 | 77 | 16 |
| **8** | 2.47, 2.33, 2.31 | 0.35, 0.33, 0.33 | 420 | 211 | 64 |

On a quiet machine the cell count is right after all: four slots cost 15 to 20% more per batch. Sixteen were not built in full,
because their mixes of three classes need more keys than the 256 that one byte names.

## Size classes

| Option | Verdict |
| --- | --- |
| One recipe per class | A run ends at every change of class |
| Select the heights inside the circuit | Conditional Merkle levels, FRI rounds and transcript steps. Every slot pays for the largest class, and the circuit no longer reads like the native verifier |
| Each class's wiring side by side, with a selector | An estimated 25% more cells in every step |
| A program table with a subroutine per class | One key, but an estimated 20% more cells, and control flow to constrain |
| **Slots sorted by kind and chained in any order** | A recipe is a multiset, not a sequence. Chaining costs 1,400 gates. A proving key takes 0.6 s, so it can be built on demand |

The first recipe list covered only pairs of classes. A model-made review showed that load over three classes tripled the
step count. Steps per batch, simulated for jobs of eight random batches and 8-to-1 joins:

| Recipes for three neighbouring classes | Two classes | 15/70/15% | Three, evenly | Four | Seven |
| --- | --- | --- | --- | --- | --- |
| None | 0.143 | 0.260 | 0.385 | 0.502 | 0.660 |
| 3 mixes | 0.143 | 0.218 | 0.242 | 0.382 | 0.602 |
| 6 mixes | 0.143 | 0.191 | 0.226 | 0.375 | 0.601 |
| All 21 | 0.143 | 0.143 | 0.146 | 0.353 | 0.600 |

Chosen: every mix within three neighbouring classes. The key count went from 76 to 211 and is linear in the number of
classes. The price is the test that recomputes the keys, about two core-minutes.

## Genesis as a range

The first plan gave ranges a supply field and an "includes genesis" flag, with a separate kind of step to join subtrees.
Putting the *remaining* supply into the checkpoint made a chunk just another move between checkpoints, so the same chain
check, keys and scheduler serve both. Chunks sum 11-bit digits without carries, which stays below 2^29, and the step
does the one subtraction with carries. That keeps carry columns and their lookups out of every row.
