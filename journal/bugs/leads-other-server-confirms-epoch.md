# Any validator could confirm the epoch in another's name

**Found** by a model-made tester at 798aa2b0. A relay from the own validator's address to validator 1 let a read succeed with only that validator running.

**Cause.** Seals are fetched without checking the server's key, which may have changed. The answer still counted as the named validator's.

**Fix.** The connection records who endorsed the server's certificate. The seals are accepted from any server, but the answer counts only if that is the validator's key in the resulting epoch, or the URL has `#proxy`. It needs no further call.

**Test:** `other_validator_at_the_own_address_does_not_confirm_the_epoch`.
