# A limited token saw other grants in `next_cursor`

**Found** by a model-made tester at 798aa2b0. Paging with `limit=1` gave a token for one account the owner and account of every grant.

**Cause.** The gateway filtered a page after its cursor was set.

**Fix.** For such a token it reads on until the page is full, and takes the cursor from the next readable grant.

**Test:** `cursor_of_a_limited_token_names_only_its_own_grants`.
