# One check for every way to pay

## Problem

The three rules held in 620 comparisons with a model, but each entry point assembled the checks around them. Model-made testers paid an invoice twice in 13 ways.
Most had one cause: something that a host could not see counted as "no match". That was a gap in the history, a height that it had not reached, an index that another command was rebuilding, or a name in the other lane.

## Decision

`PaymentCheck` in `crates/member/runs/src/check.rs` decides for `submit`, `transfer`, `open-account`, `grant` and `/v1/runs`. Its view has an end, an epoch, a count of the index's deletions, and its gaps.
Each rule states from when it needs history, and any gap after that refuses.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A consistent index | A snapshot counts only at the deletion count of its synchronization | Clearing a gap only after its heights are stored leaves the same race for a restart's deletions |
| The end of the view | A quorum confirms it, only if programs' payments are compared | Always confirming would make `--repeat` and the retry of a paid run wait for a quorum, although the payment lock covers them |
| References | If one payment is a row, both are compared as a file reads them | Keeping `4711.00` in files changes the identity of paid rows. Searching for each row's original text too loses that text in a file of rejected rows |
| A gateway's ids under a saved key | Compared with the index | Adding them to the content digest makes every earlier retry a conflict |
| A debit's class | Without a key | As a keyed payment, it would not match `transfer --key` |
| Keys of programs as names | A repeat reads the keys of the heights in which a program may have paid one of its rows | A key cache makes a host's first `submit` read every key of the member |

**A wrong guess.** The first migration read the keys of stored calls again, and treated a gap in that read as harmless. A tester paid a name twice through it within minutes ([the bug](bugs/tcore-migrated-index-repays-pruned-name.md)).

## Cost

- Without a quorum, `submit` and a `transfer` with a reference send nothing. Each waits for one confirmation, which with more than 16 validators is a placeholder's whole latency. That was not measured.
- `/v1/runs` with ids updates its index once more before it answers.
- A host that lacks pruned payments refuses more: also repeats with a name or an id.
- The payment index has format 6, and a validator rebuilds its own index once.

`POST /v1/runs` with 1,000 new rows with strict ids, on 4 validators on 4 cores of a busy machine (a load of about 100 on 32 cores), development profile, 7 runs each:

| Earlier payments of programs | Amounts that they had paid, s | Other amounts, s |
| --- | --- | --- |
| 100,000 | 0.30 (0.26 to 0.59) | 0.30 (0.22 to 0.65) |
| 3 million | 0.80 (0.60 to 1.07) | 0.76 (0.70 to 1.24) |

The hits no longer cost anything; at 798aa2b0 a tester had measured 0.18 and 1.9 s on an idle machine. The time includes the payment itself. It still grew by a factor of 2.7, where the aim was 2 at 9 million payments.
The next section has the present figures.

## The own validator

Two limits came from storing no payment of a program. The validator's search has no proof, so an omitted payment was paid again. And once such a payment was pruned, a host could not pay without that validator.

A first prototype stored those payments whole, from up to 16 pages of the verified feed in each check. It was dropped. The index grew by about 180 bytes for each payment, a check stored only 404 of 2,000 payments before its limit,
and stored payments no longer counted as unchecked, so nine other tests failed.

**Decision.** A host reads the whole verified feed once, and stores only 6 bytes for each of a payment's two fingerprints, in sorted segments of up to 131,072 entries or one day. They prove the absence of a match.
For a hit, the validator's search remains as a shortcut: a match that it names can only refuse or hold a row. If it names none, the check reads that segment's heights from the feed.

| Option, compared by estimate | Why not |
| --- | --- |
| The existing B-tree of fingerprints | About 25 bytes for each entry, and every large update rewrites all of its pages |
| 4 bytes for each entry | About 12 false hits in a check of 1,000 rows after 9 million payments, each a read of a segment |
| A limit on the pages of one check | The validator would stay trusted for exactly the members with the most payments |
| An index that the header commits to | It changes the rules, and does not help after pruning |

**Cost.** A host's first check reads all of the member's feed, and each later one what is new, including the member's own runs a second time.
Files of 1,000 new rows with strict ids, on 4 validators and the same 4 cores as other tests, with a load of 105 to 127 on 32 cores. This design is a development build, and the earlier one a release build.

| Earlier payments of programs | `POST /v1/runs`, median of 7, s | First `submit --dry-run` of a host, s (CPU) | The same before, s | Its next two, s | The same before, s | Index, MB | Before, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 0.41 (0.28 to 0.63) | 0.59 (0.36) | 0.30 | 0.07, 0.09 | 0.11, 0.17 | 3.3 | 2.1 |
| 1 million | 0.32 (0.28 to 0.43) | 6.0 (2.3) | 0.53 | 0.10, 0.10 | 0.19, 0.16 | 15.5 | 4.0 |
| 3 million | 0.65 (0.39 to 0.88) | 17 (7.6) | 0.88 | 0.15, 0.16 | 0.34, 0.38 | 40 | 5.7 |
| 9 million | 0.57 (0.50 to 0.85) | 47 (19) | 0.77 | 0.28, 0.23 | 0.30, 0.24 | 83 | 7.4 |

So a gateway's file takes 1.4 times as long after 9 million payments as after 100,000, in one series. That includes the payment. The check alone, as a dry run shows it, takes three times as long, because it scans every segment: about 20 ms for each million.

## Buckets

The scan was the whole difference: a check read, copied and checksummed every segment, which was 104 MB after 9 million payments. It also searched them for the fingerprints of ids, which no program has.

**Decision.** Older segments are merged into 65,536 buckets by the first two bytes of an entry. Those bytes then hold the segment's number, so a hit still names its heights. A row with a strict id reads two buckets.
A merge rewrites all buckets, so it waits for 4 MiB of new entries, or a 32nd of the buckets.

| Option | Why not |
| --- | --- |
| A faster checksum, or a memory map (estimated) | Still linear, and about 40 ms at best |
| Tiers of sorted runs, as in an LSM tree (estimated) | Fewer writes, but each tier costs another 2,000 reads |
| A filter beside the segments (estimated) | Twice the size, and each hit scans everything |
| A merge in one transaction (built) | It locks out a gateway's look-ups for as long as the whole index takes to write |
| One merge after the first read (built) | The file keeps the freed pages: 233 MB |

`submit --dry-run` of 1,000 new rows with strict ids and amounts that programs had paid, on two ledgers of 4 validators. 21 alternating runs each, on 4 cores of a machine with a load of 115 to 150.
The earlier design is a release build, and this one a development build.

| Earlier payments of programs | Before: median, ms | With buckets | Index before, MB | With buckets |
| --- | --- | --- | --- | --- |
| 100,000 | 30 (23 to 50) | 29 (25 to 53) | 1.2 | 1.2 |
| 9.1 million | 175 (157 to 231) | 48 (39 to 70) | 104 | 153 |
| Ratio | 5.8 | 1.65 | | |

Three series of earlier versions of the buckets gave 1.6, 1.6 and 1.3. In all, under 1 MB was unmerged; a full 4 MiB would add about 7 ms. A host's first check took 28 s instead of 23, one run each.

**Cost.** The index is up to half larger. Each entry is written about 33 times, and as often to SQLite's journal. A check still grows with the history, but reads only about 6% of what it did.

**What remains.** A host that pruning has overtaken still needs its validator.
