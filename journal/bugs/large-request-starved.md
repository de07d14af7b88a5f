# A few small requests starved a large one

**Found** by a model-made test of the core at 8d311ee; 9e58f39 has it too. Beside 60 single transfers a second, a call of 1,024 transfers expired after 60 s, and five honest leaders were replaced.

**Cause.** The leader cuts a batch to a smaller size class if that holds most of the operations, and keeps only whole requests. A request that is cut off
gets in only as the first. Every new small request had an earlier finish tag, until the virtual time had advanced by the large one's cost at the pace of the light members.

**Fix.** The first request for which a batch had no room leads the next selection, whichever limit left it out. A first version pinned the front of the queue by its tag.
A model-made test of that found that a skipped duplicate took the pin, so the selection now records its candidates.

**Test:** `r2_large_request_that_was_cut_off_leads_the_next_batch`.
