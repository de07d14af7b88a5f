# A partial import stopped new gateways

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** With pruned heights between the imported and the kept ones, statements gave 410, and a gateway with an empty cache never became ready.

**Cause.** A page of keys that crossed the hole failed without the time from which keys are complete.

**Fix.** Such a page fails like one that starts in pruned history. Statements and past balances below the first pruned height are computed forwards from the snapshot of genesis.

**Cost.** Between two pruned ranges no balance is known, so statements there are refused. `import` then exits with 1 and names the hole.

**Test.** `partial_import_reports_its_gap_defers_pruning_and_hides_no_damage`, `statements_and_balances_below_the_first_pruned_height_follow_from_genesis`.
