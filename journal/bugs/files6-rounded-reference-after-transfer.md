# A rounded reference was paid again after a keyed payment

**Found** by a model-made test of payment files, after the fixes that followed 8d311ee.

**Cause.** A program's numeric reference of 12 to 15 digits had no fingerprint of its amount.

**Fix.** It has one that only a rounded reference searches for. An existing index is rewritten once, which a marker in the table `reported` records.

**Test:** `resemblance::rounded_reference_is_refused_after_a_keyed_payment`.
