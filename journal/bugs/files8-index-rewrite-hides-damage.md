# An upgrade gave a damaged payment index new checksums

**Found** by a model-made test of payment files at 6685c0e. After one flipped bit, the upgraded host paid an invoice again that the earlier build had refused to check.

**Cause.** The rewrite deleted all fingerprints and their sums, and computed them from the rows that it could still read. So did a restart of the ledger.

**Fix.** An upgrade only adds fingerprints. A restart deletes those of the discarded heights, and subtracts them from the sums. An index of version 3 has no sums, so its fingerprints are still replaced.

**Test:** `rewrites::lost_row_is_noticed_after_an_upgrade` and `lost_row_is_noticed_after_a_restart`.
