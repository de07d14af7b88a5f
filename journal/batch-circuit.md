# The state tree and the batch circuit

## Problem

The target was 250 core-µs per transfer at 7,500 transfers per batch, Zipf 0.99 and 2 million accounts. A cost model made
of stock parts gave about 530. Proving time is close to proportional to committed cells, and a batch of 7,500 touches
about 8,300 accounts, each with about 7 tree nodes of its own to hash twice. So the tree had to be chosen by cells per
transfer before anything was built on it.

## Tree shape

Node counts come from a simulation of one batch with ranks assigned to ids at random. Cells per row are **modelled**: two
permutations, control columns, 5 per LogUp column, 10 for the quotient and 24 for the commitment's inner nodes. Only the
first option was built.

| Permutation, arity | Accounts per bottom node | Cells per row | Zipf: rows, permutations and cells per transfer | Uniform: cells per transfer |
| --- | --- | --- | --- | --- |
| **Width 16, binary** | 4 | 366 | 58,661; 15.6; 2,863 | 4,533 |
| Width 16, binary | 5 | 366 | 55,954; 14.9; 2,731 | 4,305 |
| Width 24, ternary | 6 | 501 | 35,481; 9.5; 2,370 | 3,736 |
| Width 32, 4-ary | 8 | 651 | 27,242; 7.3; 2,365 | 3,709 |

- Five accounts per node saves 5%, but a leaf is then no longer the size of a digest and needs its own hash columns.
- Width 24 saves 17% of the tree's cells. It adds 135 columns to every query: 45 kB per proof, and about a fifth more row
  hashing for each of 400 verifiers and for the recursive circuit. Verification already sits at its 5 ms budget, and width
  16 meets the proving target. **This is the best lever left** if proving cost matters more than those. My first estimate
  was 14%; it left out the per-row overhead that fewer rows also save.

## Options within width 16

All figures in this table are column counts, not timings.

| Choice | Alternative | Effect by itself |
| --- | --- | --- |
| Old and new hash in one row | One permutation per row | 183 cells per permutation instead of about 210, since messages and overhead are shared. Costs about 155 more columns per query |
| Raw leaves under feed-forward compression | Sponge-hashed leaves of four accounts | A rate-8 sponge needs two permutations for 16 elements: one more row per accessed leaf, 14% |
| Only 8 output columns | All 16 | 156 columns per permutation instead of 164 |
| Uniqueness from `(level, index)` messages | Leaves sorted, with range-checked gaps | No ordering columns, and the leaf table reads no next row |
| Operations digest as two trees in the tree table | A permutation in the operation table | Half a row per operation, and 156 fewer columns per query |
| Tentative and committed value per slot | Undo rows after a failed group | About 18 more operation columns, but one row per operation whatever the outcomes |
| Absent account is a zero slot | Compare each id with the account count | No comparison or id range check, and the row count depends on ids alone. An unknown id now costs a path, up to the worst case that the last class covers anyway |
| Quotas and count in the state tree | A quota table of 1,024 rows | An open reuses the transfer's row, and no fifth table |
| 11-bit range table | 16-bit | 23 lookups per operation instead of about 16, but a 2^16 table would have about five times the cells of the whole smallest class |

Rejected on paper:

- Chaining a row's output into the next row's input, to drop the digest columns. Ordering the children by a bit makes the
  S-box input degree 2, and each branch wastes a row.
- Degree-9 constraints that commit every other round: 92 columns per permutation, but 8 quotient chunks and constraint
  evaluation on four times the points. Estimated gain about 10%.

Two traps found while writing the argument, before any test:

- With the operation trees at a level near the state tree's, a prover who controls the digest could extend them downwards
  until they receive state leaves, and load a leaf twice. They start at level 2^24.
- A subtree is skipped when both hashes are equal, so two identical adjacent operations could have been omitted. The
  parity flag in each leaf prevents it.

## Size classes

Tree heights are one octave apart from 2^12 to 2^17, where traffic is. Each class costs a circuit in the recursive
verifier, so 2^10, 2^11 and 2^18 are left out. The price: 7,500 uniform transfers over 20 million accounts land in 2^19
and cost 2,030 core-µs each, against 595 when the leader cuts the batch at 2^17 (6,600 transfers). A leader must fill
classes.

## Measurements

One thread of a shared 32-core AVX-512 machine, 7,500 transfers, Zipf 0.99, 2 million accounts. Other jobs moved single
runs by 30% and more.

| Version | Core-µs per transfer | Verify, ms |
| --- | --- | --- |
| These tables on the library's prover and verifier | 302 | 21 |
| With the SIMD Merkle verifier | 303 | 5.1 |
| With the column-major prover | 210, 230, 253 | 5.3 to 6.5 |

Trace generation is 2% of the single-thread time, but its serial part matters on 8 threads. Three alternating runs each,
cumulative, in ms:

| Change | 1 thread | 8 threads |
| --- | --- | --- |
| First version | 43, 49, 431 (a stall of the machine) | 22, 22, 23 |
| Range counts concurrent with the tree | 52, 56, 57 | 17, 22, 25 |
| Preallocated nodes instead of an unindexed collect | 54, 56, 57 | 19, 20, 20 |
| Batch inversion of hints | 35, 47, 51 | 16, 18, 22 |

The gain of about 3 ms on 8 threads is barely above the noise, so I stopped there.

A wrong guess: I expected the leaf table's five messages to share three LogUp columns. Its constraints have degree 2, so
the library packs nothing and uses five, with one quotient chunk instead of two. The net cost is 5 columns of about 590.
