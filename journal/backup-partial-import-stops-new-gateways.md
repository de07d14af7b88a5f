# A partial import stopped new gateways

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** With pruned heights between the imported and the kept ones, statements gave 410, and a gateway with an empty cache never became ready.

**Cause.** A page of keys that crossed the hole failed without the time from which keys are complete.

**Fix.** Such a page fails like one that starts in pruned history. `import` exits with 1 and names the hole.

**Cost.** Statements below a hole are still refused, because they are computed backwards.

**Test.** `partial_import_reports_its_gap_defers_pruning_and_hides_no_damage`.
