# A waiting read outlived its token

**Found** by a model-made tester at 798aa2b0. A long poll returned a transfer that was made 20 s after the revocation, at the gateway and at a validator.

**Cause.** The credential was checked only on admission.

**Fix.** The shared HTTP server runs the call's `CredentialCheck` again after the handler, for every read of all three servers. Submissions keep their result, because a 401 would say that nothing was paid.

**Test:** `read_that_waits_during_a_revocation_gets_401_on_every_route`, `read_that_waits_during_the_revocation_of_its_reader_gets_401`.
