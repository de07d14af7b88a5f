# A backlog of concurrent requests was copied to a second validator

Found by a model-made test of the client library before 9e58f39.

**Symptom.** 13 of 20 concurrent requests were hedged, although their validator saved one every 100 ms.

**Cause.** The client assumed that requests arrive in the order in which it created them. HTTP/2 reorders them, so the first looked late. A first fix
addressed only that, and the test still failed: a late request that was saved after 700 ms was taken for a probe that had overtaken the backlog, and
moved the route.

**Fix.** Requests that are sent between two results form a burst. While results come at least every 700 ms, each counts as the last of its burst. Only
a real probe moves the route.

**Cost and limits.** A validator can hold back one request of a burst of over 1,024 operations until the others have drained. The simulator's clients
do not model bursts.

**Test.** `backlog_of_concurrent_requests_that_drains_is_not_copied_to_other_validators`.
