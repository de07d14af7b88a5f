# The tables of the recursive verifier

## Problem

Every batch is verified once more inside a circuit, for ever. Proving time is proportional to committed cells (a profile
of a step: 54% Poseidon2 for the commitments, 12% transforms, 15% page faults). One child costs
about 19,000 permutations, 25,000 extension operations and 50,000 products of an opened value with a power of the
challenge. The aim was to make everything but the permutations cheap, with as few tables as possible, because each table
adds columns that the next layer must hash.

All times are from a shared machine with a load of 10 to 250, so cell and row counts decided more than timings did.

## Decisions

- **One bus of 8-element blocks.** Digests, sponge blocks, extension elements and scalars all travel as zero-padded
  blocks. Messages on one bus pair up in a LogUp column; a second bus for extension elements would have lost that.
  The padding doubles as a type check.
- **Copy constraints instead of reads and writes.** One use of a wire has multiplicity `n - 1`, the others `-1`. Hints and
  equality checks then need no row and no table, and there is no constants table either.
- **Merkle swap in the multiplicities.** Both input ports have the node's address, and the swap bit moves the count from
  one to the other. The sibling is never on the bus. Chaining rows through the next row would have saved an estimated 10
  of 195 columns, but opens the whole table twice and fixes the order of rows. Not built.
- **One general gate.** `k₁ab + k₂ac + k₃a + k₄b + k₅c + k₆` covers multiply-add, select, a binary FRI fold, an inverse check
  and a three-term sum in one gate each. Values carry a lazy `scale·wire + offset`, so constants cost nothing.
- **A Horner table.** One gate per opened value would have tripled the gates. Eight steps in a row stay at degree 3 with
  only the columns α, α³ and α⁴, because every power up to 8 is a product of two of 1, α, α³, α⁴.
- **An eager builder.** It computes values while it records operations, and key generation runs it on zeros. There is no
  stored program and no hint closure. Queries advance level by level, so hashing fills the SIMD lanes. The witness of a
  step takes 0.22 s of about 3.3.
- **Three gates per row.** With two, six children needed 75,000 rows, so a table of 2^17 rows: 9.8M cells. Three fit in
  2^16: 6.9M.

## Sharing the top of each tree

The first version hashed 84 full paths per tree and took six children per step.

| Option | Result |
| --- | --- |
| Hint a Merkle cap and select from it with gates | 30 gates (1,050 cells) to save 4 permutations (880 cells). Also, a proof omits the nodes of a subtree with no query. Not built |
| A LogUp argument inside the circuit, with gates | Its challenge needs 92 more permutations per tree, and gates grow by an estimated 20%. Not built |
| A fifth table for dynamic lookups | About 40 more columns and a new height for the next layer to verify. Not built |
| Dynamic addresses and counts in the permutation table | **Chosen.** Three main columns. The sixth message was free, because the fifth had a LogUp column to itself |

The first draft had an "enabled" flag per node. Letting each node pass the sum of its children's counts upward removed it.

Rows per child of size class 6, and what each change gained:

| Change | Permutations | Gates | Packs |
| --- | --- | --- | --- |
| Full paths | 19,739 | 25,105 | 8,351 |
| Shared tops | -3,528 | +252 | |
| No gate for a bit that is a swap (computed) | | -1,092 | |
| Canonical decomposition by one division, not seven products (computed) | | -510 | |
| One gate for a remainder of up to two columns | | about +380 | -336 |
| All | 16,211 | 24,137 | 8,015 |
| Limit for eight slots | 16,384 | 24,576 | 8,192 |

The last three changes gain no time by themselves. They exist to make the eighth slot fit.

The example's whole run (six steps and the batch proofs), alternately, in user CPU seconds: 23.9, 19.8, 21.5 with six slots
and 23.1, 22.3, 24.5 with eight. A step costs about 7% more and there is one per seven batches instead of five: 23% less
per batch. The six-slot version is commit 2213cfa.

## Wrong guesses

- The circuit first took full paths from the native verifier. That made invalid proofs untestable, since the native
  verifier returns no paths for them. Restoring shared siblings in the builder took 20 lines and removed a verification.
- Dropping the gate for swap bits broke a test that flipped a swap. The test's bit was a hint with no other use, so the
  prover was entitled to flip it. It now uses a constant, and two more tests cover the bit check.
- A profile suggested that starting 32 threads caused the audit's slow runs. One thread took the fastest run from 25 to
  20 ms and left the median on a busy machine where it was.

## Not done

Rate 1/2 for steps only: an estimated 27% less per batch (steps 40% cheaper, joins half as wide), but a second parameter
set and a proof near 800 kB. A dedicated FRI folding table: an estimated 12%.
