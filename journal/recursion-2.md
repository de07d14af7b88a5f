# Recursion for circuit 2

## Problem

No ledger could use circuit 2 without aggregation. Its steps needed the history accumulator, 100 bits under ePrint 2025/2055, and few
cores at 25 batches a second on machines of 2 vCPUs. Circuit 1 had to keep its keys, although it shares the builder.

## Freezing circuit 1

| Option | Verdict |
| --- | --- |
| Copy its source | About 4,000 duplicate lines, and the copy still depends on Plonky3's instruction order and domain separators |
| Share the source, and pin the results | Chosen. A step's key commits to the wiring, which holds every constraint and parameter of its children |

`tables`, `traces` and `step` hold what both use. A circuit supplies its own tables, slots (the `Slot` trait), shapes and layouts.
All 211 keys and the fingerprint were unchanged after the move. The tool that regenerated them is gone.

## 100 bits: grinding instead of queries

Under the stricter bound, a step had about 98 bits. The error of combining the openings grows with the fifth power of the multiplicity,
which forces a small multiplicity, and so under 0.96 bits a query.

| Option | Result |
| --- | --- |
| 88 queries | Estimated: 20 kB more, and 131,300 permutation rows for 8 ranges, where 131,072 fit |
| 16 bits of grinding before the batching challenge, and 12 before each fold | 100.91 bits with 84 queries. About 90,000 more permutations a proof, and 40 more rows for 8 ranges |

## Two shapes

A batch slot of class 3 has 4,900 permutation, 11,000 gate and 7,900 pack rows. A range slot has 15,700, 7,000 and 7,400. Hashing is
over half of a step's time, so the cost follows the committed cells. These are computed, for a full tree.

| Design | Cells a step, millions | Cells a batch, millions |
| --- | --- | --- |
| Circuit 1, with leaves of 7 | 40 | 6.5 |
| One shape `[17, 17, 17, 16]`, 11 batches | 50 | 5.2 |
| One shape `[17, 18, 18, 16]`, 23 batches | 70 | 3.5, but over 2 GB, and over a thousand mixes |
| **A leaf `[16, 17, 17]` of 10 batches, and a branch `[17, 16, 16, 16]`** | 33 and 40 | 3.9 |

An earlier leaf kept a Horner table of 64 rows, and eight such children overflowed a branch. Omitting the table removes its columns and
a FRI round: 118,909 permutation rows.

Eleven slots fit up to class 4. The scheduler has one leaf length, though, and a leaf of 11 would take two steps in classes 5 and 6.
**Wrong guess:** that ten of class 6 would fit as they were. They took 131,187 gate rows. Interpolating a line in one gate instead of two gave 129,833.

Every mix of three classes in ten slots needs 286 keys, so the key index has two bytes. The 51 layouts for distant triples raise the
shortest run that a leader can force from two batches to three. Rebuilding all 396 keys takes about 4 core-minutes.
`recursion-2-review.md` raised that run to five, with 522 keys.

Class 3, with mixes of class 2, on one thread each. The circuits ran side by side three times, at a load average of 40 to 55.

| | Circuit 1, 7 batches | Circuit 2, 10 batches |
| --- | --- | --- |
| Step over batches, s | 2.2 to 3.9, median 3.2 | 1.9 to 3.8, median 2.6 |
| Step over ranges, s | 2.4 to 3.7 | 2.2 to 3.9 |
| Cores at 25 batches a second, from the medians | 13 | 7.5 |

## One cached proving key

With two keys, that benchmark peaked at 1.65 GB and took 27.8 to 28.5 s. With one, it peaked at 1.35 GB and took 27.4 to 28.8 s.

## The checkpoint

- It keeps 11 cells, because chaining costs the square of the slot count per cell. The new fields are hashed into its digest.
- It has a third kind. With the kind of a state, a state whose root is that digest would have shared its encoding.
- The member count starts at 0 and never falls. So neither the genesis proof nor the bridge needs a hint for it, and both circuits
  have one origin. Chunks do not check owners: a batch cannot name a member past its count, so such an account cannot be debited.
- The genesis chunk and the bridge share one wrapper that starts the history from constants.

## Mutants

22 model-made mutants dropped or weakened one rule each: in the batch slot, the accumulator, the bridge, the fixed ports and the security
accounting. They ran without the tests that compare keys, which any change fails. One survived, the range check of the member count, and
now has a test.

## Not built

A slot spends about 40 gates a query on the bits of an index, in gates of the extension field. A table for that, or steps under
WHIR, would be the next gain.
