# Grants without a new circuit

## Problem

A transfer could debit only its signer's accounts. So a bidder could withdraw its collateral, and a settlement of 399 parties with one defaulter left
the others' credits with the operator. A new circuit would have needed a new review, and a slower proof for every transfer.

Circuit 2 compares a row's `member` only with the debited account's owner, and never compares the members of linked rows. Who signed already rested on the quorum.
So validators put the grant's owner into the row of a permitted debit, and the amount 0 into the row of a denied one, which fails its group.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Limits on a grant | The account's balance | An amount: ordering runs ahead of execution, and does not know which debits applied |
| Who decides | The leader writes verdicts into the batch, and each voter recomputes them | Deciding at execution: provers and auditors would need the table of each height |
| The id | 16 bytes that start with the owner's index | A plain hash: each debit would need a second index to find its row's member |
| Commitment | A field of the finality header, absent while the table is empty | Always present: a ledger without grants would pay for it |
| Proofs of reads | A summary for each owner under the root, which also proves that a list is complete | A leaf for each grant: a validator could omit a lock |
| Durability | Snapshots hold the table, and stored batches rebuild it | Each checkpoint: a full table has 3.2 MB |
| Outcomes | `Outcome` gains the grant results, and proofs use the new `RowOutcome` | A status beside the old type: a reader that forgot it would show `invalid` for a saved grant |
| A key that a discarded seal revoked | The first batch after the restart ends its unlocked grants | Ending them in the restart record: the restart height's header is already signed |
| Request size | 244 KiB, from 228 | A check of the size: a gateway merges calls, and a valid call would have failed for its neighbours |
| A leg of zero | The gateway omits it | A new rule: the circuit makes the amount 0 `invalid` |
| Naming every defaulter | A dry run on verified reads, which still credits the payees of a failed leg | Outcomes of the ledger: the circuit stops at a group's first failure |

## Cost

`measure_grants`, for a batch of 400 members with 3 transfers each: medians of 101 runs on a loaded machine. Full tables hold 256 locks for each member.

| Table and batch | Before the ordering vote | Before the finality vote |
| --- | --- | --- |
| No grants | 5 µs | 0 |
| Full tables | 0.2 ms | 0 |
| Full tables, and 10 members renew a grant | 0.3 ms | 0.15 ms |
| Full tables, and every member renews one | 1.8 ms | 5.3 ms |

The other figures are from one machine whose 32 cores had a load average of 60 to 160, so they show only large differences.

| Comparison | Method | Result |
| --- | --- | --- |
| A linked call with 399 delegated debits, against 400 plain transfers | Through a gateway to 4 validators, 100 alternating calls of each | Median 692 ms against 696 ms |
| Plain transfers, after and before this change | `measure_batch`, the sum of its steps, medians of 20 alternating runs | 5.3 ms against 5.4 ms at 440 × 4, and 14.2 ms against 14.1 ms at 400 × 40 |
| `bench --idle-grants 256`, against none | 7 validators at 1,000 transfers a second, 5 alternating runs | Median p99 1,366 ms against 1,317 ms. Runs ranged from 1,163 to 1,876 ms |

## Traps

- `as_transfer()` returned `None` for every other operation, so 14 readers would have ignored a delegated debit. Exhaustive matches replaced it first.
- Ordering cannot check that a grant's creator owns the account. A table by account would therefore have let anyone lock a stranger's credits.
  The table is by owner, and the row names that owner, so the circuit answers `not_owner`.
- The first look-up of a parent's table went by batch id. After an upgrade from release 1, the tip is a placeholder with no such id. It now goes by height.
