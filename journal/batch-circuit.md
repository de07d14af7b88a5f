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

The leader's rule was to cut to the next smaller class if that holds 75% of the backlog. That suits an octave, but from 8,800
uniform transfers over 20 million accounts it chose 2^19, at up to three times the cost per transfer. It now always cuts to
2^17. Adding a 2^18 class was the alternative: its proofs would not fit eight to a step, and would take twice as long as the
largest that a leader now chooses. A cut batch can then be a quarter of the operation limit, so the followers' test for "the
leader is at capacity" also looks at the class.

A prover was free to use a larger class, and could have made every batch a step of its own. The class depended on the account
count, which the finality path does not have. But the outcomes name each opened id, so operations and outcomes give the exact
row count, and validators now require the smallest class. Counting by one sort takes 0.1 ms for 3,000 transfers, where the
B-tree took 1.0 ms.

## Cutting the hashing per transfer

A batch of 3,100 has 10.5 tree rows per transfer. The levers that need no other permutation:

| Lever | Rows saved | Status |
| --- | --- | --- |
| A tree as deep as the ledger, not 28 levels | 7 a batch | Counted. Paths share the levels above the accounts |
| Five accounts per bottom node | 5% | Simulated, above |
| The operations are not hashed in the circuit | 0.5 a transfer | **Built: commit 5bf23dd, reverted** |

In that commit the digest is BLAKE3 and only enters the transcript. The validator replays the transcript up to the
out-of-domain point, interpolates the eight fields of its own operations there, and compares them with the opened row of the
operation table. The two operation trees, their parity flag and their distant level all disappear. A forgery that omits
operations under the full batch's digest satisfies every constraint, and fails that comparison.

Full classes at 2 million accounts, one Zen 3 thread, three alternating runs:

| Traffic, tree rows | Transfers held, before | After | Core-µs per transfer, before | After | Verify, ms, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Zipf, 2^14 | 1,261 | 1,326 | 600, 547, 529 | 619, 503, 490 | 4.5, 4.1, 4.0 | 5.7, 4.1, 3.9 |
| Zipf, 2^15 | 3,134 | 3,361 | 500, 438, 438 | 390, 387, 377 | 5.6, 4.7, 4.6 | 4.5, 4.4, 4.5 |
| Zipf, 2^16 | 8,136 | 8,192 | 357, 310, 317 | 312, 318, 317 | 6.3, 5.7, 6.0 | 5.2, 5.4, 5.6 |
| Uniform, 2^15 | 1,963 | 2,036 | 670, 649, 636 | 686, 617, 618 | 4.3, 4.4, 4.3 | 4.3, 4.2, 4.3 |

A class holds 4 to 7% more, and nothing more from 2^16 up with skewed traffic, where the operation table is full first. The
proof's tree table is as tall, so latency does not improve. Against that, a batch proof would bind its operations only for a
verifier that has all of them, so the aggregate could never be extended to commit to the operations. The binding would also
rest on a check outside the library's verifier and outside the computed security bound. That was not worth 7%.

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
