# A slow validator made a listing refresh the epochs after every page

**Found** by a model-made test of 8c70134, which caused it. With one validator down and one at a round trip of 550 ms, a statement of 100,000 rows took 70 to 86 s instead of 3.9 s.

**Cause.** A refresh was valid for 500 ms from its start, so it had expired when it returned.

**Fix.** Its lifetime grows by ten times its duration, up to 5 s.

**Test:** `slow_refresh_takes_at_most_half_of_its_lifetime`.
