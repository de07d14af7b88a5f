# Validators without their data made a host erase its payments

**Found** by a model-made test of the operator's tools at 6685c0e. A quorum started on empty directories, and a host without `epochs-*` emptied its key cache and payment index, and reported a restart.

**Cause.** A quorum that lacked the cache's epoch counted as evidence that a restart had discarded it.

**Fix.** That also needs a verified restart. Without one, a gateway waits and a command fails, and both name the missing epoch.

**Limit.** If the host knows an old restart but not the latest epochs, such validators still make it [erase its data](ops8-discarded-seal-erases-pruned-payments.md).

**Test:** `validators_without_their_data_make_no_host_delete_its_payments`.
