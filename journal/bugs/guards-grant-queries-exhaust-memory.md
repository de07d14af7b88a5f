# Waiting grant queries exhausted a validator's memory

**Found** by a model-made tester at 798aa2b0. 4,000 queries with 41,000 keys each took 1.8 GiB.

**Cause.** The route did not bound the keys, and no limit counted the bytes of a waiting call.

**Fix.** Over 2,048 keys get 400. The bodies of running calls have a limit of 128 MiB, which also bounds payment searches and mirrors.

**Test:** `grant_query_with_too_many_keys_is_refused_before_it_waits`.
