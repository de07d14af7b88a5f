# One member's address kept every other validator from starting

**Found by** a model-made test of input checks at 9e58f39.

**Symptom.** A member published `peer_address = ":7401"`. Every peer stored it, and exited with 2 at its next start.

**Cause.** The configuration, the address book and the network each had their own check. The strictest ran last, at the start.

**Fix.** All use `parse_peer_address`, as does the ceremony. The address book drops a malformed record on receipt and when it is loaded, so a stored one is repaired.

**Test.** `stored_address_without_a_host_or_port_keeps_no_validator_from_starting` and `init_configures_the_given_addresses_for_publication`.
