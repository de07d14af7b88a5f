# Another token's UUID with another body was paid after its 409

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** `POST /v1/runs` gave 409, and `POST /v1/transfers` then paid the same call.

**Cause.** A conflict with another owner's key moved the call into its own namespace, although a UUID is one payment for all tokens.

**Fix.** Both routes use one look-up. It still returns what an earlier release paid in that namespace, and otherwise the conflict.

**Test.** `uuid_of_another_token_with_another_body_is_a_conflict_on_every_route`.
