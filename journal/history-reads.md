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

### In the storage layer

On an idle machine, with 100 million transfers, this was the only read over its target: 10,072 entries took 1.91 to 2.01 s against
1 s (`measure_history`, the successor of `measure_lanes`; three alternating runs).

| Change | Time |
| --- | --- |
| Decode the batches of a page on 4 threads | 1.38 to 1.65 s. The guess that decoding was nearly all of the time was wrong |
| Also end a full page at a checkpoint, so that its proof replays 1 batch instead of about 20 | 0.90 to 0.95 s for 9,749 entries. A separate benchmark on another random history, not alternated: the older build could not open its files |

A decoder that skips other members' operations would save CPU instead of adding threads, but would be a second reader of the batch
encoding. It was not built.

Beside a writer of 30,000 a second, that feed took 1.03 to 1.27 s, and one with 8 in 10,000 transfers 3.9 to 5.1 s. To repeat it:
`cargo run --release -p silverbrook-storage --example measure_history -- DIRECTORY 100000000`.

## On a devnet with 100 million transfers

`scripts/bench-month-end` on an idle 32-core EPYC. The history was written in seven parts with different seeds, at 62,500 and 75,000 a
second, so its 13,189 batches are 2.5 times as large as at 30,000 a second. That makes each entry of a feed costlier. Each pair ran alternately, three times.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| Decode a page's batches on half of the cores, up to 16, instead of on 4 | A feed of 6,700 entries beside the load | 0.64 to 1.02 s | 0.43 to 0.86 s |
| | The same on the idle ledger | 0.61 to 0.82 s | 0.40 to 0.47 s |
| | Rise of the load's p99 | 6, 6 and 3% | 5, 5 and 3% |
| Anchor a past statement in the applied state, and take a past balance's owner from its page. 1 to 6 million transfers | The first `balance --at-time` after the load ends | 81, 83 and 70 ms | 37, 48 and 62 ms |
| | The slowest one beside the load | 88, 55 and 53 ms | 48, 35 and 36 ms |

The guess was that the feed would be the only miss. But the first past balance after the load took 78 to 112 ms with 100 million transfers, and
61 to 84 ms with a tenth, although the storage layer needs 9 ms. A validator without readers defers hashing for up to a second, and both the
proof of the current account and the statement waited for that. A month-end read is usually such a first read. The manual's table is from before that
second change.

Four times the threads gave 1.5 times the speed, because a page has 1,000 entries and the pages are read in series. The cost per entry is still that of
decoding a batch, so a member with 10,000 entries would miss 1 s in its worst read.
