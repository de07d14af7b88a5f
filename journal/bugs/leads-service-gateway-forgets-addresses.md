# A gateway under the supplied unit forgot new addresses

**Found by** a model-made tester. After all validators had moved, a restarted gateway called only their old URLs.

**Cause.** The epoch cache, which holds the addresses, was written only beside the read-only profile.

**Fix.** It is in the profile's [state directory](../profile-state.md).

**Test.** `read_only_profile_keeps_its_commands_and_epochs_and_shows_its_height_to_a_restart`.
