# Retired keys redirect a client's confirmations

**Found by** a model-made test of the read fixes at eda8815.

**Symptom.** One validator with a quorum of retired keys made `transfer` print `applied` for a payment that the ledger never had. With cached addresses, that went on after the correct validators had returned.

**Cause.** Those keys also sign address records in their epoch, so one host supplies the confirmations of f + 1 validators.

**Fix.** Open. 0c2a195 took addresses only in a confirmed epoch, which stopped the forgery. But a profile with one live URL then never learned the others, and could not pay. So that part was undone. Counting confirmations by distinct hosts would not help against an attacker with several.

**Test.** `retired_keys_do_not_move_a_validator_to_a_forging_host`, a known failure.
