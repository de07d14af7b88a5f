# A restart undid a verified revocation

Found by a model-made test of epochs and restarts at 9e58f39.

**Symptom.** Every profile had verified the seal of a revocation, and all approved a restart below it. The revoked key paid again, while `change
members` still showed it as revoked.

**Cause.** `approve` compared only the verified height, which a seal did not raise. Clients asked only for seals after their own epoch number, which
the restart reused.

**Fix.** A seal in the profile, in `data_dir` or at a peer counts as evidence. `/v1/epochs` also returns the restarts before the requested epoch, so a
client sees the contradiction. A command then names the cache to delete. It does not replace the cache itself, because retired admin keys can sign a
restart of a past epoch.

**Cost.** Each response of `/v1/epochs` grows by one seal for each restart.

**Test.** `seal_whose_height_nobody_has_is_discarded_only_with_consent`.
