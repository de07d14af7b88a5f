# A fast clock omitted live grants

**Found** by a model-made tester at 798aa2b0. `grant list` on a host that was 2 hours ahead omitted a grant under which the next height debited 900 credits.

**Cause.** The client dropped verified grants by its own clock, because an idle ledger's table keeps expired ones.

**Fix.** Only the certified timestamp ends a grant, also in dry runs. If the local clock is past an expiry, the client has the ledger finalize an empty batch, and reads again. With a slow clock on an idle ledger, a grant that has expired since the answer's height is still listed, which is true of that height.

**Test:** `reader_with_a_fast_clock_lists_a_live_grant`.
