# State sync

## The problem

Validators delete batch proofs under the aggregate, so one that was wiped or paused for half a minute cannot
replay them. It must jump ahead, at peak load, among peers of whom a third lie, and without finalizing a
state that no proof covers.

## Decisions

**Verify everything before installing anything.** Installing certified batches as they arrive would let a
crash leave a finalized height that rests on certificates alone. All batches go into one staged segment. It
is renamed only after the snapshot with their outcomes applied has the root that the aggregate proves.

**Store the snapshot at the aggregate's height.** The first plan kept the peer's snapshot, and needed the
120 s before it for the deduplication window. The syncing validator has just computed the later state, so
it stores that. The window is then the 120 s before the aggregate, which saves up to one snapshot interval
of batches, and the read store has nothing to replay.

**Skip the snapshot when the own state is newer.** A validator that was paused fetches only the batches that
it missed. A sync that took too long is therefore followed by a shorter one.

**The window's start is certified.** A peer's word could shorten the window, which lets a request execute
twice, or stretch it to genesis. A search over certificates would take about 20 round trips. An offer
instead carries the two certificates on either side of the boundary.

**Repeat the blocking request; do not score peers.** Workers with a timeout each were the first idea. With
133 silent peers nearly every round of requests would wait for a timeout, and a peer that answers just in
time would never be dropped. Now only the request that all others wait for is repeated, to another peer,
after 250 ms.

**A snapshot comes from one peer.** Its chunks cannot be checked singly, because the server keeps no tree for
a stored snapshot. Offers from 7 peers are tried, newest snapshot first, each under a deadline and a bound
on its size. At first they were tried one at a time, so each liar cost about 18 s at 2 million accounts. Now the next
download starts after 1.5 s while the earlier ones continue, and the first valid one wins: six liars delay the honest
download by 9 s (from the constants, not measured). The price is up to 7 partial snapshots in memory. Subtree roots in the snapshot would allow
several sources, and are the next step if that matters.

**Serving favours the peer that has used least.** The total is 16 MB/s, and one peer gets 256 MiB at once and
about 4 MiB/s after that. If 133 peers all draw on one server, an honest one gets an equal share after its
first few responses. It then takes batches from many servers, but a snapshot is slow, and succeeds only as
its timeouts grow. This case was not measured.

## Measurements

Four validator processes on one 32-core machine at a load average near 80, 200,000 accounts, 10,000
transfers a second, `proof_margin` 32. One run each:

| Case | Heights | Sync | Ready, from its start or resumption |
| --- | --- | --- | --- |
| Paused for 45 s; no snapshot needed | 431 to 696 | 1.3 s | 2.0 s |
| Wiped, as the load ended | 0 to 1,404 | 1.8 s | 4.0 s; history whole after 5.3 s |

Both then had the same balances as a validator that never failed, and their whole history verified.

The size of peak load was measured in one process, without a network or the aggregate's check: 2 million
accounts, a window of 12 million transfers, 3 million of them applied. Three runs took 4.4, 4.5 and 5.2
core-seconds on one thread, the server's reads included, for 109 MB of batches and a 20 MB snapshot. Peers
keep 256 proofs below their aggregate, about 25 s, so that leaves room. It was not run on a cluster at that
rate.

Release 2 removed the budget per peer and rewrote backfill: see [backfill.md](backfill.md).

## One sync is enough

The estimate above left no room. At 29 heights a second, 256 proofs last 8.8 s, and 100 wiped validators on 2 vCPUs each needed a median of 34 s. Two whose logs were read took 16 and 38 s for their first sync. Each then needed another, with a new snapshot
file, a new replica and a new read store. Three made six or seven in a row.

**The limit.** A wiped validator needs a snapshot, and the 120 s of the deduplication window with a valid certificate for each height, because it will serve those. With 2 million accounts and 3,530 heights of
1,035 transfers in 345 requests:

| Work | Amount | Least time |
| --- | --- | --- |
| Bytes | 137 MB of batches, from many peers, and a snapshot of 20 MB from one | 1.3 s at 1 Gbit/s; the snapshot alone takes 31 round trips, up to 2 s |
| Certificates | 3,530 pairing checks | 3.9 to 4.7 core-seconds |
| Digests, receipt trees, decoding, the state tree and outcomes | | About 1 core-second, estimated |

That is 2.5 to 2.9 s on 2 cores. One process on 2 cores of a busy machine, which also served the requests, took 3.9, 5.0, 6.1 and 6.5 s, and 0.4 s more to recover from storage. The pairings were 55% of its profile.
So one pass was already near twice the limit, and the loss was in repeating it.

| Change | Saves |
| --- | --- |
| After a pass of over 1 s, another fetches what the aggregate has gained, with the state in memory. It stops when a pass is no shorter than the last | Every later sync. The margin of proofs has to cover only the last pass and the rebuild, whatever the number of accounts |
| The read store takes over the synced state | Reading and hashing the snapshot again, on one thread |
| No snapshot if the own height is inside the window | 20 MB and the whole tree for a validator that was cut off for under 2 minutes, since it needs every batch anyway |
| An aggregate is verified only if it is the highest so far | Up to 6 of 7 checks of 20 to 40 ms in each pass |
| The tree is hashed on the verifying threads | It ran on one |

Each pass checks its root against its aggregate before it installs anything. Only the first writes a snapshot. These changes were not timed one by one.

**Certificates are checked together.** Those of one response and thread share a final exponentiation, with a random weight of 128 bits each, through blst's own function. Certificates of earlier epochs are still checked
singly. The sync above with its recovery took 7.8, 6.4 and 7.5 core-seconds before, and 5.2, 5.2, 5.2 and 4.8 after, side by side on a busy machine. Backfill gains the same.

**Not chosen.** A larger `proof_margin` only moves the limit, and 30 million accounts pass any affordable one. Checking only the last certificate and the hash chain would halve the CPU time, but would store
signatures that a faulty peer has chosen, and later hand them to clients.

**With 30 million accounts.** `scripts/bench-catch-up 30000 122 50 --accounts 30000000 --set storage.snapshot_interval_heights=1500`, one run on a 32-core EPYC: the wiped validator synced 980 heights in passes of 3.3 and 0.2 s,
voted 7.9 s after its start, and was ready after 8.2 s. The replay agreed. The ledger made only 10 heights a second and had no snapshot yet, so the download of a snapshot of this size is unmeasured.
