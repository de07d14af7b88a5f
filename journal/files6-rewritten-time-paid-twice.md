# A timestamp with rewritten seconds was paid again

**Found** by a model-made test of payment files, after the fixes that followed 8d311ee.

**Cause.** Two references in one notation of a date were never compared.

**Fix.** A timestamp also has the fingerprint of its minute, within which the seconds are compared. The query without separators no longer omits the series. Comparing a whole day was quadratic, so rounding into the next minute stays open.

**Test:** `resemblance::timestamp_with_rewritten_seconds_is_refused`.
