# A rotation installed a pending key that was stolen

**Found by** a model-made test of key rotation at 1c2dfb4.

**Symptom.** A refused `rotate-key` left `FILE.new` behind. A thief copied the directory, and the rotation that answered the theft installed that file.

**Cause.** The first fix still reused a key that had never been in force, unless its file was older than a revocation. A validator key has no revocation, and a copy changes a file's time.

**Fix.** Every rotation generates a key, except the claim of an admin key under notice. An earlier one moves to `FILE.new.ID`, where validators, clients and commands still find it if its change takes effect after all.

**Test.** `repeated_rotation_generates_another_key_and_the_earlier_change_still_applies`.
