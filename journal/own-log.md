# A validator keeps its own member's history

## The problem

Pruning made a host's cache the only record of a member's keys. The code then reasoned from gaps and from the dates in UUIDs, and six known issues
came from those rules, one of them a second payment. Separately, a read of one member's feed decoded every batch in which it had an entry.

## Options

| Option | Result |
| --- | --- |
| More rules about dates | Each earlier rule had closed one case and opened another. A date is the caller's claim |
| Write the member's links when a height is finalized | A third write on the path of a receipt. Not built |
| A third `HeightLog` | An entry for every height, also for an idle member, and no place for a page's proof. Not built |
| Immutable segments of certified pages, written in the background | Chosen |

Segments may overlap, so a prune in another process completes the log itself, without a lock or a wait for the validator. Archives refill it
through the same writer. The writer replays the lane table, and verifies each page as a client does before it stores it.

The search for payments is a second instance of the history's index. Its keys are hashes of payee and reference, or of payee and amount.
Keyed and keyless payments have separate keys, so that many matches of one kind cannot hide one of the other.

## What was not obvious

- The kept history serves a chain only from its first checkpoint, so the log must reach that height and not just the first kept one.
- A restart drops a page that ends above it. If that page also held pruned heights they would be lost, so a prune writes one that ends at its checkpoint.
- A prune must work on a full disk, where it cannot write pages. It then deletes only what the log already has.
- The client left a validator that returned a short page. Only the own validator has the next one, so it is exempt.
- The client found the first kept height by asking for member 0's feed, which validator 0 now always has.
- A gap was cleared before the lane was read again. That was safe only at a start. A running gateway keeps the gap until it has caught up.

## What remains of dates

A cache scans UUIDv7s in the order of their dates to drop old results, but keeps each key. A date still adds refusals in two places where no record
exists: under `--ignore-pruned-keys`, and for payments of release 1, which put no key on the ledger.

## Measurements

`measure_history DIR 9000000 MEMBER`: 3,000 batches, 400 members by Zipf's law, numeric references, a warm page cache. One run each of the
development profile, on 4 cores of a busy machine, so the bytes are steadier than the times. "Before" is the same build before the log is started.

| Read | Entries | Before | After |
| --- | --- | --- | --- |
| Median member's feed | 15,043 | 1.51 s, 353 MB | 0.18 s, 11.6 MB |
| Its keys | 7,449 | 0.73 s, 237 MB | 0.04 s, 6.3 MB |
| Largest member's feed | 1,984,121 | 11.05 s, 891 MB | 1.14 s, 262 MB |
| Its keys | 1,052,643 | 1.73 s, 245 MB | 0.26 s, 50 MB |
| Search for 2 rows, median and largest member | | | 40 ms and 2 ms |
| Search for 500 rows | | | 51 ms and 246 ms |

The median member's whole log has 1.3 MB. Most of its reads are the newest batches, which have no page yet, so that cost does not grow with the
history. The largest member's log has 155 MB, and its index 6.8 MB. Building a log took at most 1.3 microseconds for each of the ledger's transfers.
Its effect on the latency of finalization was not measured. The writer shares no lock with an append beyond one copy of the account owners.
