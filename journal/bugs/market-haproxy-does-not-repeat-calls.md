# HAProxy answered small calls with 502 after a gateway's crash

Found by a model-made tester.

**Symptom.** Calls whose body came in a second write were not repeated.

**Cause.** HAProxy repeats only a request that was complete when it forwarded it.

**Fix.** `option http-buffer-request`.

**Test.** `call_that_a_gateway_drops_is_repeated_and_never_denied`.
