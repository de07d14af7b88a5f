# Without a witness, the own validator altered statements, searches and past balances

Found by a model-made review of the manual's limits, and narrowed by model-made testers.

**Symptom.** With the other validators down, suspended, rate-limited or pruned, a proxy in front of the own validator changed amounts and balances, and hid a search's match. One faulty witness could also end every page after one index.

**Cause.** A page that no witness confirmed or contradicted was accepted.

**Fix.** Such a page is derived from the proved feed, or needs f + 1 validators, or is refused. A page needs up to three confirmations, and a refusal by the own validator needs f + 1 too. [The design](../read-verification.md#what-still-has-no-proof) has the costs.

**Open.** From 13 validators on, four faulty ones that include the own one can still alter a page.

**Tests.** `own_validator_changes_no_page_of_a_gateway_while_the_others_are_down`, `own_validator_changes_no_search_while_the_others_are_down` and `page_that_nobody_confirms_or_proves_is_refused_unless_the_validator_is_named`.
`one_lying_validator_changes_no_read_of_a_command` and `one_lying_validator_changes_no_read_of_a_gateway` cover the other reads.
