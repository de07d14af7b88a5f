# A grant on a new account got 422

Found by a model-made tester.

**Symptom.** A second gateway answered "account does not exist" just after the first had opened it.

**Cause.** The check read a state that may be 2 s old, and took an absence in it as final.

**Fix.** After a failed check, the gateway looks the key up, confirms the latest height and checks again. `grant create` confirms it too.

**Test.** `grant_on_a_new_account_is_checked_at_a_confirmed_height`.
