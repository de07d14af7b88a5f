# `repeat` paid an id again that was in pruned history

**Found** by a model-made tester at 798aa2b0. With the own validator down, a gateway without an index and a new host each paid the id again.

**Cause.** Each entry point chose by itself which gaps `repeat` waives.

**Fix.** The shared check requires all checked payments for a row with an id, under every flag but the explicit ones.

**Test:** `coverage::repeat_needs_the_pruned_payments_of_a_gateway_for_an_id_or_a_name`, `payments::duplicates::table_holds_on_a_pruned_ledger_and_pays_nothing_without_the_own_validator`.
