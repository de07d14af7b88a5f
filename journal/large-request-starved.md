# A few small requests starved a large one

**Found** by a model-made test of the core at 8d311ee; 9e58f39 has it too. Beside 60 single transfers a second, a call of 1,024 transfers expired after 60 s, and five honest leaders were replaced.

**Cause.** The leader cuts a batch to a smaller size class if that holds most of the operations, and keeps only whole requests. A request that is cut off
gets in only as the first. Every new small request had an earlier finish tag, until the virtual time had advanced by the large one's cost at the pace of the light members.

**Fix.** After each batch, the fair queue lets no new request pass the first one that was left out, whichever limit left it out. Requests that
arrived while the batch was being cut do not count as left out, or they would keep the large one from being pinned.

**Test:** `r2_large_request_that_was_cut_off_leads_one_of_the_next_two_batches`.
