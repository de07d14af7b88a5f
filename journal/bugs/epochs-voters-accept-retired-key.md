# Voters accepted a seal that installs a retired key

**Found by** a model-made review after 8d311ee.

**Symptom.** A faulty validator could have an approved change sealed that installs a retired key.

**Cause.** Only the commands and the API consulted earlier epochs.

**Fix.** Each epoch's keys link to those that were in force before. The leader checks them for a forwarded change, and each voter for a proposed seal, as for [removals](epochs-voters-accept-too-many-removals.md). Finalized heights and the epoch chain do not, so earlier histories verify and no new rules version is needed.

**Test.** `voters_refuse_a_change_that_installs_a_retired_key`. On four real validators, one built without the check was banned as leader and as forwarder, and the others went on saving. Four such validators sealed the change.
