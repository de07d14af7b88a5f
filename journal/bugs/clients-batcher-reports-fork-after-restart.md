# After a restart, a batcher rejected its receipts as a fork

**Found** by a model-made tester of the clients at 798aa2b0. A program ran throughout a restart that discarded heights. Its next payments executed, but each ended as `Unknown` with "the ledger has forked".

**Cause.** The client caches certificates by height alone, so it keeps the discarded ones. The signer refuses only requests with keys after such a restart.

**Fix.** Open.

**Test:** `epochs::restart_library::batcher_reports_a_result_or_sends_nothing_after_its_heights_are_discarded`.
