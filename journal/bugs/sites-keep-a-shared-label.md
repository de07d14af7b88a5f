# Two sites that have adopted one label never part

**Found by** a model, in [a run on 400 validators](../time-budget.md) whose delays between sites began 5 s after the start.

**Symptom.** All four sites kept one label, so shards crossed the wide area twice.

**Cause.** A validator adopts the lower label of any peer that answers a probe within 10 ms. A label never expires, and survives a seal.

**Fix.** Open. None was tried.

**Marked test:** `b1_sites_have_distinct_labels_again_after_a_period_of_short_round_trips`.
