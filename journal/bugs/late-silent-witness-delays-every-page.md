# One silent witness added 2 s to every page

**Found** by a model-made tester, in the change that added witnesses. With another member's validator paused, a gateway's statement of 40,000 rows took 70.5 s instead of 0.4 s.

**Cause.** The witnesses were asked in a fixed order, and nothing recorded a failure.

**Fix.** A reader asks last the witnesses that were slow or did not confirm. That alone leaves the delay on pages that none confirms whole, such as pruned ones. So a silent witness is also skipped for 30 s, on each page that two others answer. A suspension was rejected, because it would remove a witness that is needed.

**Cost.** The first page that meets a silent witness still waits 2 s. If that witness passes its health check, the page waits for half of the timeout, and may stay unconfirmed.

**Test:** `pruning::silent_witness_is_not_asked_for_every_page`.
