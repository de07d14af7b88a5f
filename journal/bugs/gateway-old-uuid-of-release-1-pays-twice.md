# An old UUIDv7 without hyphens was paid again beside the data of release 1

**Found** by a model-made reading of [the exception for hashes](gateway-postdated-key-pays-twice.md), and reproduced at 6685c0e. Another gateway or a command of release 1 had made the payment, and the validators had pruned it. The key got 410 with hyphens, and was paid without.

**Cause.** Such a key is paid if the cache is complete for its time. Pruned heights leave no gap if release 1's database covers them, but that database has only its own gateway's keys.

**Fix.** The exception does not apply to a cache that relies on such a database or on an earlier release's index.

**Cost.** On that gateway, a bare hash that reads as an old UUIDv7 gets 410, as at 9e58f39.

**Test:** `old_uuid_of_a_pruned_payment_of_release_1_is_refused_in_each_format`.
