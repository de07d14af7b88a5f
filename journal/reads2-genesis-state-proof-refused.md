# A balance proof of the genesis state needs a token for its path

Found by a model-made test of the fixes to reads, at 1c2dfb4.

**Symptom.** After a payment and its refund, `verify FILE --url` without a key failed for a true balance proof.

**Cause.** Anyone can compute the [evidence](guards-public-history-path-reveals-transfers.md) for that state root, so validators refuse it.

**Not fixed.** The path would reveal the refund to anyone. The error now names the cause and `--profile`, with which the proof passes.

**Test.** The known failure `balance_proof_of_a_state_that_equals_genesis_is_verified_without_a_key`.
