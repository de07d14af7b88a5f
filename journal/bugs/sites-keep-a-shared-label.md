# Two sites that had adopted one label never parted

**Found by** a model, in [a run on 400 validators](../time-budget.md) whose delays between sites began 5 s after the start.

**Symptom.** All four sites kept one label, so shards crossed the wide area twice.

**Cause.** A validator adopts the lower label of any peer that answers a probe within 10 ms. A label never expired, and survived a seal.

**Fix.** A label carries the seconds since it left the validator that drew it, rounded up at each hop, and expires after 60. The age takes one of the label's four bytes.
A validator gives up an expired label only when a nearby peer answers, so a load that slows every probe does not dissolve a site.

**Cost.** A minute after the validator with a site's label has stopped, that site takes some seconds to agree on another. A faulty validator that answers two sites within 10 ms can still join them, for as long as it does so.

**Test.** `b1_sites_have_distinct_labels_again_after_a_period_of_short_round_trips`.
