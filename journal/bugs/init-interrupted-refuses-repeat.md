# An interrupted `init` refused its repeat

**Found** as a lead of a model-made test at 6685c0e, and reproduced from the files that a kill before the write of `node.toml` leaves.

**Cause.** `init` prepares `data_dir` first, and refused any that held a voting log.

**Fix.** It keeps a voting log of the same key that no validator has opened. It never rewrites one, and still refuses a directory that was opened.

**Tests:** `members_launch_a_ledger_and_trade_with_their_profiles` and `init_is_repeatable_until_a_validator_has_opened_data_dir`.
