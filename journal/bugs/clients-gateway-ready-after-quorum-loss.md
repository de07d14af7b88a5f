# A gateway stayed ready for 5 s without a quorum

**Found by.** A model-made test of the clients at 9e58f39.

**Symptom.** With two of four validators paused, `/ready` failed after 4.6 to 5.5 s instead of 3 s.

**Cause.** The 3 s ran from the last good report, and the validators themselves need over 2 s to notice the silence.

**Fix.** A report ends 250 ms after its own validator denies a quorum, unless another reports one. One run then took 2.8 s.

**Cost.** A gateway asks one validator for its status five times a second instead of twice.

**Test.** `denied_quorum_ends_the_readiness_before_the_report_would`.
