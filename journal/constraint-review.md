# Review of the constraints

A model-made review, by a reviewer who wrote none of the proof code. It is not an outside audit.

## Problem

Supply conservation rests on the proof alone, and a missing constraint changes nothing for an honest prover. The aim was a
false statement that `verify_batch`, `verify_range` or `verify_bundle` accepts, or an ordered batch without a proof.

I read every constraint of the batch, chunk and step tables, the state tree, the codec, the Merkle verifier and the audit.
I compared the verifier circuit with Plonky3 0.9.0-rc.2's batch, FRI, LogUp and challenger source. The own STARK prover
was out of scope, since nothing trusts it.

## Result

**No forgery was accepted, and no constraint changed.** The review found gaps in the tests and four limits.

### Limits

1. **A prover's choice of size class multiplies the aggregation work.** Any class that holds the batch verifies, and a
   step takes adjacent batches of at most two classes. Steps that `choose_step` needs for 64 batches that alternate
   between classes 3 and 4, with eight slots per step:

   | Class of every third batch | 4 | 5 | 6 | 7 |
   | --- | --- | --- | --- | --- |
   | Steps | 9 | 34 | 34 | 62 |

   This costs throughput, not soundness. Requiring the smallest class would not close it, because a member can raise a
   batch's class with scattered unknown ids. A slot that verifies any class would.
2. **The 100 bits rest on a 2026 preprint.** The library's proximity-gap bound is Theorem 5.12 of ePrint 2026/2056, and
   the documentation did not say so. I recomputed the query and batching terms in a separate script, and got the calculator's figures.
   The constants of the two earlier bounds are from memory, so those columns are approximate.

   | Circuit | ePrint 2026/2056 | ePrint 2025/2055 | ePrint 2020/654 | Unique decoding |
   | --- | --- | --- | --- | --- |
   | Class 0 | 101.6 | 100 | 94 | 75 |
   | Class 7 | 100.7 | 98 | 86 | 75 |

3. **A key path alone proves no membership.** The key set is a tree of truncated permutations over raw keys. I inverted
   Poseidon2 seven times and got a foreign key that passes the "key set" check. The forgery fails later: the openings
   under that key must lead from sponge outputs to it, which is a second preimage of the whole tree. A key root must
   therefore never be used without being opened.
4. **The genesis proof does not check owners.** A genesis slot may hold credits under a tag that names no member. They
   count towards the supply and can never be spent. `State::new` refuses such a state, but an auditor cannot see it.

### Gaps in the tests

Changing one cell at a time misses an absent constraint, because the cells that depend on the changed one still detect it.
Several forgeries also violated two constraints, so that either could be deleted unnoticed. I measured both effects:

- `determinism.rs` computes the kernel of the operation table's Jacobian with the inputs fixed. The kernel is exactly the
  inverses of zero. Deleting any one of 46 of the table's 65 constraints enlarges it.
- For the other 19, the leaf and range tables, and a sample of the tree table, I disabled one constraint at a time in the
  trace checker and ran the forgeries. The constraints below had no test that isolates them, by that run or by reading the
  tests. Each now has one.

| Constraint | What its absence would allow |
| --- | --- |
| No operation after a padding row | A transfer in an odd row that the digest does not bind: theft that validators accept |
| The first group is 1 | Group 0 reads the initial tentative value, zero: a false `insufficient_funds` |
| A group ends by the last row | A cyclic group with a free `is_applied`: overdrafts |
| An open debits exactly one unit, of its own quota | Accounts without quota |
| `is_accessed` is boolean, and zero in a padding row | A leaf loaded twice |
| Counts of leaf and tree rows are boolean | Two rows with opposite counts move a slot's content back in time |
| Each element of each child that is not accessed is equal | A change to a subtree |
| The range table starts at 0 | A negative limb |
| A height's carry is a bit | A batch that spans 2032 * 2^20 + 2 heights |
| "folded value" in the verifier circuit | FRI rounds that are not tied to each other |

Six constraints of the operation table still have no test of their own, because others exclude the traces that I could
build against them: the four boolean constraints on the kind and link flags, the empty owner of a quota slot, and the
overflow of a credit. The last two cannot fail in a valid state.

## Attempts that failed

Tests are in `crates/proof/v1/prover/tests/batch_proof/` and `crates/proof/v1/recursion/src/tests/`.

| Attempt | Why it fails | Test file |
| --- | --- | --- |
| Invert the state tree's hash to choose raw leaves | The feed-forward term | `inversion.rs` |
| Hang a second copy of a leaf under a second tree or an operation tree | One root message; 2^24 levels between the trees | `bus_forgeries.rs` |
| Aggregate a real proof that mints, in a used or an unused slot | The circuit fails the check that the trace violates | `false_children.rs` |
| Prove that step anyway, under the real key | The wire bus does not balance | `false_children.rs` |
| A bit hint of 2 whose gate was left to the permutation table | That table checks each swap | `bits.rs` |
| Have every validator certify a mint | The validator verifies the proof too | `validator.rs` |
| Halt the chain with 16,384 opens by 1,024 members, opens that shift ids in a full class, or tentative values that wrap | All are provable | `completeness.rs` |

By reading only:

- **Shared tree tops** have multiplicities that the prover chooses. Each address has one provider and its other messages
  have one sign, so the counts follow from the bottom up.
- **Messages of different buses or lengths** cannot collide. A bus has one width, and its offset uses a power of the
  challenge above every field.
- **A proof that only the native verifier accepts** would stop aggregation for good. My best guess was rejection sampling
  of query indices, which a prover could trigger by grinding and the circuit lacks. It was wrong: FRI uses `sample_bits`.
  Recheck this when Plonky3 is upgraded, since the library also has `challenge_uniform_bits`.
- **Short tables** have a slightly higher rate than the calculator's bound on the multiplicity assumes. Applying that
  bound for 64 rows leaves 100.1 bits in the query term.

## Bug classes

`stark/` is `crates/proof/stark/tests/`.

| Class | Tests |
| --- | --- |
| Under-constrained cell | `mutations.rs`, `determinism.rs`, `tables.rs`, `genesis.rs` |
| Aliasing | `completeness.rs` (six ids, so most operations alias), `bus_forgeries.rs` |
| Field wrap, non-canonical limbs | `forgeries.rs`, `tables.rs`, `genesis.rs`, `false_children.rs` |
| Lookup padding and multiplicities | `bus_forgeries.rs`, `operation_forgeries.rs`, `tree_top.rs` |
| Value left out of Fiat-Shamir | `statement.rs`, `verifier.rs`, `stark/verifier.rs` |
| Transcript malleability | `stark/verifier.rs` |
| FRI shape checks | `stark/verifier.rs` |
| Recursive verifier weaker than the native one | `verifier.rs`, `false_children.rs` |
| Key or completeness not bound | `step.rs`, `crates/member/audit/tests/audit.rs` |
| Hash misuse | `inversion.rs` |
| Wrong hash parameters | `stark/hash.rs` |
| Prover-chosen circuit | `statement.rs`, `step.rs`, `stark/verifier.rs` |
