# A UUIDv7 that was dated ahead was paid again after pruning

**Found by.** A model-made reading, and then a model-made test of the gateway at 9e58f39.

**Symptom.** A key dated 50 days after its use was repeated on a new cache, after the validators had pruned its payment.

**Cause.** A key's time was taken as the earliest time of its use, although nothing bounded how early it could be used.

**Fix.** A new key is refused if it is dated 60 days to 10 years ahead. A cache that has missed history refuses a key dated less than 60 days after
that history, unless it is under a day old. With the default of 65 days of history, no payment escapes both rules.

That left a hole with a shorter history. A rebuilt cache cannot tell a key that is repeated on its date from a new one, so only the first call can be refused.
A limit of the payer's key retention still failed if that exceeded the history, which a payer cannot know: operators may shorten it after the payment.
So the limit is one day, the shortest retention. A key that an earlier release paid is still paid again. Its retry and a new key of that date meet the same
validators and the same empty cache, so refusing it would refuse every new UUIDv7. `postdated_key_of_an_earlier_release_is_refused_after_pruning` is a known failure.
Recording such keys again in later requests was rejected: it fails for a member that is idle.

**Hashes.** A hash of 32 digits may read as an old UUIDv7. Such a key without hyphens is now paid if the cache proves it unused: the cache missed no history after
the key's time, and that time is outside the range of those that it has deleted. A key that was used 30 days after its time is never deleted, so hashes do not widen that range.
A cache from format 3 or earlier proves nothing about old keys, and neither does [one beside the data of release 1](gateway-old-uuid-of-release-1-pays-twice.md).

**Open.** A hash that reads as a postdated UUIDv7 gets 410. It equals such a UUID digit for digit, so a rebuilt cache would pay it again on its date.
Treating only the form without hyphens as a hash would make a rebuilt cache refuse every UUIDv7 in that form. A narrower range of refused dates would trade
a true refusal for a double payment. `hash_that_reads_as_a_postdated_uuid_is_paid` is marked as a known failure.

**Cost.** A key that is dated a day ahead is refused. A cache that was rebuilt after pruning refuses unknown UUIDv7s that were over 5 days old at the rebuild, instead of 30. By calculation, at most one
MD5 hash in 45,000 without a prefix gets 410, instead of one in 200,000.

**Test.** `key_that_was_paid_before_its_date_is_refused_after_the_default_pruning`, `key_that_was_paid_before_its_date_is_refused_after_a_shorter_history`,
`postdated_key_of_a_payer_with_a_longer_retention_is_refused_after_pruning`, `hash_that_reads_as_an_old_uuid_is_paid`,
`new_key_is_paid_23_hours_before_its_date_and_refused_25_hours_before`, `key_that_was_paid_23_hours_before_its_date_is_refused_after_pruning`.
