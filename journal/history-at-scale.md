# History that stays usable for years

**Problem.** Closing balances undid every transfer since their height, `history verify` always started at height 1, and each member had to archive everything in order to prune.

## Measurements

`measure_history DIR TRANSFERS 200`: 400 members and their accounts by Zipf's law, 2 million accounts, a key and a text reference on every transfer, 600 transfers every 60 ms. Member 200 is the median one.
One run each, with the development profile and a warm page cache, on 4 cores of a busy machine. The bytes are steadier than the times.

| | 3 million transfers | 30 million |
| --- | --- | --- |
| Bytes per transfer: history, index, tables of balances | 89, 22, 0 | 89, 20, 3.3 |
| Bytes read per feed entry: from batches; from the own log; with its open page | 45,237; 5,001; 1,859 | 47,884; 617; 294 |
| Per key, likewise | 46,070; 3,873; 186 | 50,612; 501; 106 |
| Per entry of the busiest account's statement, likewise | 54,639; 5,921; 1,791 | 56,542; 2,622; 1,989 |
| Time for all of the member's keys | 57 ms for 2,478 | 29 ms for 24,728 |
| All balances, the slowest of 13 ages: without tables; with them | 0.56 s; none is due | 1.7 and 3.2 s in two runs; 0.85 and 0.76 s |

The open page holds up to 512 heights, which were read from their batches. What remained at the small size was a fixed 8 MB: one lane table, replayed from its checkpoint.
Giving readers the writer's newest table did not remove that (2,251 bytes), because the table at the end of the last closed page is needed too. With both, a feed entry takes **170 and 136 bytes**.
Another member's feed still takes 47 to 58 kB an entry. A batch is one frame with one checksum, so reading a part needs a new format.

## Past balances

Keeping every n-th snapshot fails on a wiped or restored validator, and would put thousands of files into recovery and backups. So tables have their own directory, and a background task derives them, also backwards through backfilled heights.
Their distance is in bytes of history, because that predicts the time to undo it. Tables alone do not bound a read: an index file of up to 4 GiB is sorted by account, so undoing any part reads all of it. Each step therefore picks the cheaper of the index and the batches.

## `history verify`

A checkpoint holds the state and both windows, so a later run needs no earlier archive. Keys are compared within a retention period, in files by period and digest, and a partition that exceeds 256 MiB is split again.
Signatures and history leaves of 64 heights are checked in parallel, beside the tree and the lanes, while the next heights are decoded. The tree is still updated height by height.
**No gain in wall time was measured:** 1.8 million transfers took 4.4, 2.6 and 2.5 s, against 2.5, 2.7 and 2.2 s before, on 4 cores that other work occupied. Ranges that each start from their own state would scale further.

## Archivists

An archivist's claim travels over the authenticated peer link and is never forwarded, so it needs no signature. It names a header, which the asking validator compares with its own history.
It covers only archives from height 1 that the archivist has read back and linked, and is withdrawn when one cannot be listed. With fewer than three archivists, nothing is pruned.

A wiped validator [does not prune during its backfill](bugs/attested-pruning-ends-backfill.md). Operators take its readiness as the sign that the next validator may be wiped ([bug](bugs/backup-wiped-validator-ready-before-refetch.md)).
So it is ready with a gap only if the gap is attested and older than `min_history_days`. Attestation alone would let a series of wipes leave recent heights only in archives.

`scripts/test_bed/measure_history.py pruning --accounts 100000 --rate 12000 --seconds 2400 --set storage.snapshot_interval_heights=30`, once, with all processes on 4 cores, the development profile and `min_history_days = 0`:

| MiB in `data_dir` after | 600 s | 1,200 s | 1,680 s | 2,160 s |
| --- | --- | --- | --- | --- |
| An archivist that does not prune | 358 | 646 | 911 | 1,161 |
| A validator without archives: its own log and index | 127 | 257 | 362 | 474 |
| All its other files | 149 | 141 | 160 | 156 |

These are the samples before each deletion of a segment of 64 MiB. The own log is large because the member is one of four. The shared cores saved only 24.0 of the 28.8 million transfers that were offered.

## Rereading backups and archives

Rereading is how an update finds and repairs silent damage, so it stays the default. With `--recheck-days`, a record of each file's length, change time and last check lets a run skip it.
A run takes the record away first, and writes it only if it has found no defect. A file that changed within 2 s of the run's start is not recorded, because a second change could keep its stamp. So a new file is read in two runs.
