# An index of 0.5.0 lost the mark of a truncated id

**Found** by a model-made tester of [the lengths of ids](../truncated-ids.md). One host paid a cut file, and another read that run with 0.5.0. After its upgrade, the second host paid the complete row again.

**Cause.** 0.5.0 ignores the calls with the lengths, and the upgrade reads no run again. Nor did anything mark a cut id that 0.5.0 had paid itself.

**Fix.** Only the last row of a request can have ended its file. If its strict id has no length, it counts as possibly truncated for 65 days, in the migration and when it is read from the ledger.

**Limit.** A host that still runs 0.5.0 pays the complete row, as that release always has.

**Test:** `migration::last_id_that_format_5_has_paid_or_stored_may_be_truncated_for_65_days`.
