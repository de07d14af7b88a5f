# Review of the recursion of circuit 2

A model-made review, by a model that wrote none of the code under review. It is not an outside audit. It covers the steps, the bridge, the
history accumulator, the selection of circuits, `audit`, `verify` and state sync.

**It found no false range statement that verifies, and no missing constraint.** It did not read the papers behind the proximity bound,
analyse Poseidon2, or reread the FRI verifier circuit, which only gained its grinding parameters.

## `verify` ignored the header's history root

It compared only the height and the state root of a receipt with the audited history. Many sequences of batches reach one state root. So a
quorum could certify a payment and its refund, later prove a history without them, and the receipt still "lay on" that history. Supply was
not at risk.

`AuditReport::verify_header` now also requires the header's history root to be the prefix of the audited one. The path's left siblings give
that prefix, so no format changed. A quorum that lies while it signs can still pair a true history root with a false receipt root. Excluding
that needs a path from each operation to the operations digest, which is not built.

## A leader that alternates size classes

A cycle of any four classes, even 0 to 3, cut runs to three batches, so a leaf of ten took five steps. Longest simulated lag at 25 batches a
second for 120 s, with every leaf affected, 16 validators and 10 seeds:

| Steps a leaf | No other fault | A third crashed | A third colludes |
| --- | --- | --- | --- |
| 5, as found | 19.2 s | 22.5 s | 31.3 s, and ordering is throttled |
| 3, with 126 more layouts | 13.6 s | 20.2 s | 31.0 s, and ordering is throttled |
| 3, and a job reports its steps | 12.6 s | 18.8 s | 25.5 s. At 400 validators and 2 seeds, 27.3 s |

**Wrong guess:** that the layouts alone would restore the bound of 30 s. The scheduler assumed one step a leaf, so the leader also tripled the
measured step time, and with it the lag from which validators hedge.

The 522 keys need a key tree of depth 10. They were changed now, because a ledger keeps its keys. `choose_step` no longer starts a run between two
batches, which could leave a remainder on each side. One step for every sequence would need 19,448 layouts.

## Overload

With steps of 14 s, the sustained lag had a median of 111 s, and one seed exceeded the limit of 120 s. An idle validator waited up to a whole step
before it claimed a task, even while the throttle slowed ordering. That backoff is now a sixteenth while the throttle applies. Over 100 seeds, which
the test now runs, the median is 90 s and the longest 97 s.

## Genesis owners: unchanged

A batch names only members below its member count, and the audit compares that count with the seals. So an account of a non-member cannot be debited
until a seal adds its owner, and it counts towards the supply either way. A check in the chunks would give the two circuits different chunk tables,
and would deny a dishonest quorum nothing.

## Security level

A separate implementation of the accounting, with upper bounds on the column and constraint counts, gives these proven bits. It uses the same
transcription of the theorem.

| Leaf | Branch | Small chunk | Large chunk | Batches |
| --- | --- | --- | --- | --- |
| 100.92 | 100.91 | 101.40 | 100.99 | 100.56 to 101.06 |

Without the grinding before the batching and folding challenges, a step has 97.5. Each figure is for one proof.

## Mutants

49 source mutants were compiled into one build, and selected at run time. Each ran against the related tests of the proof and audit crates, without
those that compare keys. These 19 survived the earlier tests, and each now fails one.

| Where | Survivors |
| --- | --- |
| Batch slot | A fresh hint for the previous root, the new root or the last switch height; no paths for the third oracle |
| Step | Two slots selected at one position; one bit fewer in a proof of work; a switch height without its high limb |
| History entry | Its presence, validity, sibling count or height unchecked |
| Audit | A bridge at another height than the seal; paths below the switch; a height of circuit 1 accepted; a member that the last height's seal adds refused |
| Selector | The key set chosen by the proof; a pair of ranges with a gap, with an invalid second proof, or from the origin |

## Tests that had changed

| Change | Verdict |
| --- | --- |
| The shared step tests moved to circuit 2 | They lost the batch that skips heights, and circuit 1's slots of the larger classes. Both are restored |
| The test of every size class built one slot | It builds the whole layout again |
| `every_proof_of_work_is_checked` tries two witnesses | As strict: without the check, neither fails |
| `expand_openings` was deleted with its test | Only that test called it |
| The restored limits of the scheduler's tests | They equal the first ones |
| Two tests of `limits.rs` tick for 1 s | As strict. Hedging now waits, and "does not prove" covers more ticks |
| The starved test ignores the throttle | That is the heavier load |
