# Last copies

Model-made testers ran 160 faults against a pruning ledger and lost nothing. Their reading then found a dozen ways in which the storage tools
deleted the last intact copy, or exited with 0 on an incomplete one. All had one of four causes, so each got one rule.

| Cause | Rule | Where |
| --- | --- | --- |
| A file was read once, or only its header | An archive counts for 28 days after it was read | `archive_export.rs` |
| An absent directory was a new one | `data_dir` records the paths that it has used | `outputs.rs` |
| A read error led to a rename or a deletion | Copy first, delete nothing unread, and read a renamed file again | `own_log/`, `scan.rs`, `backup/merge.rs` |
| Each command had its own list of checks | One inspection, which asks for heights and not for file names | `backup/inspection.rs`, `own_log/files.rs` |

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to recognize an absent volume | A record in `data_dir`, written at the first use | A marker that a separate command creates breaks the manual's first run. A device number changes between mounts |
| If that record cannot be written | A warning | Failing would prevent the export that frees a full disk |
| Whether `EIO` is corruption | It is, but nothing is deleted for it | If it never were, one bad sector would fail every backup until an operator deleted the file |
| When an archivist withdraws its claim | At any failure except a gap in its own `data_dir` | At any failure. That was tried: an archivist with intact archives and one lost segment stopped all pruning, and `validator_prunes_nothing_while_its_own_log_has_a_gap` failed |
| What `refill` does with archives above the history | It writes their pages | Exiting with 1 would fail for every stopped validator. Ignoring them is the false success of a validator that was offline while its peers pruned |
| An own log whose heights no archive has | `history refill --accept-history-loss` records them, and backups copy that record | Without it, every backup of that validator fails for ever, which hides new faults |
| The format version | 6, for the operations and seals of rules version 3. A backup of format 5 does not name its member, so it needs any one member's complete log | |

## The cost of rereading

A reread checks only checksums. `history export` read 258 MB of archives from the page cache in 0.05 to 0.13 s, with at most 0.05 s of CPU
(three runs, a debug build on a busy 32-core machine), so the volume sets the speed. The other figures are computed, for 30,000 transfers/s all year.

| Transfers | Bytes each | Archives after a year | Mean read rate, once in 28 days | Share of one core |
| --- | --- | --- | --- | --- |
| Without keys or references, as measured in that archive | 23.5 | 22 TB | 9 MB/s | 0.2% |
| With both, at most the figure for `data_dir` with its index | 112 | 106 TB | 44 MB/s | 0.9% |

Checks expire in the order of the exports, so each hourly run rereads about 1/670 of the directory. The first run after an upgrade or a copy reads all of it,
which takes 31 hours for 22 TB at 200 MB/s, and those checks expire together again. Such a run delays the next export and prune, and after a start the claim. A stop keeps the finished checks.

## Seeded tests

`tests/random_faults.rs` has a seed for each file of a pruned validator, its backup and its archives, which corrupts, truncates or deletes it, 25 seeds that do so to two files,
and 80 cases in which one or two consecutive reads or writes of a command fail. After each command, every height that was readable must still be,
a successful `create` must verify, a verified backup must restore, and a restored one must start alone with its member's whole feed.
With the check of the own log removed, the seeded damage first passed, because a second fault hid the one that mattered. So each file is now damaged alone too.
They call the commands' functions, and start no process.

## Older limits

| Limit | Result |
| --- | --- |
| `prune` on a full disk freed only what the own log had | Fixed for local archives: it deletes first, and completes the log from them. A validator that relies on archivists has no other source, and still waits |
| A peer that never prunes filled a wiped validator's disk | Fixed: below a tenth of free space, a backfill omits what the archivists hold or `f + 1` peers have pruned. The own log then needs a refill |
| An archive that was deleted before the first manifest went unnoticed | Fixed between two archives. A deleted first one cannot be told from heights that were pruned before the first export |
| A deleted file of evidence in `data_dir` goes unnoticed | Open, and not tried. A backup that has had the file notices it |
| Pruning is early if the ledger's time and the local clock are both wrong | Open, and not built. Only the process's own running time is independent of both clocks, and it would have to be stored across starts. A validator that was stopped or restored would then keep old heights for 65 more days, on a disk that was sized without them. Early pruning deletes only what is archived |
| An archivist can claim archives that it lacks | Open, and not built. A challenge before a prune asks for heights that the liar still has in `data_dir`, or can fetch from any peer, so it passes. A challenge for older heights shows a loss only after the other copies are gone. Proof of storage needs a copy that is encoded for each archivist |
| A backup exits with 0 without heights that were pruned before it copied them | Narrowed: it now needs the own log of those heights, and other members' transfers are in the archives that allowed the prune. A flag would fail the first backup of every pruned validator. Pruning only what the last backup has would let a forgotten backup fill the disk. Neither was built |
