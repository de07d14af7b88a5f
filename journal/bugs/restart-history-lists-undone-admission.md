# `change history` listed an undone admission like a kept key change

**Found by** a model-made tester, once.

**Cause.** A restart keeps whole seals, but not their admissions, quotas, settings, rules or circuit. The list had only `is_seal_discarded`.

**Fix.** Such a change has `undone_actions`.

**Test.** `member_whose_admission_was_discarded_cannot_rejoin_with_its_revoked_key`.
