# A salt in each batch's proof

## Problem

The operations digest depended only on accounts, amounts and outcomes. The holder of a history path could test guesses of a small batch against it
(`history_paths_do_not_reveal_that_two_transfers_are_equal`). Circuit 2 is frozen, so a salt must be a row that it can already prove.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Rows | Two placeholders with secret amounts | One, as first planned. The digest is two roots, of the even and of the odd rows, so a single transfer would have kept its unsalted root. The test compared only whole digests and would have passed; it now compares each root |
| Position | A field of the batch, which only the statement expands into rows | An unsigned operation: every reader of outcomes, feeds and counts would have had to skip it |
| Source | The hash of the batch's signatures | The leader's generator. It has a 64-bit seed, and a new draw would have changed every simulated run |
| Enforcement | None | A voting rule. A faulty leader can publish the batch itself |

Each root has 64 bits of salt, because a row has no other free field.

## Cost

17 bytes and 2 operation rows per batch, and the tree rows of one more leaf. The estimate of a size class always counts them, so a full batch stays in its
class. A batch holds at most 16,382 operations, which is 15 requests of 1,024 instead of 16. On a ledger with so few accounts that the operation table fills first,
one such request now needs class 3 instead of 2. Early batches are dropped at the seal of rules version 2, because they have no salt.

State roots stay unsalted, which is a stated limit.
