# A public history path revealed transfers

Found by a model-made test of the guards at 9e58f39.

**Symptom.** Without a token, a search recovered the accounts and amount of a batch with one transfer in 4 s.

**Cause.** A path holds the unsalted digest of its batch's operations.

**Fix.** The route needs a token. So that `verify FILE --url` still needs no key, a second route takes a preimage of the header's receipt root or
state root, which only the holder of a file of that height has. A certificate would not do, because audit bundles publish them.

**Cost and limits.** `verify --height` needs a profile. The holder of a path can still test guesses, as can a reader of the headers who knows all
balances or all earlier batches. Only a circuit with a salt ends that.

**Test.** `history_path_needs_a_token_or_evidence_of_its_height`.
The known failure is `history_paths_do_not_reveal_that_two_transfers_are_equal`.
