# An upgraded gateway reported a paid key as `invalid`

Found by a model-made tester, before the release.

**Symptom.** One name missed a deadline, and another paid the same key text. A gateway that had followed the lane as 0.5.0 answered the second name with 409, also after its upgrade.

**Cause.** The record of the miss had a new annotation. The old cache dropped it, and with it the owner, so the record hid every name's namespace.

**Fix.** The record has the existing annotation for an owner. Its contents, one placeholder, mark it as a miss.

**Test.** `missed_deadline_has_an_annotation_that_earlier_releases_keep`.
