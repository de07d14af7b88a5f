# The own validator could alter a statement, a past balance or a search

**Found** by the model that wrote those reads, as a limit of them. Behind a proxy that forged JSON, `balance --at-height` printed a false balance, and a search omitted a match.

**Cause.** These answers have no proof, and the own validator's was accepted without a comparison.

**Fix.** [Another validator must confirm it](../read-verification.md#what-still-has-no-proof), and f + 1 decide a disagreement.

**Open.** The answer stands alone if no other validator that is asked has it, and a second faulty one can confirm a false answer.

**Tests:** `liars::own_validator_changes_no_statement_past_balance_or_search`, and the marked `own_validator_changes_no_search_while_the_others_are_down`.
