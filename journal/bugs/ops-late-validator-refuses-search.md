# A validator on an earlier release failed its member's searches

**Found by** a model-made tester. The own validator answered a valid search with 400, which the client passed on as the caller's fault.

**Cause.** The client took every answer of its own validator as final.

**Fix.** A 400 from the own validator counts as its failure if the profile has others, of which f + 1 then decide. The earlier release cannot be made to exit, so the manual tells its member to stop it.

**Test.** `search_that_only_the_own_validator_calls_malformed_is_answered_by_the_others`.
