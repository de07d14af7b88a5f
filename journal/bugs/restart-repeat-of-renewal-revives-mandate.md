# Repeating a creation that had renewed a mandate leaves it live

**Found by** a model-made tester. A creation without `grant_id` renewed a mandate from kept heights, and its owner then ended it. A restart discarded both calls. Their repeats left a live mandate, and the end got `no_grant`.

**Cause.** The restart ends the mandate, so the repeated creation makes a new one, with the id of its own key.

**Open.** No fix was tried. A renewal that names its `grant_id` is not affected.

**Test.** `repeated_keys_end_a_mandate_that_a_discarded_creation_had_renewed` is a known failure.
