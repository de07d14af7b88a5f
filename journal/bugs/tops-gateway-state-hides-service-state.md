# `--gateway-state` hid the supplied unit's state

**Found by** a model-made tester. With the flag, `approve` no longer read `/var/lib/silverbrook-gateway`, although the manual said so.

**Cause.** That directory was only the flag's default.

**Fix.** It is always read if it is readable.

**Test.** `service_state_is_read_beside_the_given_directories`.
