# A balance proof of the genesis state needed a token for its path

Found by a model-made test of the fixes to reads, at 1c2dfb4.

**Symptom.** After a payment and its refund, `verify FILE --url` without a key failed for a true balance proof.

**Cause.** Anyone can compute the [evidence](guards-public-history-path-reveals-transfers.md) for that state root, so validators refuse it.

**Fix.** `verify` asked for a path even at the bundle's own height, whose header the bundle holds. It no longer does.

Below that height it sends the two children of the account root instead. The genesis descriptor publishes that root, but not its children, which take all balances or a balance proof, as the
evidence for any other state does. Accepting the file without a path would let a quorum certify the balances of genesis at any height.

**Cost.** `HeightEvidence` has a fourth variant. A validator of an earlier build refuses it, and still needs `--profile`.

**Test.** `balance_proof_of_a_state_that_equals_genesis_is_verified_without_a_key` and its `earlier_` variant.
