# A gateway of the preview refused every new key after pruning and an upgrade

**Found** by a model-made test of upgrades at 6685c0e. The gateway had missed no key.

**Cause.** At its first start, the preview recorded all time before its key retention as a gap, even on a new ledger. Later releases refuse unknown keys after a gap of any age. They read the gap to close it, which fails once the member's first key is pruned.

**Tried and undone.** A cache of an earlier format dropped a gap that ended before the day of the first build with keys. That passed the test, but it rests on the calendar: on a ledger whose clocks were ever set back, such a gap holds keys, and dropping it pays them twice. A refusal with a way out is the smaller fault.

**Open.** After pruning, neither the cache nor the ledger shows that the member had no key in the gap. Import the archives on one validator, or give `--ignore-pruned-keys` if this gateway has run since the launch.

**Test:** the known failure `gateway_of_the_preview_pays_new_keys_after_its_ledger_is_pruned`.
