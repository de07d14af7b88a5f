# A member cannot approve a restart that discards the rotation of its admin key

**Found** as a lead of a model-made test at 6685c0e. `approve` answers that the key is no member's admin key.

**Cause.** The kept history names the old key, and the rotation has replaced its file.

**Open.** No code was attempted. Accepting the new key needs the discarded seal, which may be lost with the disks, and a new rule in every verifier of a restart. Keeping the old key beside the new one
would keep a retired secret on disk. A backup of `data_dir` after the rotation avoids it.

**Test:** `member_approves_a_restart_that_discards_the_rotation_of_its_admin_key` is a known failure.
