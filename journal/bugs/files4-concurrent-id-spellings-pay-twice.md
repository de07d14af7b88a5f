# Two spellings of an id in flight were both paid

**Found** by a model-made test of payment files at 62b6738. `pay-3` in `submit` and `PAY-3` in `POST /v1/runs` were both paid if sent together.

**Cause.** The [row guard](row-in-flight-in-two-lanes.md) held a digest of the id's exact text.

**Fix.** It holds a key of the id's spelling, which omits case, punctuation and leading zeros.

**Test:** the case with the id `a 00#` in the end-to-end tests of `payments/concurrent.rs`.
