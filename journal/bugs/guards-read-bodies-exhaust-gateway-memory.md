# Bodies of waiting reads exhausted a gateway's memory

**Found** by a model-made tester at 798aa2b0. 2,500 GET calls with 1 MiB each took 2.6 GiB.

**Cause.** A complete body was no longer charged, although its call kept it.

**Fix.** The shared server discards the body of a GET. Any other counts against 128 MiB until its handler ends, of which one caller may have half.

**Test:** `body_of_a_read_is_discarded`, `token_that_fills_its_share_is_refused_on_every_route_and_another_on_none`.
