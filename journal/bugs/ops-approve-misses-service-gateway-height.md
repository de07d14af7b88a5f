# A restart discarded a gateway's payments without consent

**Found by** a model-made tester. `change approve` accepted a restart below the heights that a gateway under the supplied unit had reported as saved.

**Cause.** The gateway's height was in its own `XDG_STATE_HOME`, and `approve` took an absent file for height 0.

**Fix.** `approve` reads the unit's state and each `--gateway-state`. A profile without a record needs consent, as [the decision](../profile-state.md) describes.

**Test.** `read_only_profile_keeps_its_commands_and_epochs_and_shows_its_height_to_a_restart`.
