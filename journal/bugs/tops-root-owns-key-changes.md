# Root or a read-only profile blocked the record of key changes

**Found by** a model-made tester. A later revocation warned that it could not be recorded for a restart.

**Cause.** `key-changes-*` followed neither rule of the profile's state.

**Fix.** It gets the owner of its directory, and that of a read-only profile is in the state directory.

**Test.** `command_of_root_leaves_the_state_to_the_owner_of_the_profile`.
