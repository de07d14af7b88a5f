# A client lost a hedge delay at each faulty validator in a row

Found by model-made simulations of validators that send junk.

**Symptom.** With a third of the validators faulty, a request took up to 6.1 s.

**Cause.** The first hedge went to one validator, and the route then moved to the next signer, whether or not that one had answered.

**Fix.** The first hedge goes to three validators, within a budget that only results refill. The route moves to the validator that gave the receipt.
[The measurements](../client-failover.md#evidence-before-a-route-moves) show each part's gain.

**Tests.** `junk_shards_delay_no_request_by_three_seconds`, and `request_goes_to_three_validators_at_once_only_within_the_budget_or_if_the_ledger_omits_it`.
