# Legs of 0 bypassed the limit on a call's transfers

**Found** by a model-made tester at 798aa2b0. Calls of 23,001 transfers were admitted, and took 3.8 times their token's memory.

**Cause.** The legs of 0 were removed before the count was checked.

**Fix.** A list of over 1,024 transfers keeps them, and gets 400.

**Test:** `legs_of_zero_count_towards_the_limit_on_transfers`.
