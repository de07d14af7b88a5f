# A balance proof of the genesis state needs a token for its path

Found by a model-made test of the fixes to reads, at 1c2dfb4.

**Symptom.** After a payment and its refund, `verify FILE --url` without a key failed for a true balance proof.

**Cause.** Anyone can compute the [evidence](guards-public-history-path-reveals-transfers.md) for that state root, so validators refuse it.

**Fix.** `verify` asked for a path even at the bundle's own height, whose header the bundle holds. It no longer does.

**Open.** Below that height it needs `--profile`, which the error says. The file consists of public data, so whatever it obtains, anyone obtains, and the
path would reveal the refund. Accepting it without a path would let a quorum certify the balances of genesis at any height.

**Test.** `balance_proof_of_a_state_that_equals_genesis_is_verified_without_a_key`. Its `earlier_` variant is a known failure.
