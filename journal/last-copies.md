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

`end_to_end/storage/random_faults.rs` does the same with the binary. A preloaded library runs a ledger of four in the past, so that validator 0 can prune, and then fails, or kills the process at,
one chosen `open`, `read`, `pread`, `pwrite`, `fsync`, `fdatasync`, `rename`, `unlink`, `mkdir`, `statx` or `opendir`. Other seeds damage one or two files, and run `create`, `export` and `prune` in a random order.
Each seed whose backup verifies ends with a restart of the ledger from that backup alone, which must pay and serve the member's whole feed. Before the seeds come the faults that testers had seen only by injection.
CI runs 10 seeds. One run of 120 found nothing. On 0.5.0, the first case fails: `create`, `verify` and `restore` all exit with 0 without a deleted segment of the own log.

## Older limits

| Limit | Result |
| --- | --- |
| `prune` on a full disk freed only what the own log had | Fixed. With local archives it deletes first, and completes the log from them. Otherwise it [deletes proofs](bugs/storage-attested-prune-waits-on-full-disk.md) to make space for the log |
| A peer that never prunes filled a wiped validator's disk | Fixed: below a tenth of free space, a backfill omits what the archivists hold or `f + 1` peers have pruned. The own log then needs a refill |
| An archive that was deleted before the first manifest went unnoticed | [Fixed](bugs/storage-deleted-first-archive-unnoticed.md). The loss of an archive together with `.heights` still looks like an operator's acceptance of that gap |
| A deleted file of evidence in `data_dir` went unnoticed | [Fixed](bugs/storage-deleted-evidence-unnoticed.md) |
| A backup exited with 0 without heights that were pruned before it copied them | [Fixed](bugs/storage-backup-skips-pruned-heights.md) between two runs. A first backup starts at its `first_height` on purpose, since that is how an operator gets a smaller one. Pruning only what the last backup has was rejected: a forgotten backup would fill the disk |
| Pruning was early while a quorum's clocks were ahead | Fixed for a running validator. See below |
| An archivist can claim archives that it lacks | Open. See below |
| A faulty peer delays a wiped validator's readiness | Open. See below |

## Steps of the clock

The only time that is independent of the wall clocks is a process's monotonic time. So a node records each difference between the two, and a prune asks what the clock showed the minimum age ago.

| Option | Result |
| --- | --- |
| Require that the validator has run for the minimum age since it stored a height | Rejected by reasoning. Each wiped, restored or upgraded validator would prune nothing for 65 days, on a disk that is sized without them |
| Record the steps that a running node sees | Chosen. It costs nothing without a step, and a clock that starts behind the history and is then corrected delays no prune. One that is slow, but later than a restored backup, delays pruning by its correction, at most by the minimum age |
| Also count the time between the newest batch and a start as a step | Built in "Try a challenge of the archivists, and downtime as a step of the clock", and reverted |

The last option passes the marked test, but it cannot tell a wrong clock from a stop, a quiet ledger or a restore, so it fails both other tests of `tests/clock_steps.rs`.
On real processes, each of three set-ups that restart the validators after more than the minimum age then pruned nothing. After 25 days without a batch, a validator with a minimum age of 10 days kept 35 days of history. One that is restored from an old backup would need up to twice its disk, and `prune` would not free it.
A full disk stops the validator, whereas an early prune deletes only what is archived, and `history import` undoes it.

## A challenge of the archivists

The same commit makes a validator fetch 8 random heights that it would prune from each archivist, and ignore the claim of one that fails.

| Archivist | With the challenge |
| --- | --- |
| Claims heights of which it has no copy at all | Exposed |
| Claims archives that it lacks, and runs an ordinary validator | Believed: `archivists_without_archives_attest_no_height` still failed |

The second is the real case. A height that is about to be pruned is in every `data_dir`, the liar's included, or one request away. Until the others have pruned, an archivist that will keep the height and one that will delete it
can send the same messages, so no challenge separates them. A challenge for heights that all have pruned shows a loss only after it has happened.
The attempt would also refuse an honest archivist that has pruned its own `data_dir`, unless peers could make it seek in its archives. So it was reverted. Accidental loss is what the monthly reread covers.

## A faulty peer and a wiped validator

Once `f + 1` peers have pruned a height, a connected peer that does not supply it may be faulty, or the only holder behind a [paused link](bugs/backup-wiped-validator-ready-before-refetch.md).
Both are silent for up to the longest pause, so the validator sees the same in either case. Not waiting was the earlier behaviour, and that bug: an operator who trusts `/ready` may then wipe the only holder.
The wait is bounded, the validator votes meanwhile, and a ledger with archivists does not wait for heights that they hold. No change was built.
