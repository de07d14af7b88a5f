# A read-only profile forgot its commands

**Found by** a model-made tester. With the profile in a read-only directory, a repeated `open-account` opened a second account, and a new equal `transfer` was refused.

**Cause.** Only the verified height fell back to `XDG_STATE_HOME`. The payment index and the key cache fell back to temporary files.

**Fix.** [One state directory](../profile-state.md) holds all of them. A command that can create neither fails.

**Test.** `read_only_profile_keeps_its_commands_and_epochs_and_shows_its_height_to_a_restart`.
