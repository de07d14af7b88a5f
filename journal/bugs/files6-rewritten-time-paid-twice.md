# A timestamp with rewritten seconds was paid again

**Found** by a model-made test of payment files, after the fixes that followed 8d311ee.

**Cause.** Two references in one notation of a date were never compared.

**Fix.** A timestamp also has the fingerprint of its minute, within which the seconds are compared. The query without separators no longer omits the series. Comparing a whole day was quadratic, so rounding into the next minute stays open.
Rounding to whole seconds changes the notation, and is refused. Rounding to milliseconds carries for one timestamp in 120,000, and any other paid row of its file still refuses that file.
Searching the adjacent minutes needs date arithmetic in each notation, and was not built.

**Test:** `resemblance::timestamp_with_rewritten_seconds_is_refused`.
