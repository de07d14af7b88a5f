# History without the member's own validator

## The problem

Feeds and statements carried no proof, so they failed while the member's validator was down. A small member's feed scanned all
history. Nothing gave balances at a past time, or found a reference.

## Trust

| Read | Option | Outcome |
| --- | --- | --- |
| Feed | A hash chain per member in the [lane table](lanes.md) | Built. Voters now need each account's owner, 2 bytes an account, to route incoming transfers |
| | A chain per range of accounts, which needs no owners | Not built. A member's accounts are in every range |
| Statement | Filter the member's feed, and prove the balances at both ends | Not built. A cold account would cost its member's whole feed, and a past balance has a proof only after the whole past tree is rebuilt, which each page of a stateless gateway would need |
| | The same answer from f + 1 validators | Built. With a fixed `to_height`, pages are deterministic. It also serves searches, single past balances, and heights from before the chains |

Agreement keeps 2f + 1 calls open, so that f silent validators cannot delay it. With 400 validators that is up to 267 copies of each
page, so the member's own validator is asked alone first. It was run with 4 validators only.

## All balances at a past height

| Option | 10 million transfers | 100 million |
| --- | --- | --- |
| Revert batch after batch from the current accounts | 3.0 to 4.0 s, in cache misses on 32 MB of accounts | Not run |
| Subtract the index's changes, which are sorted by account | 0.5 to 1.2 s | 3.6 to 4.7 s |

The guess for the first was 0.3 s. Both grow with the transfers since that height, so a ledger that sustains 30,000 a second needs
minutes for each day that it goes back. Keeping a snapshot per day would bound that, and is not built.

## A small member's feed

The index names the heights of each member's feed, so the cost is in proportion to its entries. But each entry costs the decoding
of its whole batch, about 0.25 ms with the page's lane tables: 10,000 entries among 100 million transfers take 2.5 to 2.7 s, against a
target of 1 s. The guess was 0.06 ms. Two ways to close the gap were not built: a copy of each transfer per member, which about
triples the disk use, and byte offsets of requests in the index, with reads that bypass the frame's checksum.

All figures are from `measure_lanes`, on one thread of a 32-core machine at a load average of 16 to 120.

## A small member's feed

On an idle machine, with 100 million transfers, this was the only read over its target: 10,072 entries took 1.91 to 2.01 s against
1 s (`measure_history`, the successor of `measure_lanes`; three alternating runs).

| Change | Time |
| --- | --- |
| Decode the batches of a page on 4 threads | 1.38 to 1.65 s. The guess that decoding was nearly all of the time was wrong |
| Also end a full page at a checkpoint, so that its proof replays 1 batch instead of about 20 | 0.90 to 0.95 s for 9,749 entries. A separate benchmark on another random history, not alternated: the older build could not open its files |

A decoder that skips other members' operations would save CPU instead of adding threads, but would be a second reader of the batch
encoding. It was not built.
