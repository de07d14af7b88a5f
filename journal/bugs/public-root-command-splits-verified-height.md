# A command of root split a profile's verified height

**Found by** a model-made tester. After one `balance` by root, the profile's user kept its height elsewhere, or under a strict umask could run no command.

**Cause.** Root created the files as its own. The user then copied the height once, and neither read the other's again.

**Fix.** Files that root creates get the owner of their directory, a user replaces one that it cannot write, and a session takes the greatest height of both [directories](../profile-state.md).

**Test.** `command_of_root_leaves_the_state_to_the_owner_of_the_profile`.
