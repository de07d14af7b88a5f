# Failover from a validator that is silent, slow or lying

**Problem.** A member's validator can accept a request and never forward it. The client cannot tell that from a
slow ledger, and each hedge costs another validator a signature check and a forward. The options below were
rejected by working through cases, not by measurement, unless a figure is given.

| Option | Why not |
| --- | --- |
| Always hedge after 1 s | On a ledger whose finality takes 2.5 s, every request is sent three times |
| Hedge at twice the average latency | A validator that forwards late raises the average, and so its own allowance |
| Time only the last attempt | With a true latency of 1.2 s the sample is 0.2 s, so the client hedges forever |
| Suspend whoever misses the hedge delay | One ledger-wide stall suspends all honest validators, and all members herd onto the few not yet tried |
| Readmit a validator after a probe | A censor returns the receipt once the twin attempt has ordered the request, so it passes every probe |

**Decision.**

- The hedge delay is 1.5 times the time from a batch's *timestamp* to its receipt, plus 250 ms, between 1 and
  5 s. Late forwarding cannot raise it. Withholding receipts can, so one request every 2 s hedges at 1 s regardless.
- Slowness blames nobody. It only moves that member's cursor along its own random order of validators, for 5 minutes.
- Only evidence suspends a validator, for all members in the process: a prompt failure (2 s), silence for 750 ms
  after another validator delivered the receipt (2 minutes), or a response that does not verify (10 minutes).
- A statement of absence before the local expiry time counts as a failure. Otherwise one liar could end the
  attempts to get a request ordered, and make the client call all 400 validators for each request.

**A cost found by accident.** A profile taken while no validator was up showed 43% of the client's time in
the suspension list: each retry scanned 400 entries, with a lock and a clock read for each. Reading both once
per scan cut user CPU for 3 s of 30,000 transfers/s with all 400 down from 8.2 and 7.5 s to 4.6 and 6.6 s
(alternated, on a heavily shared machine). System time rose from 2.3 and 2.5 s to 3.5 and 4.2 s, so the total
gain is within the noise.
