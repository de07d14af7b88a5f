# Retired keys redirected a client's confirmations

**Found by** a model-made test of the read fixes at eda8815.

**Symptom.** One validator with a quorum of retired keys made `transfer` print `applied` for a payment that the ledger never had. With cached addresses, that went on after the correct validators had returned.

**Cause.** Those keys also sign address records in their epoch, so one host supplies the confirmations of f + 1 validators. The records replaced the addresses at which the seal could be had.

**Fix.** An address replaces a known one only once validators at known addresses have confirmed the epoch. Until then the client keeps and caches both. Each confirmation asks every known address first, and
the others only after 2 s, or once all known ones have failed. A known host that refuses for now, as under a flood, is [asked again during those 2 s](epochs6-one-refusing-validator-blocks-client.md). So one reachable correct validator ends the forgery: at the next command, or within a minute for a gateway.

0c2a195 took addresses only in a confirmed epoch. But a profile with one live URL then never learned the others, and could not pay, so that was undone. Counting distinct hosts would not help against an attacker with several.

**Cost.** Such a profile gets a warning until its `validator_urls` are updated. If a former host is silent, each command also waits 2 s, and a gateway 2 s a minute. The epoch cache has a second address book meanwhile.
The addresses in a cache of an earlier build count as confirmed.

**Open.** While a client reaches no correct validator, the forger sends the same bytes as the one live validator of a ledger whose others have moved. No client can pay on that ledger and refuse this one.
Refusing both is possible, and is what 0c2a195 did. It stops an ordinary member whose peers have moved, to exclude an attacker who already holds a quorum of one epoch's keys and is the client's only contact.
Nor would it make retired keys harmless: their holders can answer at [their own addresses](retired-keys-sign-for-stale-client.md).

**Test.** `retired_keys_do_not_move_a_validator_to_a_forging_host`, `cached_addresses_of_retired_keys_do_not_hide_the_validators_that_have_returned` and `profile_with_one_live_url_pays_also_after_that_validator_stops`.
`client_that_reaches_no_correct_validator_refuses_the_addresses_of_retired_keys` is a known failure.
