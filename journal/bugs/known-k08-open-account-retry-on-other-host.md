# A retry of `open-account` on another host opened a second account

**Found** by a model-made tester at 798aa2b0. The first command was killed after it had sent its request.

**Cause.** All openings are equal, so only the host's own attempts counted.

**Fix.** Openings follow the rule of transfers. The refusal names the account and the key. A host that has not seen the last opening needs a flag once.

**Test:** `payments::duplicates::retries::opening_is_refused_with_the_account_and_key_of_one_from_another_host`.
