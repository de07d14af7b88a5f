# One refusing validator blocked a client that relied on published addresses

**Found** by a model-made test of aa99aa2. While one validator answered 503, every command of a profile with too few live URLs failed.

**Cause.** A refusal at any known address kept the client from asking the [unconfirmed ones](retired-keys-redirect-confirmations.md), without a time limit.

**Fix.** The query is repeated for the 2 s that a silent host gets. A flood that outlasts them makes a validator count as unreachable.

**Test:** `refusing_validator_does_not_block_the_published_addresses`.
