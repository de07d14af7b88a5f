# `find_payments` answered below the verified height

**Found** by a model-made tester at 798aa2b0. A lagging own validator omitted a transfer whose receipt the client had verified.

**Cause.** The method sent only the caller's `min_height`.

**Fix.** It raises that to the verified height, like the other reads.

**Test:** `pruning::payment_search_below_the_verified_height_fails`.
