# `audit --follow` ignored `--min-height`

Found by a model-made test of the client library at 9e58f39.

**Symptom.** A server with an old bundle got `"valid": true`.

**Cause.** Only the single audit compared the heights.

**Fix.** The check is part of verifying a bundle.

**Test.** `follower_refuses_a_bundle_below_min_height`.
