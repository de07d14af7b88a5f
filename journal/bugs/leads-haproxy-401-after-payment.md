# Behind HAProxy, a call's only attempt got 401 and was paid

Found by a model-made tester.

**Symptom.** A gateway sent a call and crashed. HAProxy repeated it at a gateway that lacked the token.

**Cause.** The second gateway answers only for its own attempt.

**Fix.** After a retry, the configuration replaces each status that speaks of one attempt by 504. HAProxy 2.6 lacks `txn.conn_retries`, so it reads the log variable `%rc`.

**Test.** `call_that_a_gateway_drops_is_repeated_and_never_denied`.
