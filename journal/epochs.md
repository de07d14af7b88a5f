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
| The first leader of an epoch | The sealing leader, or the next in a fixed order | A fixed order, shifted by the epoch. A leader that could keep its term would reset everyone's timers by sealing |
| Replacing a lost admin key | A notice and seven days, or at once | At once. The same quorum can already freeze the member or certify any batch, so the delay would protect against nothing but would keep a stolen admin key alive |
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

## Not built

Receipts still carry the whole chain. Leaving out the seals that keep the committee needs each header to commit to the chain, and gives up the check of
admin signatures that stops retired voting keys from inventing a committee.

The handover is no faster. The seal's finality vote waits for its parent to be durable, which is what makes it safe to disband the committee.
