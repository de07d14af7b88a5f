# The history index

## The problem

A statement page must take at most 50 ms with 50 million transfers stored, with opening and closing
balances, and a request must be found by id at any age. All 400 validators pay for the index, each within
half a core, so the budget was about 1 µs per transfer and nothing on the voting path.

## Options

| Option | Outcome |
| --- | --- |
| An embedded key-value store, two writes per transfer | Not built. 200,000 random writes a second at peak, with a second log and its own fsyncs, for data that can be recomputed |
| One index file per segment | Not built. 64 MiB is about 200 s of history, so a look-up by id would open 400 files per day of history |
| Sorted runs, merged in tiers, with one entry per (account, batch) | Chosen |

An entry names a batch and not a transfer, so a hot account costs one entry per batch, and the index takes
5.7 bytes per transfer (12.5 with one-transfer requests). The price is that a page decodes whole batches.

Balances could be stored in the entries, but the indexer would then need the accounts, and could not start
in the middle of history after a state sync. Entries hold the net change instead, and each page starts with
the sum of all earlier changes in its file. The change over any heights is the difference of two such sums,
and a balance follows backwards from the current, certified one.

The member feed has no index. Under load nearly every batch concerns every member.

A query indexes the newest batches itself if the background thread is behind. So the writer signals nobody,
and an absence is never reported from an index that lags.

## Measurements

`cargo run --release -p silverbrook-storage --example measure -- DIR`: 2 million accounts, Zipf 1, batches of
3,000, files in the page cache, on a 32-core machine that was busy with other work.

A page ends early after a fixed amount of decoding. The worst accounts are those in the middle, which have
one transfer in each of many batches:

| Budget, in operations | Transfers per request | Slowest account, p50 | Slowest page |
| --- | --- | --- | --- |
| 600,000, a request counting 4 | 100 | 28 ms | 32 ms |
| 400,000, a request counting 4 | 1 | 37 ms | 67 ms (load average 170) |
| 400,000, a request counting 10 | 100 | 18 ms | 26 ms |
| 400,000, a request counting 10 | 1 | 8 ms | 11 ms |

The runs with 100 transfers per request stored 50 million transfers, the others 10 million. The hottest and
the coldest accounts take 1 to 3 ms. A page of a middle account covers about 110 batches.

The first merge used a heap of iterators. A profile of 400 validators showed it at up to 0.03 core each. The
heap moved large cursors, and every entry travelled in a `Result` with a large error type. CPU time per
transfer, one run each, side by side at 20 million transfers:

| Version | Index and flush | Merge | Look-up in the window, p50 |
| --- | --- | --- | --- |
| Heap, entry by entry | 324 ns | 400 ns | 180 µs |
| Whole pages, concatenated and sorted with the stable sort | 194 ns | 219 ns | 139 µs |
| The same, merging at least 8 runs and not 4 | 204 ns | 127 ns | 200 µs |

A test then showed one-page runs between the full ones. The indexer works newest first, and flushed as soon as
the buffer was full, in the middle of the few batches of one poll. It now finishes them first. The table is
from before that change.

The last version is 0.01 core at 30,000 transfers a second. Merge cost grows with the logarithm of the history until
runs reach their cap of 4 GiB. Past that, a look-up by id with no time bound visits one more run for each
4 GiB of index. Retries and absence statements are bounded by their expiry, and do not.

## Comparison with fjall

The key cache uses fjall 3.1, so it could have replaced this code at no new dependency. A throwaway program wrote the account entries of
20 million transfers into one keyspace with default options: batches of 3,000, 2 million accounts, log-uniform ids as an approximation of
Zipf 1. That gave 24.5 million entries, each with an 8-byte key and a 2-byte value. CPU time includes compaction until idle. Three runs
each, alternately, on four cores of a machine with a load average near 100:

| Store | CPU per transfer | Bytes per transfer |
| --- | --- | --- |
| fjall, one write batch per height, no fsync | 5,060 to 5,260 ns | 13.1 |
| fjall, sorted ingestion of 128 heights at a time | 950 to 1,070 ns | 12.6 to 12.8 |
| Sorted runs, from the tables above and not run again | 331 ns | 5.7 |

The load inflates fjall's times by an unknown factor, but not its sizes. Its entries also lack the running sums, so a past balance would
need a scan of all of the account's later entries. Ingestion would keep our buffer and its sort. The sorted runs stay. Reads were not compared.
