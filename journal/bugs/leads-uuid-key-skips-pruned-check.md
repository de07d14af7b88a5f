# A new UUIDv7 key skipped the check of pruned payments

**Found** by a model-made tester at 798aa2b0. `transfer` paid a reference again that a file had paid in history that its host could not read.

**Cause.** The key's date bounded the search for the reference.

**Fix.** It bounds only the search for a run with that name.

**Test:** `payments::duplicates::retries::new_uuid_key_waives_no_pruned_history`.
