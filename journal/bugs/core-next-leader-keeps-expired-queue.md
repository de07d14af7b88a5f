# The next leader reported a stall for requests that had expired in its queue

**Found by** a model-made tester. A former leader returned as the next one, and answered 503 at `/ready` whenever the ledger idled.

**Cause.** The next leader keeps the requests that reach it early. Only selecting a batch removed expired ones, and the status counted the queue as pending work.

**Fix.** Only a leader's queue counts as pending, since each sender also forwards to the leader. Housekeeping removes a follower's expired requests, so that its timers slow down again.
Removal alone would have left a false stall until the expiry.

**Test.** `r2_request_that_reached_a_follower_is_not_its_pending_work_and_is_dropped_at_its_expiry`.
