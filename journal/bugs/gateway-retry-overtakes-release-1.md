# A retry could overtake a request of release 1

**Found by** a model-made reading of [the fix for late payments of release 1](backup-known-k5.md).

**Symptom.** An upgraded gateway pays a retry, and the first request executes afterwards.

**Cause.** That request has no key by which the ledger could exclude it. Upgraded validators refuse release 1's clients, which have no token. But an upgraded gateway sent the pending requests of its old database again, with its own token.

**Fix.** It now asks for their results only after their expiry. A call that did not execute is then paid under its key.

**Cost.** Such a key gets 504 until 10 s after its request's expiry.

**Open.** A validator with `trust_loopback` still accepts requests from release 1. Let R be such a request, and K the retry of one of its calls under a key. No rule stops one of them and leaves ordinary use alone:

1. *The gateway cannot.* R has no key, and its id is random. While R is in transit or with a faulty validator, the gateway and every correct validator are in the same state as if R did not exist.
   If the gateway signs K before R's expiry, it does so in both cases. That expiry is unknown, so it would wait 2 minutes before every call whose references are numbers or absent.
2. *Admission cannot.* A validator may have accepted R before K existed. Refusing release 1 by its HTTP headers misses those too, and stops the commands of release 1 for which the operator has set `trust_loopback`.
3. *A leader cannot.* It would have to drop a keyless request that contains the transfers of a recent keyed call. A second, intended payment of those transfers is the same request, and R's other calls would be lost with it.
   A leader of an earlier release, or a faulty one, would still order R.
4. *Voters cannot.* The same test as a validity rule has the same false refusals. It also needs a change of rules, which the members approve only after the upgrade, while R belongs to the upgrade itself.

So only the operator can exclude R, by stopping release 1's gateways first or by leaving `trust_loopback` at its default.

**Test.** `unsent_request_does_not_execute_after_the_upgrade`, and the known failure `retry_that_overtakes_a_request_of_release_1_pays_once`.
