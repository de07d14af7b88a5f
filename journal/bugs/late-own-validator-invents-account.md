# The own validator could invent an account's statement

**Found** by a model-made tester. Behind a proxy that forged them, `statement` and `balance --at-height` printed payments and a balance of an account that did not exist, while all other validators answered `unknown_account`.

**Cause.** A witness's refusal counted as no answer.

**Fix.** `unknown_account` contradicts the answer, so f + 1 validators decide. An account proof then checks their refusal, so witnesses that are behind cannot hide an account. Other refusals still count as no answer, because an earlier release may not know the query.

**Test:** `pruning::trusted_validator_does_not_invent_an_account`.
