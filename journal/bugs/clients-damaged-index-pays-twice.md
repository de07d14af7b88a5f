# A flipped bit in the payment index paid a run again

**Found** by a model-made test of the clients at 9e58f39. With one bit changed in `index.sqlite`, a named run paid its row a second time.

**Cause.** SQLite has no checksums, so a damaged entry read as absent.

**Fix.** Each value has a checksum, a run's rows are compared with its summary, and each range of fingerprints has a sum that a search
verifies (`integrity.rs`). Damage stops the command and deletes nothing, since the index may be the only copy of pruned payments. SQLite's
checksum extension is not in the bundled library, and hashing the file would cost its whole size at each command. The costs are with [those
of the comparison](files-reference-punctuation.md).

**Test:** `retries::no_flipped_bit_of_the_index_makes_a_paid_row_due`.
