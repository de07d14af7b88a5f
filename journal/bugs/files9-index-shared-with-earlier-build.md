# Payments that an earlier build adds to an upgraded index lack fingerprints

**Found** by a model-made test of payment files. The unreleased build 6685c0e paid `2027-01-09 15:30:45` with an index that this build had opened. This build then paid `2027-01-09 15:30:00`.
Release 3 cannot read such an index, and is not affected.

**Cause.** The marker of the upgrade stays while the earlier build adds payments, so their newer fingerprints are never added.

**Open.** No fix was attempted, since no release is affected. Storing the last upgraded position would close it.

**Test:** `rewrites::fingerprints_that_a_rollback_omitted_are_added` is a known failure. It deletes the fingerprints instead of running that build.
