# A leader with a slow clock banned every honest peer

**Found by** a model-made test of the validator at 9e58f39.

**Symptom.** A member claimed its new admin key just after the notice ended. The leader, whose clock was 60 s behind, banned all three forwarders.

**Cause.** The ban exempted two errors that depend on the clock, and not the third.

**Fix.** `ChangeError::is_clock_dependent` decides, with an exhaustive match.

**Test.** `b5_change_that_another_clock_accepts_leads_to_no_ban`.
