# Named runs instead of guessed identity

**Problem.** [Row keys](row-keys.md) took a row's contents for its identity. A model-made review paid 650 of a month's 2,650, because the rent
equalled last month's, and paid 6 of 10 rows again after a spreadsheet had saved the file. Both exited with 0. No normalization cures both:
equal rows may be new, and changed rows may be old.

**Decision.** Identity (a run's name, a row's id) alone says that a row is paid. Resemblance only refuses. So a wrong rule of resemblance
costs a flag, or misses a clerk's mistake, but never skips a due row.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| The rerun of an unnamed, unfinished file | Refused, with the generated name | Resuming it: next month's run of a standing order looks the same |
| Equal rows under two names | Refused | Always paying: two clerks rarely pick one name. Paying if the names differ only in numbers or months (3b6eb14), which spared scheduled jobs `--repeat`: `run-1` then `run-2`, and February's file under March's name, paid every invoice twice |
| A file and a `transfer` of one invoice, in flight together | Both carry a key of the payee and reference. That halves the rows of a request, so 64 are in flight | One of the run's guard keys on each `transfer`, with which a stream of transfers starves a run. A row key without the run's name, which an in-flight request of format version 2 lacks |
| A payment behind a newer row with another id | The index separates payments by their kind of identifier, and a search skips its own kind | Ending the search at that row, which hid the older payment |
| References that a spreadsheet rewrites | Classify a reference as stable or not. Only two stable ones tell equal amounts apart | Normalizing, which misses dates. Matching every equal amount, which refuses `INV-2` after `INV-1` |
| What earlier payments are compared | The member's feed, joined with the lane by position. It covers release 1, format version 2 and gateways alike | Contents in the annotation: 32 bytes hold no linked group, and no older payment has them |
| The local index | SQLite | The fjall key cache. One process locks it, so a second command rebuilt it from the whole history, and each start replays its journal |
| Two clerks at once | 64 guard keys: a plan's first request has all, each later one has one | Row keys alone, which differ once a file is re-saved. One guard, which allows one request in flight |
| A file of rejected rows | Generated ids, and the height at which it was written | Ids alone: a row corrected in the whole file gets another id, and is paid again from the rejected file. The height alone: of two equal rows, the paid one is taken for the rejected one |
| A keyless `transfer` | Equal calls share a key, and the host records which results it has reported | `pending/`, where losing a file paid twice. Now losing one only refuses. Refusing all equal transfers breaks scripts |
| Equal transfers on a devnet, after one timed out and then executed | One refusal, after which they pay again | Refusing until a flag decides, as with a profile: a script that probes through an outage then fails for ever |
| Pruning | A host that missed pruned payments refuses. Each command also records the summaries of up to 150 runs again, each with its 4 lowest fingerprints of a kind | Keeping the lane for ever on validators, which changes storage, backups and state sync. Trusting those samples, with which a new host paid an invoice that an old host refused |

Rows without an id keep the keys of format version 2, so a request that was in flight at the upgrade excludes the new one.

## What the model of clerks found

The test passed 150 seeds before it found any of the last four. 4,500 seeds, with 713,448 commands, now pass. Besides its seven planted
bugs, it caught each of six mutations of the crate: five within 3 seeds, and the reuse of a paid row's key only at seed 144.

| Seed | Fault | Repair |
| --- | --- | --- |
| 11 | Of two concurrent `--repeat` on one host, the second planned again after the first had reported | A run counts as reported only if it ended before the command began |
| 191 | The advice for retrying a repeat included `--repeat`, which hid an invoice that `transfer` had paid since | Advice never adds it unasked |
| 889 | A row was paired with an older run by its reference, which hid a newer repeat that had lost the column | That check takes the newest result of every search |
| 1375 | Not a failure itself, but it showed that an old file of rejected rows may miss a pruned run's samples | Such a file is refused |
| 494, 1874 | A refusal quoted the amount due while runs were unknown | Unknown runs are reported first |

Three failures were the model's: two jobs drew one reference, an expired request counted as no progress, and the clerk forgot a second run
of one job. One was real: a gateway's payment was not matched to a row that had lost its reference. It now is, if that reference is a text.
Matching all programs' payments by amount would refuse most files of a member that trades all day, or that has run `bench`.

Wrong guess: that a `transfer` with a reference should resemble a bare one of the same amount. An unrelated test did just that, as scripts
will. It is now refused only if this host has not reported the bare one.

Wrong guess: that a number which looks rounded to 15 digits may stand for any reference. `fault-test payments`, whose references are random
64-bit numbers, then had new files refused. Such a number now resembles only those with its first six digits.

Wrong guess: that missed history puts every `transfer` with a reference in doubt. `fault-test payments` with 7 validators then had three
UUIDv7 keys refused that were created after the prune. A key's time now bounds that check.

## Not detected

- A gateway call for an invoice that a file has paid. See below.
- A keyed payment with a numeric reference or none, and then a row for it without a reference.

## A key and a row for one invoice

The two are in different lanes, so at first no guard key excluded one by the other. [Row guards](bugs/row-in-flight-in-two-lanes.md) came later.

| Order | Result | Why |
| --- | --- | --- |
| A key, then a row; or a row, then `transfer --key` | Refused | The command has the feed in its index |
| A row, then a gateway call | Both pay | A key is an explicit identity, and a program has nobody to choose a flag. Programs also repeat a reference under new keys, as partial fills do |
| In flight together | Both pay. The later command names the other payment and exits with 1 | It indexes the feed after its receipt, so it sees whatever was saved before. Over 200 seeds, each double payment was reported, and nothing else |

Rejected without building: one key window for both lanes, with a reference's guard key on keyed calls. That changes a rule of validity, each
writer would have to follow both lanes before it raises `checked_height`, and a gateway's calls with one reference would exclude each other.
A reservation in the lane of rows needs a request with an operation, which every statement's reader would see in the feed.

## Cost

4 validators of 3df3f67 on 6 cores, with a batch interval of 1.28 s, on a host with a load average of 45 to 100.

| | 3df3f67 | Now |
| --- | --- | --- |
| 3 rows, alternately | 0.53, 0.46, 0.38 s | 0.19, 0.47, 0.40 s |
| 20,000 rows, alternately | 2.8, 4.7, 4.8 s | 5.3, 5.7, 4.9 s |
| 1.3 million rows, once each and under different load | 265 s, 50 s of CPU, 1,349 MB | 156 s, 21 s of CPU, 776 MB |

The middle size is slower by one batch, because the first request goes alone. Of the 156 s, 15 s index the run afterwards, so that the next
command takes 0.6 s and the host keeps the rows when validators prune them.
