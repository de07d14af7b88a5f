# Bodies of waiting reads exhausted a gateway's memory

**Found** by a model-made tester at 798aa2b0. 2,500 GET calls with 1 MiB each took 2.6 GiB.

**Cause.** A complete body was no longer charged, although its call kept it.

**Fix.** The shared server discards the body of a GET. Each 2 KiB of any other count as a running call until the handler ends, so bodies take at most 128 MiB.

**Test:** `body_of_a_read_is_discarded`, `token_that_fills_its_share_with_bodies_is_refused_on_every_route_and_another_on_none`.
