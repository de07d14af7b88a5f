# Cached addresses hid a profile's updated URLs

**Found** by a model-made test of aa99aa2. After all validators had moved, commands called the old URLs, although `validator_urls` had the new ones.

**Cause.** A cached record replaced the configured URL, which nothing asked again.

**Fix.** A confirmation that is still open after 500 ms also asks the configured URLs, whose validators supply the newer records. A refresh that too few answer starts one.

**Cost.** If a validator has moved and too few answer, a refresh takes up to 2 s longer.

**Test:** `updated_urls_are_called_although_published_ones_are_cached`.
