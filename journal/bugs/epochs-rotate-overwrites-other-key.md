# A rotation destroyed another key

**Found by** a model-made test of key rotation and membership at 9e58f39.

**Symptom.** `rotate-key` overwrote an admin key that was given as `--key-file`, and a successor's own transfer key when it took over another member's accounts.

**Cause.** The pending key was renamed over its target without reading the target. A profile supplies its own key files for every `--member`.

**Fix.** `PendingKey` owns the replacement for `rotate-key` and `change apply`, under one lock. Before a change is written or sent, and again before the rename, the target must be absent, empty, or a key of that role that this member has had. A pending key of another member is refused too.

**Test.** `rotation_replaces_only_a_key_of_its_own_member_and_role`.
