# Epochs

## Problem

A stolen transfer key could spend for ever, and nobody could join or leave. About 60 files took their keys from genesis.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| A validator's index after a removal | Its position in the committee, or the member's permanent index | Permanent, with gaps. Positions would need a translation in links, health, status, evidence, client routes and every `--validator` flag. Gaps need one only in the erasure code |
| Admin keys | BLS or Ed25519 | Ed25519. 400 uncompressed BLS keys would add 77 kB to each bundle and receipt, against 13 kB. The price is 18 kB for each decision of a quorum, which is rare |
| The write at a handover | One atomic write of certificate, descriptor and safety record, or none | None. The seal is durable with its height, the descriptor follows from it, and an intact record of an earlier epoch counts as clean. The file `epochs` only has to exist before the history is pruned |
| A validator's own new key | Swap it in the signer, both TLS servers and the token audience, or start the node again in its process | Start again. It is the path of a wiped disk and of a missed rotation too, and only that validator is absent meanwhile |
| How a stale validator learns the chain | The state-sync lane, the HTTP API, or a plain exchange on the peer port | The peer port. It may share no key with any peer, and `node.toml` has no API URLs |
| A request in flight at a rotation | Wait 60 s for its expiry, accept both keys for a while, or sign it again | Sign it again. The digest does not cover the signature and ids cross the seal, so it is the same request. A grace period would let a thief spend |
| The first leader of an epoch | The sealing leader, or the next in a fixed order | At first a fixed order, shifted by the epoch, because a leader that kept its term would reset everyone's timers by sealing. [Now the sealing leader](#the-leader-across-a-seal) |
| Replacing a lost admin key | A notice and seven days, or at once | At first at once, since the same quorum can already freeze the member or certify any batch. [Now a notice](#notice-of-a-new-admin-key) |
| Support for new rules | A condition of a vote, or a check by the tool | The tool. If validity depended on the binary, old validators would ban a new leader |
| Readiness of new validators | Signed by observers before the seal, or a bound on the change | A bound: those who stay must be a quorum. It needs no observer mode |

## What was wrong at first

- "An intact record of the previous epoch is clean" was not enough. A validator could vote in the new epoch, lose its disk, recover in the old one and
  cross the seal again. The safety rules now remember a recovery until it is shown to be complete.
- A seal's certificate could exist without its parent's. Since links follow the chain at once, the old committee might then never finish that height.
  A seal now gets a finality vote only after its parent is finalized.
- With one change per seal and no limit, 133 members could pause the ledger for ever by rotating keys, and delay a revocation. Hence the shortest epoch,
  all pending changes in one seal, and a budget per member.
- Every validator boots for a round trip after a seal. Peers reported that as a lost quorum for up to 2 s, so `/ready` failed. The first second now counts as voting.
- 3,200 simulated runs with a seal every 1.1 to 3.5 s, under eight fault profiles, found three stalls and no violation of safety. A validator whose history had
  lost a seal discarded its intact record of the next epoch. A recovery that began at a seal was not stored. A validator five epochs behind took 3.6 s to replay
  them one by one, and a first leader that was still in an old epoch was replaced only once requests were overdue. After the fixes all runs pass, with 36,644 seals.
- The guess that no request would wait a second was wrong: with a seal every 1.4 s, the longest simulated wait is 1.14 to 1.35 s. A request that just misses the
  last batch waits for the seal, which is finalized only after its parent, and then for its own batch.

## Second review

Model-made, by reading the code. Each test was written with its fix.

| Finding | Options | Choice |
| --- | --- | --- |
| `change apply` of a restart wrote an empty safety record into any empty directory for a week. A validator that lost its disk again could vote twice | A marker beside the key; a new validator key for all; a record of the approval in `data_dir` | The record, and `approve` asks the peers first. A marker is lost with the machine. New keys would close the gap fully, but need 400 proofs of possession before anybody can approve |
| A restart's expiry is compared with the header that it names, so its approvals never expire. Approvers could run on, and anybody could later discard their new heights | Let running validators refuse it; stop the approvers | The same record stops them. A refusal would only split validators from clients |
| Nothing checked that a validator's history ends at or below a restart | Truncate; exit | Exit. That history is the only evidence of the discarded transfers |
| A proof of possession named only the member. The thief of an admin key could install the quorum's pending key as a transfer key, so that each replacement failed as a duplicate | Name the role; name the authority | The authority. With the role, the thief could still install one key of a change that has several |
| That thief could also use the member's whole budget, and so keep its own validator key for 67 minutes | | The quorum's replacement restores the budget |
| A removed validator exited 5 s after its seal. A first simulation in which it stopped at once stalled in at least 6 of 32 runs, with the seal unfinalized elsewhere | A longer delay; wait for peers | It waits until `f + 1` of the new committee show the epoch. If it crashes before that, it still does not start again; the simulator is more lenient there |

600 simulated runs whose seals replace keys and remove and admit a validator (100 seeds, 5 and 8 validators, three profiles) found no violation of safety
and no stall. Two muted an honest peer: 7 or 8 history responses of 301 kB reached a replica within 1.5 s of its start, probably requested by its predecessor.
The first guess, messages of a later epoch, was wrong. Those two seeds are kept as a known failure.

The node test of a complaint about a stopped leader watched one chosen validator. After a start, each waits its own delay before it complains, and any two
complaints end the term. The test now needs two complaints from any of the three.

## The leader across a seal

On 100 real validators a transfer waited 2.83 s: the shifted order had made a newcomer that was still syncing the first leader. Every seal also cost the
ledger a leader that knew its provers, a round trip of rejoin reports, and a timeout round.

| Option | Verdict |
| --- | --- |
| Keep the shift, and skip newcomers | It fixes that run only. Faulty members could still move the lead to themselves by rotating keys |
| Let terms continue across the seal | A term certificate of the old committee would have to be verified in the new epoch, and the safety record would change |
| The seal names its leader, and followers complain at once if they hold an open report | A faulty reporter could then remove an honest leader at each seal |
| The seal names its leader, and followers keep their clocks and watches | Chosen |

A validator votes for a seal only in a block of the leader that it names. That leader may still lose its term before the seal is finalized. Validators that
hold the seal's QC then treat it as resigned in the new epoch, which costs one round of complaints. A validator that was active before the seal skips the
rejoin reports, and its first round needs no timeout certificate.

Simulated, with 16 validators at the scaled load and a seal every 1.37 s, the longest wait on 8 seeds fell from 1,186-1,425 ms to 1,000-1,174 ms, and was at
most 1,256 ms on 32 seeds. Without seals it is 644 to 800 ms. A censoring leader that seals every second delays a request by at most 1,885 ms, against 1,865 ms without seals.

The bound of 1 s was still missed. In one trace the last batch with requests was cut 109 ms before the seal, which took 429 ms to be finalized. A request that
misses that batch waits for both, and then about 470 ms for its own. The model gives an empty seal the same 285 ms of proof as any batch. These were estimated from that trace, and only the last was [built](#early-batches):

| Option | Gain | Obstacle |
| --- | --- | --- |
| Cut the seal without the batch interval | 30 ms | Its finality vote waits for its parent's certificate anyway |
| Put requests in the seal's batch | 109 ms | Over a quarter of the seeds would still miss. The epoch chain would need the requests' digest |
| Prove the next epoch's first batch while the seal is finalized | 220 ms | A second path through the leader, the scheduler and the prover, and the worst of 32 seeds would still miss |

Ten times the usual seeds found a halt that needs no seal, only a chain that cannot grow. A restarted validator had missed the QC that committed the last batch.
Each new leader knew of that commit, and so ran one round after its timeout certificate, which commits nothing. With exactly a quorum running, the last
finality vote never came. A leader now runs the second round whenever its highest QC shows no commit and a batch is unfinalized.

Since later changes of timing, that seed passes without the rule. A constructed test with a 9 s proof was wrong, because rule O4 does not order
such a batch, so it stalled with the rule too. With cold provers instead, 192 runs with various crash times passed both with and without the rule.
What works is a faulty third that withholds its finality votes, and an honest validator that is down until the third term. With the rule the stall ends within 0.7 s of its
return, on 8 seeds. Without it, the seal waits until that validator leads.

## Early batches

One traced wait of 1,121 ms had 109 ms until the seal's cut, 335 ms for its proof, 132 ms for its certificate, 4 ms for the handover, and then 389 and 110 ms
for the request's own proof and certificate. So the handover itself is free, and the cost is two proofs in series.

| Design, in the scenario above | Seeds | Median and worst of the longest wait |
| --- | --- | --- |
| None | 16 | 1,082 and 1,185 ms |
| One early batch, a batch interval after the seal | 48 | 1,000 and 1,241 ms |
| One, once the seal's parent is proved | 48 | 888 and 1,000 ms |
| One, once its grandparent is proved | 48 | 868 and 1,001 ms |
| The same, and the seal does not wait for the batch interval | 48 | 841 and 1,060 ms |
| Up to four, at the usual pace. Chosen. Its build also had later changes of pacing | 128 | 793 and 909 ms |
| No seals | 64 | 685 and 854 ms |

The guess that one batch would suffice was wrong: whenever the seal was slow, the pause only moved behind that batch.

Early batches are in no chain, so no voting rule changes. A prover signs its proof again under the new epoch. It does so only for descendants of the finalized seal,
and proves nothing after a seal that changes the rules: otherwise a faulty leader could obtain a signed false proof from an honest validator.

### Review of early batches

A model-made review found no way to vote for, finalize or serve an early batch before the handover, and no panic on a peer's input.

It found one missing bound. A revert removes a prover's finished proofs, and finality charges the unused ones, but early batches are in no chain. So while a seal
was not finalized, a faulty leader could assign any number of siblings, and each proof was kept: in a unit test, 100 of 100 started at once. Without a quorum
that lasts indefinitely. Starting a proof now discards the finished ones of its height, and charges them as unused. The test then starts 4, and keeps 1.

With that fix, the simulator's tests of epochs pass on 10 times their seeds (`FUZZ_FACTOR=10`). No simulated adversary misuses early batches, so only unit tests cover that.

## Proof of expiry

A client accepted `f + 1` statements of absence and a certificate past the expiry, once a query for newer seals had been answered or had timed out after 2 s.
So `f + 1` retired keys could prove that an executed request had expired, to a client that had missed their seal and reached no other validator.

| Option | Verdict |
| --- | --- |
| Require the query to succeed | Its answers are unauthenticated, since the server's key may be what has changed |
| Require a certificate that is newer than the statements | It rests on the client's clock, and needs a batch on an idle ledger |
| Require the statements of a quorum | Chosen. It takes as many keys as a false receipt, and removes the query and the certificate |

The price is that `expired` needs a quorum of validators that have the history, where it needed a third. The removed query had also told a client of a time
repair, so an early statement now makes it fetch the epochs.

## Notice of a new admin key

The first argument against a notice assumed a malicious quorum. The likely case is a deceived one, against which the member's own key is the defence.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What ends the notice? | A change that the new key approves | A second decision of the quorum, which needs 267 approvals again. The passing of time alone: a descriptor would no longer follow from the seals |
| What may the old key do meanwhile? | Revoke the transfer key | Everything: a thief would spend for 7 days, or the member would be frozen for as long. Nothing: the member could not stop an impostor |
| Who withdraws a notice? | The quorum | The old key, which a thief would use for ever |

A thief can still revoke each transfer key that the quorum installs during those days.

## An operator's run through the guide

Model-made, on four validators that `init` had set up: lost and stolen keys, a lost host, a join, a freeze, a removal, and a restart from backups. It found two faults.
A validator with a rotated key and an empty disk exited with code 2 while no peer was reachable, so systemd would not have started it again. And `change approve`
described a restart with the number of approvals of an old epoch, from its profile's cache.

## Stale epochs in commands and routes

Only commands that sign fetched the latest epoch. After another host had rotated a validator's key, `access token` gave a token that got 401, and
`access certificate` and `status` failed. `--validator` and `status --all` did not know a new validator, and `change show` gave an old quorum.

| Option | Verdict |
| --- | --- |
| Refresh in each command that needs it | That was the design, and these commands had been missed |
| Refresh after a failure | A token fails later, in another program |
| Refresh when the session opens. Chosen | A read costs one more round trip, or 2 s while half of the validators hang. Reads from archives opt out |

Replacing all four validators of a devnet, one by one, found two more faults in the client. A route kept the validators of its first epoch, so a running
gateway paid nothing once the last of them was removed. And only the known committee was asked for seals, so a reader with only a newcomer's URL asked nobody.

## Evidence for each requirement

Model-made. A test without a path is in `crates/commands/cli/tests/end_to_end`, and runs the binary against validators. Names are abbreviated.

| Requirement | Evidence |
| --- | --- |
| Rotate each key, also a lost one | `every_key_rotates_under_load`, `validator_that_lost_its_key_and_its_disk`, `revoked_key_neither_pays_nor_reads` |
| Stop a stolen key | The last, and `validators_execute_no_request_of_a_revoked_key` |
| A quorum replaces an admin key | `member_installs_the_admin_key_that_a_quorum_approved`, with faked clocks |
| Propose, show, approve and apply; add, remove, freeze, quota; no working quorum | `members_join_and_leave_under_load` |
| A setting takes effect | One run: 1,000 transfers in 10 s took 62 heights, and 12 after `--set batch_interval_ms=1000` |
| Addresses | `sighup_publishes_a_new_address`, `peers_and_clients_follow_validators_that_move` |
| An auditor, a client, a gateway and an empty validator start from genesis | `every_key_rotates_under_load`, `key_is_reported_as_unknown_only_after`, `running_gateway_pays_after_every_validator`, `stale_cache.rs` |
| Old receipts; a retry pays once | `revoked_key_neither_pays_nor_reads`, `each_payment_is_made_once_through_key_rotations` |
| No false `expired` | Only against mock validators, since they must lie: `retired_keys_do_not_prove` in the client's tests |
| A receipt, balance or header lies on the proved history | `path_comes_from_a_synced_validator` |
| A quorum mints and burns | `balance_that_a_quorum_minted_at_one_height`. A forged bundle: `mint_and_burn_fails_the_audit` in the audit's tests |
| The aggregate crosses the switch of circuits | `switched_ledger_audits_from_genesis` |
| New constraints | `forgeries.rs` and `mutations.rs` of circuit 2's prover, and the [review](recursion-2-review.md) |
| Release 1 continues | `ledger_killed_under_load_keeps_its_unfinalized_heights`, and [119 runs](release-1-upgrade.md) of its binary. Seeds 0 to 5 passed again at 5ae6e0d |
| A seal switches the rules | `seal_switches_the_rules_once_a_quorum_has_upgraded`, with `--features adversary` |
| Restart after lost disks, or from backups; a low height is refused | The four tests of `epochs/restart.rs` |
| Repair of the time | `members_pay_and_read_with_correct_clocks`, `nothing_is_paid_twice_while_the_clocks`, with faked clocks |
| 100 validators; 1,000 epochs | [The measurements](../docs/internals/epochs.md#measurements). The first is one run at 108fd78, and one at 933818e |
| P1 to P8 through seals | The simulator's `tests/epochs.rs`. The model check covers safety only. Colluders keep the delay bound through seals on 112 seeds each at 7 and 16 validators. P8 has known failures without seals, which seals do not cure |

## Not built

Receipts still carry the whole chain: 647 kB after 1,000 epochs.

| Option | Obstacle |
| --- | --- |
| Leave out the seals that keep the committee | Validator keys rotate as often as transfer keys, so it saves about half. Each header would have to commit to the chain |
| Carry only each signer's last approved key | It is bounded by the committee's size, but keys that were retired in different epochs would add up to a quorum |
| Refer to a chain in another file | A receipt would no longer verify from the genesis root alone |
