# A member without its host and validator key could not approve a restart

Found by a model-made test of restarts at b2454a3.

**Symptom.** After `rotate-key --by-quorum` on a new host, `init --recover` failed for lack of `validator.key`. So the member had no `node.toml`, which `approve` needs.

**Cause.** The new key stays in `validator.key.new` until the restart is in force, and `init` read only `validator.key`.

**Fix.** `init --recover` reads the pending key if `validator.key` is absent, as the validator does. The operator's guide gives the order of the steps, and says which file holds the key after a repeated `rotate-key`.

**Test.** `member_that_lost_its_host_and_validator_key_restarts_with_a_pending_key`.
