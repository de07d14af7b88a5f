# The promises of release 0.5.0, checked on one build

This check is model-made, by a model that wrote none of the code under test except the two fixes below. It ran on 95b644ee, built with the test profile, on one machine with 32 shared vCPUs.

## Method

| Name | What it does |
| --- | --- |
| Record | Runs 4 validators, two gateways for each of two members, a mirror, `submit`, `transfer`, `audit --follow`, and `bench` at 6,000 transfers a second. It records every call and response, and compares them with a replay by a model of the rules, and with the verified archives |
| Disk | Runs 4 validators whose writes, syncs, renames and reads fail or crash at random points, also during recovery, and whose files are damaged. It checks the responses in the same way |
| Scripts | Each reproduces one earlier bug on real processes. A script shows that its one scenario is right, and nothing more |

The record's faults overlap, up to four at a time: kills, SIGTERM, pauses, wipes and rollbacks; isolation, splits, one-way and lossy links; key rotations; and power loss of one process or of all.
A power loss drops or tears what no fsync covered in a validator's or the mirror's files, and reverts unsynced renames. After 150 s every validator prunes, and the faults go on.
Three in ten gateway calls have a deadline, mostly under a second. Grants are created, renewed, used, misused and ended, and expire within 20 s.

The harnesses are Python programs that share no code with the product, and are not in this repository. [`fault-test`](../crates/testing/fault-test/README.md) is the project's own check.

**The checker can fail.** It reported each of 56 violations that were planted, one at a time, in a clean record. They include the loss of the newest heights on every validator, a key, row or grant that executes twice,
a debit under an expired grant or despite a lock, an execution after its deadline, a false `deadline_passed`, and a height that goes back on one gateway, across gateways or on the mirror.

## Runs

Each record has 280 s of faults. No run had a violation or a panic, and all 118 scripts held.

| Seed | Faults | Power losses of a process | Transfers | Saved by `bench`, a second | Recorded calls | Debits under a grant | `deadline_passed` | Pruned heights | Disk: faults, interrupted recoveries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 46 | 18 | 1,701,642 | 5,952 | 35,446 | 1,294 | 856 | 308 of 763 | 24, 36 |
| 2 | 64 | 23 | 1,716,563 | 6,000 | 35,460 | 1,293 | 853 | 413 of 1,019 | 20, 65 |

Of the scripts, 39 are adapted to this release's commands and rules, or are second copies for rules version 2. Two adaptations were weaker than needed, and are strict again.
One, of ids with other letters than ASCII ones, now uses different amounts, because equal ones match by [rule 3](../docs/integrate/files.md#the-rule).
In another, a ledger of release 0.1.0 may refuse the key that was the bug's trigger.

## Promises

The list is from the project's brief, [the guarantees](../docs/concepts/guarantees.md) and the manual. "Held" means that no response broke the promise.

| Promise | Checked by | Result |
| --- | --- | --- |
| **The ledger** | | |
| P1: a receipt has the signers of a quorum, for the header that all validators end with | Record | Held |
| P1: saved transfers survive crashes, power loss, restarts and partitions | Record, disk, scripts | Held |
| P2: no two states at one height | Record, disk, scripts | Held |
| P3: the supply is conserved, no balance is negative, and `audit` and `history verify` show it from the genesis root, also after pruning and key changes | Record, scripts | Held |
| P4: a read is the finalized state of its height, and at least `min_height` | Record, disk, scripts | Held |
| P4: heights never decrease for one server, across gateways, or for the commands of one profile | Record, scripts | Held |
| P5: nothing is saved without a quorum | Record, scripts | Held |
| P7: only the owner debits; nothing executes that no client sent | Record | Held |
| P7: a request executes at most once, and never after `expired` or its expiry. Other contents under its id never execute | Record, disk, scripts | Held |
| Linked transfers apply together, and each rejection is the one that the rules give | Record | Held |
| Timestamps never decrease | Record | Held |
| No honest validator is banned, and no process exits or panics by itself | Record, scripts | Held |
| Finality resumes within 5 s of a quorum's return | Record, scripts | Held: at most 3.7 s. One run of 5d1c647c on 4 shared cores took 5.1 s |
| **Grants and deadlines** | | |
| Only the grantee debits under a grant, only its account, and only while it is live | Record | Held |
| Under a lock, the owner neither debits nor ends it | Record | Held |
| A renewal keeps the id, and never shortens or unlocks. A key creates a grant once | Record | Held |
| A read of grants has exactly the live ones, with their balances | Record | Held |
| Both parties' feeds have each change and each permitted debit. Only the signer sees `no_grant` | Record | Held |
| No batch after a deadline executes the call. `deadline_passed` is final, and never answers a paid key | Record | Held |
| **Gateways** | | |
| A key pays once and keeps its first result, on either gateway, after a wipe or rollback of its data, a key rotation, and pruning | Record, scripts | Held |
| Another body under a key gets 409, and never executes | Record | Held |
| A call executes in order, with its references unchanged | Record | Held |
| A call that got only refusals never executes. No saved key gets 403 or 404 | Record, scripts | Held |
| A daily limit holds over both gateways | Record, scripts | Held |
| Spellings of a key; token scopes, renewal and files; the call log; `/ready`; stopping | Scripts | Held |
| **Files and commands** | | |
| A run pays each row once, and `transfer --key` once, although they are killed and repeated on another host. Exit code 0 means paid | Record, scripts | Held |
| Matches with earlier payments, `--skip-paid`, `--allow-partial`, corrected files, `/v1/runs`, CSV input and outputs | Scripts | Held |
| **History** | | |
| A feed resumes on any gateway, validator or mirror with no gap or repeat | Record, scripts | Held |
| Statements, past balances and searches equal the ledger | Record, disk, scripts | Held |
| Pruning deletes only archived heights. A read of them gets 410 or names `pruned_height`, and a search without a match gets 410 | Record, scripts | Held |
| A mirror's reads, list of transfers, dump and audit bundle equal the ledger, after kills, power loss and the loss of its store | Record | Held after [a fix](bugs/mirror-names-payer-without-grant.md) |
| **Operations** | | |
| A wiped, rolled-back, paused or damaged validator recovers unaided, and ends with every kept height | Record, disk, scripts | Held |
| SIGTERM gives exit code 0, and a failed write 1 | Record, disk | Held after [a fix](bugs/sigterm-during-start.md) |
| Key rotation under load; running validators and gateways switch keys | Record, scripts | Held |
| Backups, archives, imports and scheduled pruning lose nothing, and name what is missing | Scripts | Held |
| A restart after lost disks, a time repair, revocations and removals | Scripts | Held |
| Keys and runs that release 0.1.0 paid are not paid again | Scripts | Held |
| Public routes show no transfer; bounded memory and queues; dead host names, slow links and lost NAT state | Scripts | Held |
| **Not checked here** | | |
| P6, and P1 to P7 with faulty validators: the record has none, and verifies no proof or signature itself | [The project's tests](../crates/testing/README.md#promises) | |
| P8, throughput, latency, proof sizes, and anything on 400 validators | [Measurements](../docs/performance.md) | [Some targets are missed](../KNOWN-ISSUES.md#delay) |
| Launch, approvals and notice periods, installation, upgrades from later formats, TLS and readers, input limits, archivists, and a grant's end by a freeze or revocation | The end-to-end tests | |

## What the check changed

- `fault-test payments` sent no deadline and read no balance, and `inject` only listed a validator's reads below its own receipts. Each is now a violation, with a planted case in the checkers' tests.
- Pruning needs an aggregate that covers 120 s of history. On 4 busy cores the aggregate lagged by over 130 s, so a first run pruned nothing. A run without pruning now counts as incomplete.
- On those cores, one script timed out while the aggregate caught up after a restart, at under one height a second. It held in the run above.
- On a pruned ledger, a wiped gateway that started together with its member's validator answered 410 for 7 s after that validator was ready, and then resumed. It paid nothing twice.

## Second reading of changed tests

| Change | Finding |
| --- | --- |
| The speculation budget's test was replaced | The budget is gone. The new test has the same assertions, and a second one covers the rehash |
| The O5 test of the fill time was replaced | That time now sets only the interval, which the new test pins for the same two loads |
| The certificate lock's test was replaced | Weaker: without the second look-up under the lock, queued receipts report a fork, and no test failed. `receipts_that_queue_for_one_check_share_its_result` now does |
| The budget turn's test now uses large calls | Small calls no longer pause. `large_call_is_paid_beside_the_stream_of_small_calls_of_another_submitter` checks what a user sees |
| The B5 test of certificate jobs | Stricter: it also counts the jobs |
| The balance tables' tests needed 3 tables instead of 4, and damaged the first | Weaker: no damaged table lay between two others. They have 4 again, and damage both |
| Two L3 tests expect longer timeouts, and two others use slower proofs | They follow a change of the rule, and still pin exact times |
