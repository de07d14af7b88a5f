# A public history path revealed transfers

Found by a model-made test of the guards at 9e58f39.

**Symptom.** Without a token, a search recovered the accounts and amount of a batch with one transfer in 4 s.

**Cause.** A path holds the unsalted digest of its batch's operations.

**Fix.** The route needs a token. So that `verify FILE --url` still needs no key, a second route takes a preimage of the header's receipt root or
state root, which only the holder of a file of that height has. A certificate would not do, because audit bundles publish them.

**Cost and limits.** `verify --height` needs a profile. The holder of a path can still test guesses, as can a reader of the headers who knows all
balances or all earlier batches.

**Open.** No other encoding of a path helps. Its verifier must hash the leaf up to the proved root, and the leaf is a function of public values and of the batch's members, accounts, amounts
and outcomes. So any digest or intermediate state that replaces the operations digest tests a guess equally well, as does the header's history root for whoever has the siblings. A reference cannot be the salt, because the circuit does not read it.
A zero-knowledge proof of inclusion could hide the leaf and the siblings, but that is a new circuit too, and this proof system does not blind its traces.

The salt must enter the proved statement: through a new circuit, or as random rejected transfers that the leader adds to each batch. The latter needs no new keys, but it was not built. It is a new
rules version with unsigned operations, which every replay, receipt and feed must skip, and state roots would still confirm guesses.

**Test.** `history_path_needs_a_token_or_evidence_of_its_height`.
The known failure is `history_paths_do_not_reveal_that_two_transfers_are_equal`.
