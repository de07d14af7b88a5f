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

Commit c9fd8518 repeated this on the same kind of machine, with 6 alternating runs of 15 s and without the replay. The vCPUs waited at most 0.8 s in each.

| Tables | p99 of each run, ms | Median | Mean |
| --- | --- | --- | --- |
| Empty | 231, 219, 251, 222, 216, 194 | 220.9 | 222.2 |
| Full | 218, 238, 197, 236, 193, 222 | 219.8 | 217.2 |

Four members hold 1,024 grants, and 400 members hold 102,400. From second 8 to 24, one pair of runs on 400 validators had a p50 of 284 ms and a p99 of 699 ms without grants, and 264 and 358 ms with full tables.
Stalls of the leader raised the first p99, so **that pair shows no rise, but cannot resolve 5%**. A voter's memory rose from 418 to 481 MiB.
On the idle machine, `measure_grants` gives 0.11 ms for each batch with 400 full tables, and 4.2 ms or 1.9% of the p99 above if every member renews a grant in every batch.

## A settlement of 400 legs

Commit c9fd8518 on the idle machine, with 4 validators. A linked call with 399 delegated debits alternates with a call of 400 plain transfers, 40 times each.

```sh
python3 examples/market/measure_settlement.py target/release/silverbrook [--batch-interval-ms 20]
```

| Batch interval | Settlement, p50 and p90 in ms | Plain transfers |
| --- | --- | --- |
| Default | 44.8, 67.4 | 45.2, 52.8 |
| 20 ms | 42.2, 55.4 | 44.6, 55.8 |
| 20 ms, repeated | 40.1, 47.3 | 40.2, 45.5 |

The medians differ by at most 6%, against a limit of 20%. The p90 of the first run is 28% higher, which the other two do not repeat.
The earlier figures near 700 ms came from back-to-back calls on a busy machine, where the wait for the next batch could hide any difference.

## Attempts at theft

A model that had not written the grants used the gateway and the commands against its own ledger. No attempt moved a credit or ended a lock:

- Debits of a locked account: alone, in a linked group, in a file, after a revocation and a new key, and from ids that equal it modulo a field prime or a power of two.
- A grant id of another account or grantee, one with a changed owner, and amounts of 2^63 and more as negative deposits.
- A second grantee, a shorter or unlocked renewal, and a return to rules version 1.
- `--end-grant` with the owner's approval alone, with that approval three times, and as a change of the owner's own authority.
- Withdrawals that race with the lock. In 8 races, the grantee captured exactly the balance that it had first read.

## Traps

- `as_transfer()` returned `None` for every other operation, so 14 readers would have ignored a delegated debit. Exhaustive matches replaced it first.
- Ordering cannot check that a grant's creator owns the account. A table by account would therefore have let anyone lock a stranger's credits.
  The table is by owner, and the row names that owner, so the circuit answers `not_owner`.
- The first look-up of a parent's table went by batch id. After an upgrade from release 1, the tip is a placeholder with no such id. It now goes by height.
