# A period listed transfers after its end

**Found** by a model-made tester at 798aa2b0. With the gateway's clock 5 s slow, a page with `to_time` had transfers of up to 120 ms after it.

**Cause.** The client compared one header with the time, and then read the latest height again as the period's end.

**Fix.** An open period ends at the header that was compared.

**Test:** `open_period_ends_at_the_height_that_was_compared_with_its_end`.
