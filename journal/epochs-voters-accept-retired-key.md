# Voters accept a seal that installs a retired key

**Found by** a model-made review after 8d311ee.

**Symptom.** An approved change with a retired key passes the voters' check.

**Cause.** Only the API consults earlier epochs.

**Open.** No fix was tried. It needs a new rules version, or validators of two releases would disagree on a seal.

**Test.** `voters_refuse_a_change_that_installs_a_retired_key` is a known failure.
