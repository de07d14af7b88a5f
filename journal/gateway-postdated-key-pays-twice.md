# A UUIDv7 that was dated ahead was paid again after pruning

**Found by.** A model-made reading, and then a model-made test of the gateway at 9e58f39.

**Symptom.** A key dated 50 days after its use was repeated on a new cache, after the validators had pruned its payment.

**Cause.** A key's time was taken as the earliest time of its use, although nothing bounded how early it could be used.

**Fix.** A new key is refused if it is dated 60 days to 10 years ahead. A cache that has missed history refuses a key dated less than 60 days after
that history, unless it is under a day old. With the default of 65 days of history, no payment escapes both rules.

That left a hole with a shorter history. A rebuilt cache cannot tell a key that is repeated on its date from a new one, so only the first call can be refused.
The limit is now the key retention if that is shorter, because validators must keep more history than that.
A key that an earlier build paid, or a payer whose retention exceeds the history, is still paid again: `postdated_key_of_a_payer_with_a_longer_retention_is_refused_after_pruning`
is a known failure. A fixed limit of a day would cover only the second, and refuse keys that are safe with the default history.
Recording such keys again in later requests was rejected: it fails for a member that is idle.

**Open.** A hash of 32 digits that reads as an old or postdated UUIDv7 gets 410. It equals such a UUID digit for digit, so paying it would pay those keys again.
Treating only the form without hyphens as a hash would make a rebuilt cache refuse every UUIDv7 in that form. A narrower range of refused dates would trade
a true refusal for a double payment. `hash_that_reads_as_an_old_uuid_is_paid` is marked as a known failure.

**Cost.** By default, a key that is dated 30 days ahead is refused. A cache that was rebuilt after pruning refuses unknown UUIDv7s that were over 5 days old at the rebuild, instead of 30. By calculation, one
MD5 hash in 45,000 without a prefix gets 410, instead of one in 200,000.

**Test.** `key_that_was_paid_before_its_date_is_refused_after_the_default_pruning`, `key_that_was_paid_before_its_date_is_refused_after_a_shorter_history`.
