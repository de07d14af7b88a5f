# A proof that was made again after a key rotation was not served

Found by a model-made review of the replacement of lost proofs, at feae561.

**Symptom.** By reading: a validator proves a past height again and signs with its present key. Peers check that against the key of the height's epoch, so none could
finalize the height.

**Cause.** A finalized height's proof needed a valid signature, which only shows whom to blame for a false proof.

**Fix.** With a finality certificate, a proof counts if it verifies. A signature that fails is dropped, so it credits nobody, and a false proof is blamed on the peer that sent it.

**Test.** `finalized_height_verifies_with_a_proof_that_a_later_key_has_signed`.
