# With `--gateway-state`, an approval skipped the unreadable state of the supplied unit

**Found by** a model-made tester. A member with two gateways gave a copy of the second one's state, and approved a restart that omitted a payment of the first.

**Cause.** Any given directory counted as the copy of the unreadable one.

**Fix.** Only one with the same name does. A given directory without a verified height is refused, and a command without a profile reads none.

**Tests.** `only_its_own_copy_stands_for_an_unreadable_service_state`, `service_state_is_read_beside_the_given_directories`.
