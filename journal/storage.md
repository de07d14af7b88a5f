# Storage: two logs, and segments that may overlap

## The problem

Every round waits for a safety record and a block to be durable, and every height brings a 330 kB proof.
After a crash the validator must tell a torn write, which is harmless, from the loss of a vote that it
sent, which can fork the ledger. Other systems have shipped both mistakes: refusing to start on a zeroed
tail, and trimming a damaged vote.

Figures are from `cargo run --release -p silverbrook-storage --example measure`, on a 32-core virtual
machine with ext4 that other work kept at a load average of 10 to 190.

## One log or two

| Option | fsyncs before a vote | Outcome |
| --- | --- | --- |
| One log for all records | 1 | Not built. A vote behind a proof waits for its bytes, and proofs cannot be deleted without rewriting batches |
| A file for the safety record, replaced by rename | 2, plus 1 for the block | Not built |
| A voting log, a batch log and a proof log | 1 | Chosen |

The replica first had one durability watermark, which would have put the proof back on the voting path. It
now has one per lane. At the lowest load, a block of 3,000 transfers with its safety record took 0.74 ms at
the median and 6.8 ms at p99; a batch with its proof took 1.9 ms and 10.4 ms. At the highest load the medians
were 6.4 ms and 8.4 ms. The second lane saves a vote that second figure whenever the two coincide.

The proof is synced before its batch. Syncing both at once would save about half of the 1.9 ms, but a
height could then survive a power loss without its proof on every validator, and no laggard could pass it.

Files are not preallocated. An earlier probe of this disk gave 135 µs for an overwrite against 230 µs for an
append, which is nothing next to a network hop, and 100 validators must fit on one machine.

## Torn or damaged

A checksum alone cannot decide this for the last record.

- Treating every bad tail as damage is safe, but a power loss on all machines could leave more than a third
  recovering, and then no one can rejoin.
- A second fsync for a commit mark doubles the cost of every vote.
- Chosen: a watermark in another file, written after the fsync and not synced. After `kill -9` it is exact.
  After a power loss it is a lower bound. It also catches a truncated log, which a mark inside the log
  cannot.
- A stale watermark leaves a window. It is closed by making each group commit one frame: any valid frame
  after a bad one shows that the bad one was synced. Clients choose most bytes of a block and could forge
  such a frame, so the frame checksum covers a random salt and the offset.

What remains is a power loss together with damage to the very last frame.

Each start writes a new checkpoint and renames it over the log. So there is no repair in place to be
interrupted, and "no safety record" is itself durable.

## Repair by adding

The first plan truncated the history at the first bad batch. That deletes good data after it, and state
sync and backfill would each have needed their own way to splice files. A height's entry never changes, so
segments may simply overlap. Repair, sync and backfill are one operation, the rename of a finished segment,
and recovery picks the highest height that has a snapshot, the batches after it and its deduplication window.
An atomic state sync follows from this with no manifest.

A sealed segment has its heights in its name and its offsets in a footer, so a start lists the directory and
reads only the last 120 s. With 50 million transfers stored, opening took 0.15 s to 0.29 s. With 1.8 million
unexpired requests it took 0.8 s to 1.4 s. Neither includes hashing the account tree.

## Encoding

Borsh takes 27 bytes per transfer with its outcome. Varints, with the reference as a difference, take 10.2
bytes at 100 transfers per request, certificates included. One-transfer requests take 98 bytes, of which 80
are the signature and the id. A general compressor was not tried: what is left is mostly random.
