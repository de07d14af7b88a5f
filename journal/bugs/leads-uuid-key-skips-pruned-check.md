# A new UUIDv7 key skipped the check of pruned payments

**Found** by a model-made tester at 798aa2b0. `transfer` paid a reference again that a file had paid in history that its host could not read.

**Cause.** The key's date bounded the search for the reference.

**Fix.** It bounds only the search for a run with that name.

**Test:** `payments::duplicates::table_holds_on_a_pruned_ledger_and_pays_nothing_without_the_own_validator`.
