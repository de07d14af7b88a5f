# One member's import made another's validator unready

**Found by** a model-made test on real processes.

**Symptom.** A validator that had replaced its disk after all had pruned gave 503 to `/ready` until it had fetched what a peer imported.

**Cause.** The fix of [an early readiness](backup-wiped-validator-ready-before-refetch.md) turned pruned heights back into gaps once any peer supplied one. A faulty peer with archives could have prolonged that at will.

**Fix.** That step is removed. A recovery still waits for every peer and every claimed height, but once it has ended, older heights are fetched in the background.

**Cost.** If the only holder is unreachable for 30 s during a recovery, the validator stays ready while it fetches from that holder later, as in release 2.

**Test.** `heights_that_a_peer_imports_after_the_recovery_are_fetched_without_a_gap`.
