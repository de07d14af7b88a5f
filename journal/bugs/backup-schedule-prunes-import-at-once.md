# Scheduled pruning undid an import

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** The imported heights gave 410 again right after the start.

**Cause.** The first run pruned by age alone.

**Fix.** An import or a restore records its time, and the schedule does not prune for three days. A refusal would have blocked the guides' own steps.

**Cost.** The history can exceed its limits for those days.

**Test.** `partial_import_reports_its_gap_defers_pruning_and_hides_no_damage`.
