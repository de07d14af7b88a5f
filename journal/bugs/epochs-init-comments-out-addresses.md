# `init` commented out the addresses that it was given

**Found by** a model-made test of key rotation and membership at 9e58f39.

**Symptom.** No client could call a new member's validator, and the next member could not be added.

**Cause.** `init` took every key of a table for a default, and commented it out.

**Fix.** The keys of `[advertise]` stay active. `init` checks them as `node` will, and publishes a URL on port 443 as a proxy's, as it does for a genesis member.

**Test.** `init_configures_the_given_addresses_for_publication`.
