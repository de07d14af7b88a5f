# The promise check

The simulator runs the replica, but not the threads, sockets, disks, real proofs or the client library. `fault-test` covers those.
It is model-made, by a model that wrote none of the code under test. The promises and checks are in `docs/guarantees.md`.

## Design

**How to see an execution that no client was told about.** Comparing final balances, as `bench --verify` does, misses a
repeated or forged request whose transfers are all rejected, and does not say at which height things went wrong. Reading the
validators' feeds would trust the code under test. Instead the recorder is the only writer, so the receipts determine each
batch, and its digest must equal the certified one. The cost is that no other client may write during a run.

**Outcomes must depend on order.** Generated accounts hold 10^9 credits and `bench` sends at most 100, so any order gives
`applied`. Here a quarter of the amounts are up to a whole initial balance, on skewed accounts. About 6% of operations end as
`insufficient_funds`.

**An outage is checked from the client's side.** A receipt for a request that was created after the quorum was lost, and
that arrives before it returns, is a violation. A rule on heights would be wrong: a batch with enough votes in flight may
still finalize.

**Recovery time is reported, not asserted**, because the end-to-end test runs on loaded machines. It ends at the first receipt of a
request created after the outage began, so it includes process start and the client's reconnection.

The replay shares the account tree's hashing and the signature code with the validators. It shares no ledger rule.

## Runs on one machine

32 cores, shared with compilers at load averages of 50 to 270. 1,000 accounts and 500 operations a second. "All" is the eight
kinds of fault. No run had a violation.

| Validators | Faults | Seed | Saved requests | Recovery, s |
| --- | --- | --- | --- | --- |
| 4 | All, 3 s each | 1 | 1,142 | 0.7 to 1.0 |
| 7 | All, twice, 3 s each | 2 | 2,668 | 0.5 to 2.2 |
| 7, one `equivocate` | All, 3 s each | 3 | 1,181 | 0.8 to 2.1 |
| 4, `proof_margin` 2 to force state sync | All, six times, 0.7 s each | 4 | 2,312 | 0.04 to 1.2 |
| 7, one `false-heights`, `lying-reads` or `replay`, `proof_margin` 2 | All, 2 s each | 5 | 804, 830, 803 | 0.1 to 1.5 |
| 4, `proof_margin` 2 | `wipe`, `rollback`, `damage`, `kill-all`, 25 s each | 6 | 3,734 | 0.9 |
| 7, two of each of the other kinds, `equivocate` and `mixed` (18 runs) | `kill-all`, `pause-quorum`, 2 s each | 7 | About 10 heights each | 0.2 to 2.4; 4.0 with `bad-votes` |

**Three runs of seed 7 hung before any load** (`withhold`, `stop-reading`, `mixed`). The devnet waited for every validator to
be ready, and one that sends or reads nothing never is. `devnet --byzantine withhold:2` had the same defect. It now waits only for honest
validators, and the three runs passed with the same seed. `promises_hold_with_a_validator_that_is_never_ready` covers it.

## Runs on separate machines

7 validators and one client, each a virtual machine with 4 AMD EPYC cores, 20 ms round trips, 200,000 accounts and 10,000
operations a second. A power loss drops unsynced writes. No run had a violation, and all 7 audits passed in each.

| Run | Commit | Length | Saved requests | Expired | Forged | Reads | Heights |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 54b271f | 235 s | 99,709 | 17,699 | 5,990 | 28,960 | 816 |
| B, on A's ledger | 54b271f | 255 s | 117,926 | 9,405 | 6,549 | 35,937 | 1,286 |
| C | daa108b | 180 s | 82,030 | 7,868 | 4,595 | 22,096 | 797 |

Many expiries are by design: 15% of requests have an expiry under 2 s, and a third of those share their id with another.

| Run | Fault | Result |
| --- | --- | --- |
| A | Power loss on one machine, then on two | No gap of 2 s between receipts |
| A | Two paused for 11 s | The same |
| A | Two that cannot send, then two that cannot receive, 10 s each | The same |
| A | Power loss on all, twice | Recovery in 2.4 and 3.5 s from the start command |
| A | Partition of 3 from 4 for 40 s | Nothing saved; all 7 reported the delay; recovery in 3.0 s |
| A | One-way partition of 3 from 4 for 13 s | The same; recovery in 2.6 s |
| B | One clock 30 s ahead and one 30 s behind, for 20 s | No gap of 2 s |
| B | Three clocks 10 s ahead for 12 s, which exceeds the budget | Nothing saved until the clocks were reset |
| B | Full disk on one | It exited with the file's name and the cause, and rejoined once restarted with space. No gap of 2 s |
| B | Full disk on all | Three exited, which ended the quorum. Recovery in 3.0 s from the restart |
| B | Two machines destroyed and replaced | No gap of 2 s. Each synced from the aggregate and was ready about 3 s after its start |
| C | Power loss on all, with disks capped at 500 operations a second | Recovery in 2.3 s |
| C | The same, and again 1 s into the restart | Recovery in 2.3 s from the second restart, 6.3 s from the first |
| C | One machine replaced, then power loss on two others, so the quorum needs the replacement | No gap of 2 s |
| C | All machines cut off from each other, power loss on all, restart, and the network returns | Recovery in 3.3 s |

B was meant to end with a power loss on two machines, but the replacements delayed that step until after the load. C repeats it.

## After the last fixes

`fault-test inject` with every kind of fault on commit 0579647, one machine: 4 validators with seed 71, and 7 with seed 72. No violation;
recovery took 0.4 to 1.3 s.

## Observations that are not violations

- **A read can be one height behind a receipt from the same validator**, if it sends no `min_height`: a few times in the runs on
  one machine, none on separate machines. Receipts leave before the read store applies the batch. The client library always
  sends `min_height`, so P4 holds. Waiting for the finalized head in every read would hide most cases but not all, and would
  delay reads at peak, so the guarantees state the condition instead. `validator_height_regressions` lists the cases.
- **Receipts can pause again after the first one.** In the seconds after an outage, gaps of 2.1 to 4.9 s occurred while the backlog
  drained. A likely cause is that a full batch of 16,384 operations takes seconds to prove on 4 cores; this was not measured.
- In C the client's HTTP/2 library logged once that it had reached its limit of 1,024 locally reset streams, while the backlog
  of an outage drained. Every request still got a verdict.

## Not covered

More than 10 validators; byzantine validators on separate machines; a failed fsync on a real disk; torn 4 KiB blocks; a
quorum whose clocks are all far ahead. No bug was planted in real validators: only doctored records show that the checks can fail.

## Model-made review of 250bf7f..47dcf1a

The reviewing model wrote none of these commits. It read the changed tests, checkers and scenarios, and eleven commits that affect
safety or liveness. It ran the simulator and the network tests, but no validator processes.

| Changed test | Verdict |
| --- | --- |
| Short scenarios of every profile | Weakened: 15 seeds instead of 40, and 100 validators in only two profiles. Restored. All pass, in 65 core-seconds |
| `full_class_holds_opens_whatever_their_outcomes` | `==` had become `<=`, rightly, as a proof's class now follows from its outcomes. The equality is asserted again, of the estimate |
| The simulator's client model | It follows the client library. With the earlier failover rule, every assertion of 250bf7f in the fault, adversary, accusation and overload tests holds. The later p99 bound for sleepers needs the new rule: 1,428 ms before, 1,039 ms after, limit 1,100 ms |
| Malformed proofs, four outages, stale complaints, the split model check | As strict or stricter |

One defect was fixed: a mute could renew itself from an honest peer's backlog (adversary-defences.md). Reading found no wrong answer,
data loss or panic in the grouped read store, the request filter, the size class rule, the scan of a damaged segment, the complaint
threshold or pipelined proposals. The request filter only skips a look-up; an absence statement always comes from storage.

Remaining limits, none of them reproduced:

- At 400 validators a prover's budget carries about 17 full-size proofs a second, and 12 if a third of the relays are down. Followers do not
  enforce the batch interval, so a faulty leader that names one fast prover for every batch might get it muted.
- A replaced leader's batches in flight count as unsolicited. Its primary provers receive them whole, and may mute it for 10 s.
- After a gateway's data is lost, a UUIDv7 key from a clock that was ahead of the new `--create` executes again.
- `submit` selects its concurrency from one read of the balances. If that read is stale, or something else spends from those accounts,
  the rows that lack funds can differ from those in file order. No row executes twice.

## Model-made check of 67a8a20 on separate machines

The checking model wrote none of the code. 10 validators and one client, each a virtual machine with 8 AMD EPYC cores. Five validators
were in each of two sites, with a 30 ms round trip between them. 200,000 accounts, one ledger for all runs, and `fault-test observe` with seeds 101 to 103.
Each run was made once. None had a violation, and all 10 audits passed in each. No log has a ban, a mute, a warning or a panic; that of the
destroyed machine was searched for bans, mutes, errors and panics just before. No validator's reads regressed in height.

| Run | Operations a second | Length | Saved requests | Expired | Forged | Reads | Heights |
| --- | --- | --- | --- | --- | --- | --- | --- |
| D | 10,000 | 185 s | 83,783 | 8,860 | 4,608 | 38,908 | 1,346 |
| E | 20,000 | 235 s | 220,023 | 14,884 | 11,846 | 50,357 | 2,223 |
| F, `--batch-interval-ms 400` | 30,000 | 110 s | 145,446 | 19,816 | 8,212 | 23,121 | 232 |

Among 10 validators only a payload above 233 KB travels as shards, which a typical batch of D or E does not reach. F was added for that reason,
and a follower's metrics show that it relayed shards of both batches and proofs.

| Run | Outage | First new receipt after its end |
| --- | --- | --- |
| D | Power loss on all, twice | 2.5 and 3.4 s from the start command |
| D | Partition of 5 from 5 for 20 s | 0.6 s |
| D | One-way partition of 4 from 6 for 13 s | 1.0 s |
| E | Power loss on all, and again 1.5 s into the restart | 3.6 s from the second restart, 8.6 s from the first |
| F | Partition of 4 from 6 for 10 s | 1.8 s |
| F | Power loss on all | 3.4 s |

In each of these partitions nothing new was saved, and all 10 validators reported the delay. These faults left no gap of 2 s between receipts:

| Run | Fault |
| --- | --- |
| D, E, F | Power loss on the leader; the leader paused for 6 to 8 s; three validators cut off for 8 to 12 s |
| D | The leader paused for 0.7 s |
| E | A leader that cannot send, then one that cannot receive, 8 s each |
| E | The leader's clock 30 s ahead and another 30 s behind, for 14 s; then four followers' clocks 10 s ahead, for 10 s |
| E | One machine destroyed and replaced. It synced 2,746 heights from the aggregate and was ready 5.4 s after its start. The quorum then needed it, with three others cut off |

`stalls_ms` also lists one gap of 2.2 to 2.6 s in each run. Each begins after the load has ended.
During a partition, a side with half of the validators or more replaces its leader every few seconds, up to 10 times in an outage. Recovery did not suffer.

### Changed tests and commits

These were read, not run.

| Change | Verdict |
| --- | --- |
| 1bbe1a9, liars that turn only at their restart | As strict for what it tests: the same two liars, assertions and three refusals. Only the first transfer now runs without liars, which the simulator's `false-heights` scenarios cover |
| be2f7ad, the mute test | As strict. It now waits for bytes to arrive before it asserts that no frame was read. The old assertion that the backlog is delivered is reversed on purpose, and the test also requires a reconnection and a later frame |
| 8cb2ede, ban for a whole proof | Cannot ban an honest validator: sender and receiver share one limit that depends only on the committee, and proofs have no urgent peers. A release that changes `MAX_DIRECT_BYTES` or `MAX_UNCODED_PEERS` would break this during a rolling upgrade |
| c321282, later unnamed provers | No permanent stall: ranks remain a permutation, and the lowest unproved height always gets `open_ms`. If the named provers and the first 16 of the order all fail, a height waits 4 deadlines |
| 6ced371, smaller serving budget | It only drops requests, and refills with time. Above 16 validators, all peers together serve one validator about 46 heights of history a second, or 30 with a third down, and the ledger makes at most 11 by default. A `batch_interval_ms` under about 35 could outrun that |
| 67a8a20, longer limits for the leader | It bans nobody. The limits at most double, and the leader still proposes in the current round and one ahead. Faulty validators can force the doubled limits by disconnecting |

## Model-made check of c621316, with byzantine validators and a gateway

The checking model wrote none of the code. 13 validators (`f` is 4) and one client, each a virtual machine with 8 AMD EPYC cores, in two sites
with a 30 ms round trip. The gateway had its own machine of 2 cores, with its disk capped at 1,000 operations a second. Each run had a
new ledger of 2 million accounts, and was made once, with `fault-test observe` seeds 201 to 203. No run had a violation.

### A second checker

`fault-test` cannot check a run with a gateway, because it must be the only writer. In H and I it reports one violation, "or another client wrote", as it should.
So the check used a separate Python program, which is not in the repository and imports none of the product's code. It reads the `observe` record,
a record of every gateway call, and one honest validator's archive. It authenticates the archive itself: BLS certificates with arkworks instead of blst,
request signatures, batch digests and parent links. It then replays from genesis, and compares each height's receipt root.

| Promise | Check |
| --- | --- |
| P1 | Each certificate has valid signatures of a quorum. Each receipt has a valid path, and equals the replay's. No honest validator ends below a receipt |
| P2 | Every certificate that a client saw, and every honest validator's headers, lie on the archive's chain |
| P3 | Each honest validator's balances and quotas equal the replay's, which sum to the supply. Its audit covers the last receipt and lies on the chain |
| P4 | Each read equals the replay at its height and respects `min_height`. No read of the client library, or of one validator, is below its earlier results |
| P5 | Nothing created in an outage is saved before its end. In each partition without a quorum, every honest validator reports the delay |
| P6 | The replay's outcomes hash to each certified receipt root |
| P7 | Every executed operation was sent by a client, under a valid signature and before its expiry. No id executes twice. Nothing forged, absent or expired executes |
| Gateway | No key executes twice, and each 200 equals the replay. A key that was reported as stored never gets 404. A key abandoned after `request_expired` never executes. Other transfers under a used key are refused. A balance equals the replay, and is never older than an earlier result |

The gateway's callers used TLS, HTTP/2 and HTTP/1.1, and both kinds of key. They offered 800 new calls a second of 10 transfers on average, and fewer while calls piled up.
They sent a tenth of the keys twice at once, stopped waiting for some calls, and repeated every saved call at the end.

**It can fail.** Run I's record was doctored in 20 ways, one at a time, and each gave the expected violation. There was at least one for each promise, and seven for the gateway.

### Runs

| Run | Byzantine | Offered operations a second | Length | Saved requests | Expired | Forged | Reads | Heights | Gateway keys: saved, abandoned |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| G | `starve`, `junk-shards`, `lying-reads` | 30,000 | 150 s | 205,762 | 19,224 | 11,193 | 30,344 | 1,359 | No gateway |
| H | `equivocate`, `false-heights`, `lying-reads` | 12,000, and 8,000 by gateway | 190 s | 105,514 | 8,240 | 5,855 | 38,824 | 1,850 | 129,812, 1,043 |
| I | `starve`, `replay`, two `mixed` (`equivocate` and `starve`) | 22,000, and 8,000 by gateway | 150 s | 152,676 | 12,341 | 8,313 | 28,992 | 1,495 | 93,836, 849 |

Both checkers pass G, with the same counts. Honest validators banned only `junk-shards`, `equivocate` and `replay`, and muted nobody. No log has an error or a panic, but
that of the machine destroyed in H was lost with it.

| Run | Outage | First new receipt after its end |
| --- | --- | --- |
| G | Partition of 6 from 7 for 12 s | 0.9 s |
| G, I | One-way partition of 5 from 8 for 8 and 9 s, one in each direction | 0.9 s in both |
| H | Partition of 5 from 8 for 14 s, with power loss on the gateway | 0.9 s |
| G | Power loss on all | 3.4 s from the start command |
| H | Power loss on all and the gateway, and again 3 s into the restart | 2.9 s from the second restart, 7.3 s from the first |
| I | Power loss on all and the gateway | 3.2 s |

These faults left no gap of 2 s between the receipts of `observe`:

| Run | Fault |
| --- | --- |
| G | The leader paused for 6 s; power loss on one validator; one that cannot send, then the leader and another that cannot receive, 8 s each |
| H | One machine destroyed and replaced. It synced 784 heights, rejected the false history of `false-heights`, and was ready 4.8 s after its start. It lost power 4 s later. Its archive is the one that the checker read |
| H, I | Three honest validators cut off for 9 s; one cut off for 17 s; one validator paused for 6 s |

The gateway lost power nine times, once while it could send requests but receive no receipts, and was paused once. In H its own validator was `lying-reads`.
In I it restarted after a power loss with only its own validator reachable, which was 7 s stale. It answered none of the reads from that state: 524 waited until the network returned.

### Not covered

- `starve` led for only 1 to 2 s at a time, three times, always just after an outage, before it was replaced. The only long byzantine term was that of `false-heights`.
- The second checker does not verify STARKs or Poseidon2 roots. The recorder verifies audits and account proofs with the product's code, and only in G did `fault-test` compare state roots with a replay.
- Statements, feeds, key pruning and a lost or damaged gateway directory.
- 45df76f, which changes the prefault, came after the build.

## Model-made check of 45df76f, with `starve` as the sitting leader

The checking model wrote none of the code. Run J had the machines, ledger size and second checker of run I, and was made once, with seed 204.
For 160 s, `observe` offered 20,000 operations a second and the gateway's callers 10,000. Of those, 2,000 came in calls of 1,024 transfers, the size that `starve` prefers.
The first three validators of the leader order were `starve`, and turned 27, 44 and 61 s after their start. The fifth was `equivocate`.

**The second checker found no violation**, and gave the expected violation for each of the 20 doctored copies of this record.

| Saved requests | Expired | Forged | Reads | Heights | Audits | Gateway keys: saved, abandoned |
| --- | --- | --- | --- | --- | --- | --- |
| 145,276 | 14,687 | 8,043 | 36,829 | 1,469 | 9 of 9 | 95,310, 1,689 |

`fault-test`, which must be the only writer, reports one P7 and four P6 violations. All five are at height 5, the first with a gateway request, which its replay lacks.
The second checker's replay includes the gateway's requests, and equals those receipts. Only `equivocate` was banned, nobody was muted, and no validator's log has an error or a panic.

### A leader that turns

The first `starve` lost its term at the start, before the load. The other two were leading under full load when they turned. Latency is that of the
`observe` requests created from 1 s before the turn to 3 s after it.

| Leader | Led under load for | Replaced after | Members served | Saved requests | p99 | Slowest | Gateway keys saved, slowest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Second `starve` | 37 s | 0.5 s | 13 of 13 | 3,778 | 1,061 ms | 1,379 ms | All 3,213, 984 ms |
| Third `starve` | 16 s | 1.1 s | 13 of 13 | 3,689 | 1,681 ms | 4,260 ms | All 3,205, 1,864 ms |
| 25 s before the first of these | | | 13 of 13 | 23,655 | 412 ms | 1,371 ms | All 20,050, 521 ms |

Every request of those intervals was saved, unless it reused an id or had under 2 s to its expiry. The third `starve` did attack: its last five batches held
three requests of 1,024 operations and nine others. So the terms of 1 to 2 s in G and I were about the time that detection takes.

Only one member waited over 1.7 s, and only after the leader had been replaced. Its requests were ordered 2 and 4 s after their creation, which matches the client's hedges.
The validator after its own was a `starve`, which accepts requests and drops them. That is the likely cause, but the record does not show which validator the client library called.

### Other faults

| Outage | First new receipt after its end |
| --- | --- |
| Partition of 5 from 8 for 11 s | 1.2 s |
| One-way partition of 5 from 8 for 8 s | 1.7 s |
| Power loss on all and the gateway | 3.8 s from the start command |

These left no gap of 2 s between receipts: the leader paused for 6 s, three honest validators unable to receive for 7 s, and the gateway's validator paused for 5 s.

**The first receipt understates the recovery from the first partition.** The leader order had wrapped around, so the three `starve` validators led in turn, for 1.2, 2.3 and 1.7 s.
They ordered little but the gateway's largest requests. An honest leader took over 6 s after the network returned, and the next partition began 2 s later.
Requests created in those three terms took 15 s at the median and 32 s at most, across the later outages. The gateway returned no new result for 14 s.
Five requests of one member, created at the end of the first partition, expired after their full 30 s, and were correctly reported so. That member's backlog was still
arriving in small groups 7 s after the second partition, while batches had room. I did not establish why. No promise bounds this delay.

### Not covered

- A `starve` leader whose batches are full, which takes about 180,000 operations a second at this batch interval. Only the simulator covers that.
- A cgroup memory limit, the case that 45df76f adds. The prefault ran without one: three validators held 4 GB when they became ready.
- Two rehearsals of 4 validators at 30,000 operations a second, on a shared machine with slow page faults, had no violation either, but receipts stopped for up to 17 s.
  In the second, the cores spent about 80% of that time in the kernel (single-machine-measurements.md).
- As before: STARKs and state roots in the second checker, statements, feeds, key pruning and a lost gateway directory.

## Model-made check of c11c501, with state sync from one peer

The checking model wrote none of the code. Run K had the validators and ledger size of run J, no gateway, and `proof_margin` 2. It was made once, with seed 205,
at 30,000 operations a second for 110 s. `starve`, `false-heights` and `lying-reads` were byzantine. An error in the start script made those three start about 50 s after the others, before the load.

**Neither `fault-test` nor the second checker found a violation.** No validator was banned, and no log has an error or a panic.

| Saved requests | Expired | Forged | Reads | Heights | Audits |
| --- | --- | --- | --- | --- | --- |
| 152,191 | 12,774 | 8,326 | 25,893 | 1,064 | 10 of 10 |

| Fault | Result |
| --- | --- |
| One validator cut off for 43 s | It synced twice, from height 31 to 504, rejected the history and the offer of `false-heights`, and was ready 3.4 s after the network returned |
| Another cut off for the same 43 s, then connected to one honest peer for 16 s | It synced from that peer three times, to heights 504, 560 and 616. It was ready 1.8 s after the other peers returned. The second checker read its archive |
| Partition of 5 from 8 for 10 s | First new receipt 0.7 s after its end |
| Power loss on all validators | First new receipt 2.4 s after the start command |

One peer can give only one refusal, so the second row needs the rule that c11c501 adds. The other 11 validators never synced.
Between its syncs, that validator advanced 14 heights and then fell behind its peer's proofs again. I did not establish why.

From reading the change: a sync only adds verified history, and installs nothing unless an aggregate is above the validator's own height. A peer that has itself synced
refuses the heights that it skipped, so a validator that is stuck for 2 s may now sync where catching up would have worked.

Not covered: the deadlock itself, in which only one validator holds the last heights. Only the simulator covers that. The doctored records were not repeated.

## Model-made check of 45386d2 to 32c78a6, with epochs and 100 validators

The promises were P1 to P8 of `docs/guarantees.md`, its recovery table, and those of `fault-test payments`. No record showed a lost,
repeated or forked transfer. One run failed on recovery, and three targets for latency or throughput were missed.

The runs on separate machines had 10 validators, 2 of them `mixed`, and 5,000 operations a second. The local ones shared 6 cores.

| Commit | Run | Requests | Violations |
| --- | --- | --- | --- |
| 45386d2 | Separate machines: full, one-way and cheater-bridged partitions, a pause, power loss on one and on all, a wiped and a rolled-back disk | 55,127 | 0 |
| 45386d2 | Separate machines: four validator key rotations (one each during a partition, a pause and a power loss on all), then a wiped disk | 43,311 | 1,574, and no verdict: that checker did not follow epochs, so it rejected the first seal and each later certificate |
| 678b253 | The same faults and seed, with the checker that follows epochs. The rotation that the power loss interrupted did not apply | 43,311 | 0 |
| 45386d2, 32c78a6 | Local `inject`, 7 validators with 1 `mixed`, all faults, seeds 4501 and 4503 | 4,466 and 5,217 | 0 |
| 45386d2 | Local `payments`, seed 4502 | 304,888 transfers | 0 |
| 32c78a6 | Local `payments`, seed 4504 | 372,434 transfers | **3, of `Recovery`** |

**The violation.** A member rotated its transfer key, and one of its gateways was later restarted while every validator was down.
The gateway exited with "no member has this transfer key in epoch 0", although the key was current.
A failed refresh of the epochs was silent, so the key was looked up in genesis. A failed look-up is now final only after a quorum has confirmed the epoch,
and until then a gateway listens and is not ready. Storing the epoch cache earlier would not have helped a new or wiped host.

With that fix, seed 4504 had no violation in 329,774 transfers. But that run rotated the keys of member 0 instead of member 1, and no gateway started with an
unconfirmed key. A run of the same seed with four rounds of `rotate-keys` and `kill-all`, and with killed and wiped gateways, had two such starts, and no violation in
136,298 transfers. Each was made once. `key_is_reported_as_unknown_only_after_a_quorum_confirmed_the_epoch` failed with the same message before the fix.

These runs had 100 validators on 56 machines, with round trips of up to 60 ms:

| Case | Result | Miss |
| --- | --- | --- |
| Eight seals at 30,000/s, on 45386d2 and 678b253 | Every transfer replayed. A revoked key's last receipt came after 0.38 and 0.51 s | The longest wait was 1.48 and **2.83 s**, against 2 s. A seal made a new validator that was still syncing the first leader |
| Power loss on every validator at 30,000/s, on the same commits | Every transfer replayed | p99 from 5 s after the restart was 0.79 and **1.34 s**, against 1 s |
| Twice the capacity of 235,000/s for 5 minutes, on 45386d2 and 32c78a6 | Means of 212,000 and 206,000/s. Not replayed, because the backlog was not drained | 8 and 10 of 15 windows of 20 s were under 90% of the capacity. On 45386d2 the lightest member's p99 rose from 2.5 to 43 s, and one trailing validator's aggregate lagged by 125 s |

The first guess for the overload was that batches shrank to half their size. 32c78a6 keeps them full, and the rate stayed the same. Full batches
also went to small machines, which took up to 6.8 s for one. That run's validators started 25 s after the load, which lowers its first window.

P8's bound was not checked, and P6 only by its results.

## Model-made check of 783607c and 913fe5d, after the last fixes

The promises were P1 to P7 of `docs/guarantees.md`, recovery, and the seven of `fault-test payments`. The checking model wrote none of the four commits
named below. Each run had every kind of fault, including `rotate-keys`, and was made once. Two runs at a time shared 6 cores, on a machine with load
averages of up to 135, and the application crates were built at opt-level 1.

| Commit | Test | Validators | Seed | Load | Violations |
| --- | --- | --- | --- | --- | --- |
| 783607c | `inject` | 7, one `mixed` | 8601 | 6,739 requests | 0 |
| 783607c | `inject` | 7, one `mixed` | 8602 | 6,873 requests | 0 |
| 783607c | `payments` | 7, one `mixed` | 8603 | 591,656 transfers | 0 |
| 913fe5d | `payments` | 4 | 8604 | 644,768 transfers | 0 |
| 913fe5d | `payments` | 4 | 8605 | 607,308 transfers | 0 |

Recovery in `inject` took 1.3 to 8.1 s. `max_failover_ms` in `payments` was 35 to 51 s.

**One violation of `FinalRefusal`** was found by reading, and reproduced on 783607c under libfaketime. `payments` changes no clock, so it cannot find it.

1. A token had used its daily limit of 100.
2. At 23:59:31 UTC, with the validators down, a gateway whose clock was 30 s ahead accepted a call under the next day's budget. It was then paused.
3. At 23:59:38, with the validators restarted, another gateway answered that key with 403 `limit_exceeded`.
4. The first gateway resumed, and the call executed, because each day has its own guard key. A control call on a gateway with a correct clock stayed unpaid.

17751d8 gives no final refusal in a day's last 2 minutes. On 913fe5d, step 3 returned 503 `request_expired`, and the key was paid once.
The gateway's clock still selects the day, so that token paid 200 before the ledger's midnight.

Reading 332235c, c6762bc, 55cad92 and 69c86e3 found no double payment, and no false final refusal that they introduce. Of 55cad92, the statement commands
and the end-to-end tests were not read in full. Two limits were read, not reproduced:

- A call that a gateway accepted while all clocks were a day ahead has another day's budget at any hour. Just after a time repair, it may still execute
  after another gateway's 403.
- A proof of absence ignores a failed confirmation of the epoch, as it did before 332235c. A false `expired` would need retired voting keys.

Not covered: P8's bound, P6 beyond its results, a time repair under load, and separate machines.

## Model-made check of 933818e on separate machines

The checking model wrote none of the code. The promises were P1 to P8 of `docs/guarantees.md`. **No record had a violation of P1 to P7.**
Two waits after an outage exceeded P8's formula, and the check found one defect in the health reports.

7 validators and one client, each a virtual machine with 4 AMD EPYC cores, in sites of 4 and 3 with a 30 ms round trip. 200,000 accounts, and `devnet`'s
sizing: a batch interval of 118 ms and a leader timeout of 1,298 ms. Each run was made once, with `fault-test observe` seeds 9301 to 9304, and checked with
`check --outage`. Every honest validator's audit passed, no validator's reads regressed in height, and no log has an error or a panic.
As a control, an outage that had not occurred gave 3,648 violations of P5 on L's record.

| Run | Byzantine | Operations a second | Length | Saved requests | Expired | Forged | Reads | Heights |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| L | None | 5,000 | 155 s | 35,265 | 3,548 | 1,871 | 25,422 | 958 |
| M, on L's ledger | None | 5,000 | 150 s | 34,886 | 2,694 | 1,829 | 21,983 | 1,106 |
| N | Two `colluding`, the first two leaders | 5,000 | 140 s | 32,385 | 2,551 | 1,790 | 15,178 | 1,003 |
| O | Two `equivocate`, the first two leaders | 10,000 | 125 s | 56,773 | 5,892 | 3,041 | 17,505 | 782 |

The last column below is the longest wait of a request that was created 0.3 to 6 s after the outage's end.

| Run | Outage | First new receipt after its end | Longest wait |
| --- | --- | --- | --- |
| L | Partition of 3 from 4 for 14 s | 1.0 s | 2.4 s |
| L | One-way partition of 3 from 4 for 11 s | 4.5 s | **6.8 s** |
| L | Power loss on all | 2.1 s | 2.6 s |
| M | Power loss on all, within 0.6 s of the start of `rotate-key`. No key changed | 2.2 s | 2.5 s |
| M | The same, 0.2 to 0.8 s after its start. The seal finalized after the restart, and the validator used `validator.key.new` | 2.7 s | 4.0 s |
| M | Power loss on all, within 0.6 s after `rotate-key` returned | 3.0 s | 3.9 s |
| N | Partition of 3 from 4 for 10 s | 4.4 s | **5.4 s** |
| N | Power loss on all | 2.0 s | 2.3 s |
| O | Power loss on all, 0.3 to 0.9 s after a seal | 1.8 s | 2.4 s |
| O | One-way partition of 4 from 3 for 10 s | 0.6 s | 2.0 s |
| O | Three honest validators cut from the other two for 20 s, while both equivocators reached all. The leader began to equivocate 6 s into it and was banned, which ended the quorum. P5 was not checked for it | 1.7 s | 3.8 s |

| Run | Fault that left a quorum | Longest wait |
| --- | --- | --- |
| L | Power loss on the leader | 0.8 s |
| L | The leader paused for 8 s | 1.4 s |
| M | The leader's key rotated | 0.7 s |
| M | One validator wiped. It synced across three seals and was ready after 2.2 s. Two others then lost power, so the quorum needed it for 20 s | 0.7 s |

### P8

These figures cover the honest members' requests with a unique id and a 30 s expiry. All 116,643 were saved. The table leaves out those that overlap an outage or the 6 s after it.
The lag is the highest `aggregation_lag_seconds` of any honest validator, sampled twice a second. It starts at 0 after a restart.

| Run | Requests | Median | p99 | Longest wait | Longest lag |
| --- | --- | --- | --- | --- | --- |
| L | 21,074 | 199 ms | 794 ms | 1,356 ms | 15 s |
| M | 23,896 | 186 ms | 339 ms | 749 ms | 11 s |
| N | 16,219 | 196 ms | 933 ms | 1,434 ms | 25 s |
| O | 22,272 | 191 ms | 331 ms | 525 ms | 14 s |

With an allowance of 120 ms, the formula gives about 2.1 s, 3.6 s with one leader replaced and 5.0 s with two. The usual peak of the lag was 7 to 9 s, and 25 s occurred under a colluding leader.

**The waits of 6.8 and 5.4 s exceed the formula**, although a quorum was connected again. In both cases the next term began 3.9 s after the network returned, and
the outage's backlog then drained. In L the leader had a quorum of links again within 0.8 s. The cause of that delay was not established. The formula assumes a timely network and requests within
the fair share, so it may not apply to such a backlog; the documents give no time after which it applies again.

### A defect in the health reports

Validator 0 was paused for 8 s in L. In both later partitions, 15 and 50 s after it resumed, it reported "Paused: this validator's process did not run" instead of "No quorum".
Four validators on one machine reproduce that. The node sizes its `ReportExchange` for `MAX_MEMBERS`, and the report interval follows from that size.
So by the code, every committee reports every 41 s and times out a report after 143 s, where `docs/operator.md` states an interval of 2 s. The health crate's tests pass the committee's size.
No promise depends on these reports. The table now starts at the committee's size and grows when a later member connects, which the end-to-end test in `health.rs` checks.
That fix came after the runs on separate machines.

### Payments

`fault-test payments` ran once on one shared machine, with 7 validators, one of them `mixed`, every fault and seed 9305. It had no violation in 497,013 transfers,
11 kinds of validator fault and 120 gateway faults. `max_failover_ms` was 52 s.

### Not covered

- Gateways and idempotency keys on separate machines; more than 7 validators; a load near capacity; wrong clocks; slow, full or damaged disks on separate machines.
- A sustained delay by a colluding leader. The first was replaced after 2 s. The second led for 63 s until the partition, but the latency was normal after its first 4 s, probably because
  the clients had moved to that validator, whose own requests it does not delay.
- The time of an aggregation step, so the lag was not compared with its formula.
- P6 beyond its results, and P3 for heights other than each audit's. There was no second checker.
