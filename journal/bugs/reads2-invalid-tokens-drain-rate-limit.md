# Junk tokens gave members' new tokens 429 behind a proxy

Found by a model-made test of the fixes to reads, at 1c2dfb4.

**Symptom.** With 8,000 calls a second that had a token of zeros, up to 6 of 30 first calls of valid tokens got 429.

**Cause.** Every token was charged for a signature check before its key was looked up.

**Fix.** A key that is not admitted is refused first. Forged tokens that named one member's key still delayed all members, so each key also has a
reserved share of a second limit. A full bucket for each key was rejected, because 400 keys would multiply the CPU that one address can take.

**Cost and limits.** Signature checks can take one more address's worth of CPU. Forgeries still delay new tokens of the keys that they name: at one address only the
signature check, whose cost the limit bounds, tells them apart. Cached tokens are not affected, and clients retry and fail over.

**Test.** `token_of_an_unknown_key_does_not_delay_a_member` and `forged_token_with_the_key_of_one_member_does_not_delay_another`.
