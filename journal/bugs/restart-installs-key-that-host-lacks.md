# A member approved a restart with a validator key that its host lacks

**Found by** a model-made reading of restarts, and reproduced on a devnet of 8d311ee.

**Symptom.** `change approve` passed, and is final. The validator could not start after the restart, and the ledger may have needed its vote.

**Cause.** Only `change apply` looked for the key of `--replace-key`.

**Fix.** `approve` refuses, before it records anything, unless the member's new key is beside `key_file`.

**Test.** `restart_that_installs_a_key_which_the_host_lacks_is_not_approved`.
