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

## Full tables at 30,000 transfers a second

Commit 3b79c3ce on an otherwise idle virtual machine with 32 vCPUs (AMD EPYC without AVX-512 IFMA). One binary ran alternately with `COUNT` 0 and 256, each time on a new ledger.
With 256, each member holds 256 locks that no transfer uses and nobody renews. Every run saved all 750,000 transfers and passed the replay.

```sh
scripts/measure-devnet --validators 4 --accounts 2000000 -- --rate 30000 --duration 25 --verify --idle-grants COUNT
```

| Tables | p99 of each run, ms | Median | Mean | Median p50 | Median p99 of the last quarter |
| --- | --- | --- | --- | --- | --- |
| Empty | 219, 220, 235, 246, 241, 214, 225 | 225.2 | 228.7 | 151.3 | 201 |
| Full | 233, 223, 212, 243, 224, **303**, 222 | 223.5 | 237.2 | 150.3 | 201 |

The median fell by 0.8% and the mean rose by 3.7%, against a limit of 5%. Runs with empty tables differ by 15%, so seven runs do not exclude a rise of 5%.
In the runs of 303 and 243 ms, the vCPUs waited 2.1 and 2.5 s for the host, and in the others at most 0.7 s. That may explain those two.

Four members hold 1,024 grants, and 400 members hold 102,400. **The p99 with 400 full tables was not measured.** By `measure_grants`, they add 0.2 ms to a batch,
which is 0.1% of this p99, and 7.1 ms or 3.2% if every member renews a grant in every batch. That estimate omits the 3.2 MB in each snapshot.

The settlement of 400 legs was not repeated on the idle machine, because `bench` sends no linked calls.

## Traps

- `as_transfer()` returned `None` for every other operation, so 14 readers would have ignored a delegated debit. Exhaustive matches replaced it first.
- Ordering cannot check that a grant's creator owns the account. A table by account would therefore have let anyone lock a stranger's credits.
  The table is by owner, and the row names that owner, so the circuit answers `not_owner`.
- The first look-up of a parent's table went by batch id. After an upgrade from release 1, the tip is a placeholder with no such id. It now goes by height.
