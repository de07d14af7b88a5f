# Each page of a feed downloaded its whole batch again

**Found by** a model-made test on real processes at d8d52e02.

**Symptom.** With batches of 8,000 transfers and pages of 100, the validators sent 5,611 bytes for each entry.

**Cause.** A proof holds the member's whole part of a batch, and the reader discarded what followed its page.

**Fix.** It keeps the last four proofs that had entries left, with their timeline. A page that may end the feed is still read anew, so a batch is downloaded about twice: 164 bytes for each entry, in one run.

At first such a page named the kept proof's height, which could be below an earlier answer of the same gateway (P4). A record of calls under faults showed that.

**Tests.** `feed_pages_within_one_batch_need_no_second_download`, `feed_page_from_a_cached_proof_is_not_below_a_later_receipt`.
