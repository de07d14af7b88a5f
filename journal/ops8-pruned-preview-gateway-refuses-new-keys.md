# A gateway of the preview refused every new key after pruning and an upgrade

**Found** by a model-made test of upgrades at 6685c0e. The gateway had missed no key.

**Cause.** At its first start, the preview recorded all time before its key retention as a gap, even on a new ledger. Later releases refuse unknown keys after a gap of any age. They read the gap to close it, which fails once the member's first key is pruned.

**Fix.** A cache of an earlier format drops a gap that ends before 2027-01-08, because no build put a key on the ledger before that day.

**Limit.** If the preview's first start was more than its key retention after that day, the gap may hold keys, and the refusal is right. Import the archives on one validator, or give `--ignore-pruned-keys`.

**Test:** `gateway_of_the_preview_pays_new_keys_after_its_ledger_is_pruned`, `legacy_cache_keeps_only_a_gap_that_can_have_a_key`.
