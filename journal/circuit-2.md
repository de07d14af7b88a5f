# The proof system of circuit 2

## Problem

Proofs are three quarters of a voter's traffic, and proving is the longest hop of a transfer. The ledger will cut 20 to 25 batches
a second of 1,200 to 1,500 transfers, each proved on 8 cores. The target for 3,000 transfers is 180 kB, 130 core-µs each on Zen 5
and 5 ms to verify, with 100 bits under ePrint 2025/2055.

Times are from a Zen 3 (AVX2) virtual machine that ran nothing else, over three alternating runs of the `prove_batch` example
at 2 million accounts and Zipf 0.99, unless a line says otherwise. `docs/circuit-2.md` has the last series, with its one disturbed run.

## Decision: GKR and WHIR

| 1,200 transfers | Circuit 1 | Circuit 1 split by coset | Circuit 2 |
| --- | --- | --- | --- |
| Machines | 1 | 4 | 1 |
| Proof, kB | 358 | 358 | 128 |
| On 8 threads, ms | 115, 124, 136 | 40, 41, 50, plus the network | 57, 64, 70 |
| Core-ms | 620, 620, 753 | 208 to 211 on the busiest of the four | 241, 249, 253 |
| Verify, ms | 3.9 | 3.9 | 3.1 to 3.7 |
| Mbit/s at 25 batches a second, before erasure coding | 72 | 72 | 26 |

The split's time is that of its busiest machine, with the results of the other three replayed from a record; its proofs verify.
That machine also sends 369 kB of quotient chunks to each peer and exchanges 7 roots. At 1 Gbit/s and a 1 ms round trip that is an
estimated 15 to 20 ms. So it about ties with circuit 2 on latency, for over three times the CPU and 2.8 times the bytes, and any of four
machines can spoil a proof. It is in commit 2cee47d, "Prototype the batch proof split by coset", and the next commit removes it.

At 3,000 transfers circuit 2 has 141 kB, verifies in 3.6 to 4.3 ms, and takes 159 to 171 core-µs each on Zen 3. No idle Zen 5 was
available. On one at a load average of 30 to 50 it took 125, 143 and 147 core-µs, where circuit 1 took 365 to 387. Circuit 1 takes about 210
on an idle Zen 5, which suggests about 80.

### Cheaper routes to the same bytes

| Route | Result |
| --- | --- |
| Circuit 1 at rate 1/16 | Estimated: half the queries, so about 200 kB, for four times the hashing. Not built |
| The library's WHIR on circuit 1's tables | An earlier prototype: 167 kB for three times the proving |
| GKR for the hashes, with FRI for the rest | Not built. It keeps the LogUp and quotient trees, and needs a bridge from multilinear claims to univariate ones |
| Circuit 2 with a first rate of 1/8 | 116 kB in 65 and 72 ms, against 128 kB in 52 and 57 ms (disturbed run: 118 against 101) |
| Rates 1/8, 1/16, 1/64 and 18 grinding bits | 110 kB in 77 and 79 ms (138) |

Latency wins over bytes, so the first rate stays 1/4.

### What made it small and fast

- The tree table commits 37 columns instead of 317. Digests are not committed either: the hash sumchecks define them.
- A sumcheck round omits its `eq` factor and its constant coefficient. The prover then needs no claim, and padding costs nothing.
- A partial round sends one value. The claim on the other 15 elements is what remains.
- Cubing permutes the extension field, so each S-box input absorbs the cube root of its weight.
- Columns are encoded as coefficients, so there is no inverse transform.

These were built together, and not measured apart. The library's `p3-multi-stark` was not used: it took 480 ms
on Zen 5 without the hash rounds, and its verifier would have had to be written a second time as a circuit.

| Later change, 1,200 transfers | Before | After |
| --- | --- | --- |
| Unrolled vector kernels, one thread | 284, 309, 320 ms | 241, 249, 253 ms |
| That, and threads that poll between rounds and keep their rows, 8 threads | 109, 114, 122 ms | 57, 64, 70 ms |

| Phase, ms | 1 thread | 8 threads |
| --- | --- | --- |
| Traces | 7 | 3 |
| Commitment | 76 | 12 |
| Buses | 16 | 4.6 |
| Tables | 15 | 4.2 |
| Hashes: round inputs, full rounds, partial rounds | 7, 62, 25 | 1.3, 13, 9 |
| Openings and WHIR | 33 | 11 |

### Wrong guesses

- **That less work means less latency.** The first version had 46% of circuit 1's work and 90% of its time on 8 threads, and would have
  lost to the split. A proof has several hundred parallel steps of tens of microseconds, and Rayon's threads sleep between them.
  The `spindle` crate solves this for one caller, but asserts when two scopes meet on a thread, as two proofs in one pool would.
  Hence `prover/team.rs`. Its effect on a machine shared with voters has not been measured.
- **That the compiler unrolls a loop over five coefficients.** Half the instructions of the AVX2 cube kernel were moves.
- **That Poseidon2 in double precision beats the library on AVX2.** A modular product takes four instructions, because
  `p - 1 = 127 * 2^24`, and round constants are free. On the busy Zen 5, built for Zen 3, it took 124 ns at best against 105. Ordering the
  instructions by hand, and splitting each round into two passes, did not help. The full rounds tied, and the partial rounds lost a
  quarter. It was dropped before its results were checked. Hashing is 43% of circuit 2 on AVX2, and circuit 1's prover gained nothing.

### Cut batches at a full class

The commitment does not shrink with padding, so 1,500 transfers (class 4) take 1.5 times as long as 1,200 (class 3, which holds
about 1,260). A leader should cut when class 3 is full. Classes between powers of two would need stacking by pieces, and more recipes.

## The recursive verifier

The verifier is generic over a `Channel`. `crates/proof/v1/recursion/src/tests/circuit2/` implements one on a step's wires, and proves the result.

| Rows of one slot | Permutation | Gate | Pack | Horner |
| --- | --- | --- | --- | --- |
| Circuit 1, class 3 | 13,543 | 7,196 | 6,918 | 6,384 |
| Circuit 2, class 3 | 4,788 | 10,558 | 7,628 | 0 |
| Circuit 1, class 4 | 15,119 | 7,539 | 7,343 | 6,300 |
| Circuit 2, class 4 | 5,222 | 10,921 | 8,437 | 0 |
| Circuit 2, class 7 | 6,966 | 13,237 | 10,534 | 0 |
| Appending to the accumulator | 86 | 455 | 250 | 0 |

Circuit 1's rows are an eighth of a step, and include chaining. Circuit 2 needs half the cells, but only six of its slots fit today's
heights. With 2^16 permutation rows and 2^17 gate and pack rows, 11 slots of class 4 took 4.0 to 4.3 core-seconds without chaining or the
accumulator, against 4.6 to 4.7 (once 6.9) for 8 of circuit 1. That is 0.38 against 0.58 per batch.

## The hash: Poseidon2 stays

We could not open the papers, and rely on third parties' summaries of them.

| ePrint | Reported result |
| --- | --- |
| 2026/306 | Skips rounds through Poseidon2's external matrix, at width 16 and in our compression mode too. Its authors do not claim to beat the stated security level |
| 2026/1692 | Skips S-boxes of the original Poseidon over KoalaBear, whatever its matrix, in a version with fewer full rounds |
| 2026/1760 | A collision in the full original Poseidon, if the attacker chooses the matrix |
| 2026/1792 | Reaches the recommended number of partial rounds for some instances. We could not tell whether ours is one |

We found no break of our instance, but the margin of the whole family is shrinking, and some projects have left it.

| Option | Cost | Verdict |
| --- | --- | --- |
| The original Poseidon | 333 ns against 117 per permutation, so an estimated 1.8 times the proving. A new state tree | It avoids only the first paper |
| More rounds | About 1.2 kB and 10 to 15 core-ms per full round at 1,200 transfers (estimate). A new state tree | Our own instance, with no published round count to aim at |
| BLAKE3 | A binary-field proof system, and a new state tree | A rewrite |

A new state tree needs a proof that both trees hold the same slots, and it changes every balance proof. It would not protect the history
that was proved with the old hash. So circuit 2 keeps the hash, and a migration leaves the state root unchanged. Revisit this before
the keys are frozen, with the papers in hand. A changed recommendation from the designers is reason enough to add rounds.

The Fiat-Shamir attack on GKR of ePrint 2025/118 needs a circuit that computes its own challenge. Our GKR circuits are fixed. They
compute one permutation, or a sum of fractions, and a challenge depends on a chain of over twenty permutations.

## The rest of circuit 2

| Part | Design | State |
| --- | --- | --- |
| Quota changes | Rows before a batch's operations, not a kind of request, so no member can submit one. Voters take them from the seal | Built |
| Full tree | An open at 2^28 accounts is `quota_exceeded`. Without this it would turn a quota slot into a balance. Voters hold no state, so they could not refuse an excessive grant | Built |
| Member count | A public value of each batch | Built. Genesis chunks must also look up `tag - 1` and `member_count - tag` |
| Accumulator | A tree of depth 40, so that a checkpoint holds one digest and a slot has one shape. A mountain range has neither property, and a hash chain has linear paths | Built, natively and on wires |
| Wire bus | In the permutation table: `swap` is zero unless both input addresses are equal, and `output_offset` is zero unless a preprocessed flag marks a path's end | Designed. It changes every step key |
| Continuing the aggregate | A bridge recipe verifies one range of circuit 1 from the origin, with its key set root as a constant, and restates it with the empty accumulator | Designed |

The two paths of an append must share their siblings. `RightInput::Sibling` is a free hint at each use, and would let a prover rewrite
earlier heights. Heights before the switch stay outside the accumulator; only `history verify` covers them.

## Not built

Steps are still proved with FRI (`recursion-2.md`). `silverbrook-multilinear` would need preprocessed columns (a second tree in the first
oracle) and permutations with 16 outputs. A range slot would then cost about what a batch slot does, so one shape would suit both. Such a
step must never chain uncommitted permutations, must absorb a child's wiring root before any challenge, and must open it.
