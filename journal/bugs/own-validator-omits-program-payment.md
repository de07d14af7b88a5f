# A payment that the own validator omitted was paid again

**Found** by the model that wrote the search, as a limit of it. On the mock ledger, the member's validator answered a search without a program's payment, and a row paid it again.

**Cause.** No host stored the payments of programs, and that search has no proof.

**Fix.** A host stores [their fingerprints](../one-payment-check.md#the-own-validator) from the verified feed, and reads the feed again where the validator's answer lacks a match that they show.

**Tests:** `coverage::payment_of_a_program_that_the_own_validator_omits_is_not_paid_again` and `omitted_payment_of_a_program_matches_by_each_rule_and_only_within_its_period`.
