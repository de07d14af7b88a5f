# A retry could overtake a request of release 1

**Found by** a model-made reading of [the fix for late payments of release 1](backup-known-k5.md).

**Symptom.** An upgraded gateway pays a retry, and the first request executes afterwards.

**Cause.** That request has no key by which the ledger could exclude it. Upgraded validators refuse release 1's clients, which have no token. But an upgraded gateway sent the pending requests of its old database again, with its own token.

**Fix.** It now asks for their results only after their expiry. A call that did not execute is then paid under its key.

**Cost.** Such a key gets 504 until 10 s after its request's expiry.

**Open.** A validator with `trust_loopback` still accepts requests from release 1. It cannot refuse them without refusing other keyless programs. A gateway could only wait for 2 minutes before every call that release 1 may have made.
Until the first request executes, its retry and a new payment look the same to the gateway. Afterwards, that request and a new keyless payment look the same to the validators.
So any rule that stops the second payment also delays or refuses one of those. Refusing release 1 by its HTTP headers would miss the requests that a validator already holds.

**Test.** `unsent_request_does_not_execute_after_the_upgrade`, and the known failure `retry_that_overtakes_a_request_of_release_1_pays_once`.
