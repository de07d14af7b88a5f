# A new id with an accent was refused

**Found** by a model-made test of payment files at 62b6738. `Å-17` was refused after `A-17`, and `rent-flat-20` after `rent-flat-20Б`.

**Cause.** The [search for damaged ids](files2-code-page-pays-again.md) took equal ASCII characters for a lost letter, whatever the reference.

**Fix.** An id without its accents is another id. A possibly lost letter counts only if the rows [may be one invoice](payments5-id-spellings-misjudged.md).

**Test:** `retries::ids_of_every_row_and_script_decide_before_contents`.
