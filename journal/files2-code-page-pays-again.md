# An invoice was paid again after a wrong code page

**Found by** a model-made test of payment files at 0c12027.

**Symptom.** `Dvořák 17` was paid, and a second run paid the same export read as `Dvoøák 17`.

**Cause.** Once the comparison told all letters apart, it took a text for damaged only if it had replacement characters or was misread UTF-8. One code page that is read as another gives valid letters.

**Fix.** A row also searches for each reading of its id and reference between five common code pages. Such a match only refuses the row. Box-drawing characters mark UTF-8 that was read in a code page of DOS. A text outside ASCII costs up to 20 more look-ups, which was not timed.

**Test.** `reference_that_was_read_in_another_code_page_matches` and `id_that_was_paid_as_read_in_another_code_page_refuses_a_row`.
