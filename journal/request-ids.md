# Request ids name their expiry

## Problem

The manual promises that a saved id does not execute again for 10 minutes, but voters remembered an id only until its expiry. Admission and the leader
searched their own history for the rest. If both lacked the batch, or the leader was faulty, the id paid twice. Three earlier fixes had each
closed one such case ([bug](bugs/disk-reused-request-id-pays-again.md)).

## Options

The first choice was that every voter keeps whole ids for 10 minutes, unless that doubles a wiped validator's time to vote or exceeds a voter's 500 MiB.
It does both. The load is the main job's worst: 10,000 requests a second, of 3 transfers each, on 2 million accounts.

| | Window of 2 minutes | Window of 10 minutes |
| --- | --- | --- |
| Peak memory of the ids (`measure_ordered`, with a longer retention) | 61 MiB | 239 MiB, so a voter would need 560 instead of 382 |
| Batches that a wiped validator fetches | 138 MB | 692 MB |
| State sync and recovery, three alternating runs | 5.4, 7.6 and 9.0 s | 26.8, 29.7 and 39.5 s |

The sync ran in one process on 4 shared cores at a load average near 100, with the window's constant changed. It had no network, no serving limit,
and no batches above the snapshot, which would add the same time to both columns. The longer window would also stop a start from a directory
that has lost a batch of the last 10 minutes.

Two more options were not built:

- **A certified log of ids,** apart from the batches. By calculation it needs 108 MB to sync and about 140 MiB. It needs a header field, a store, and
  its own backup, repair and restart.
- **Hashes of ids.** A public hash can be made to collide, and with secret seeds validators disagree.

## Decision

Under rules version 2 an id is the request's expiry and an 8-byte nonce. Voters already refuse a repeat until the expiry, and no batch may hold the request
after it. So an id executes once for ever, with no state. The cost is that a program that signs its own requests must change before the seal.

- A wrong id is refused like a wrong timeline, and not in the check of the form. A request that was saved before the seal keeps its receipt, and any other gets
  its statement of absence.
- A seal now drops waiting requests singly, and no longer by member, so the client library's requests stay.
- The id shows which expiry it belongs to. So `request_conflict` needs no history.
- Calls that are signed again have one expiry, and the successor of an id keeps it.

The leader's search, the watchers' exemption and the withholding at admission cannot be deleted while ledgers run rules version 1, whose earlier clients
draw random ids. They stop 10 minutes after the seal, and not at it: an id that was saved with a wrong expiry may become valid with a later one.
