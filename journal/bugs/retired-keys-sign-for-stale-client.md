# A client accepted the signatures of retired keys

Found by a model-made review of the promises at 783607c.

**Symptom.** While the other validators were unreachable, one with a quorum of retired keys made `balance` print a false balance, after a warning. Three that
hid their seal could sign a false `expired`, although a fourth had the seal.

**Cause.** A client took its cached epoch for the latest if nobody said otherwise, and stopped asking after the first answers.

**Fix.** `Client::verify_certificate`, through which every receipt and verified read passes, needs the seals of the own validator or of f + 1 others from the last minute.
An expiry waits up to 2 s for the seals of all. Refusing when a command starts was rejected: it would miss gateways and the library, and stop the commands that repair a halted
ledger. Requiring a quorum was rejected, because reads must continue without one.

A model-made test of that fix found three faults. Retired keys also signed address records, so one host gave every confirmation: [that has its own entry](retired-keys-redirect-confirmations.md).
A host that lacked the rotation of its transfer key did not recognize its own validator, which is now looked up again after the refresh. Validators from before epochs never confirmed, and their 404 now counts in epoch 0.

**Cost.** One call a minute to the own validator, or else to all. A client that reaches at most f validators, none its own, gets no read unless it trusts one. An expiry takes 2 s longer, once a
minute, while a validator is silent.

**Open.** If all who answer hide the seal, the client gets the same bytes as on a ledger without it, where it must accept them. Only erasing retired keys prevents that,
and it takes more than f faulty validators of the client's epoch, or a correct one that has itself missed the seal. Only a quorum of confirmations excludes the latter.

No rule of the client closes the former. Take a ledger of four without a seal, on which a request expired, and whose fourth validator is down or has no URL. Its client must report `expired` from three
statements, or one faulty validator would keep every lost request unknown for ever; `expiry_is_reported_once_a_quorum_has_signed_it` requires that. Three retired keys can send exactly those bytes. Waiting for all validators, or
refusing without all URLs, would only give up that ledger.

**Test.** `one_validator_with_retired_keys_does_not_forge_a_balance_while_the_others_are_down`, `own_or_named_validator_or_two_others_confirm_the_epoch`,
`validators_without_the_route_of_epochs_confirm_only_epoch_0` and
`one_validator_with_the_seal_prevents_a_false_expiry_by_a_quorum_of_retired_keys`. `quorum_that_hides_its_seal_does_not_prove_that_an_executed_request_expired` is a known failure.
In the test before it, the seal arrives 300 ms after the other answers. Without that delay, it passed without the wait for all validators.
