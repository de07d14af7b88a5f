# `open-account` advised a retry on any host

**Found** by a model-made test of payment files at 9e58f39. That retry opened a second account.

**Cause.** All such commands are equal, so only the host that made an attempt takes the next for a retry. The advice was that of `transfer`.

**Fix.** Without a key, it advises a retry on this host. Refusing after any other host's account would stop ordinary use.

**Test:** `payments::open_account_without_a_key_advises_a_retry_on_its_own_host`.
