# A blocked standard error hung a mirror

**Found** by a model-made tester at 798aa2b0. With a full pipe, the first warning stopped the mirror, its routes and SIGTERM.

**Cause.** Only validators and gateways had the log queue, and the mirror logged under the lock of its progress.

**Fix.** The mirror, `feed --follow` and `audit --follow` use the queue and the panic hook, and the warning is logged after the lock.

**Test:** `mirror_follows_and_stops_although_its_standard_error_blocks`.
