# One token's late bid made another's call miss its deadline

Found by a model-made tester.

**Symptom.** A call with 1.2 s left got 409 beside calls with 50 ms.

**Cause.** All calls within 5 s of their deadline shared a request with the least expiry, and were signed again only after a finalized timestamp beyond it.

**Fix.** Such calls share a request only within a factor of two of their remaining time. The others of a request are signed again as soon as the local clock passes its expiry, which their keys make safe.

**Test.** `near_deadline_does_not_expire_the_request_of_a_later_one`.
