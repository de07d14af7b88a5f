# An invoice was paid again after a wrong code page

**Found by** a model-made test of payment files at 0c12027.

**Symptom.** `Dvořák 17` was paid, and a second run paid the same export read as `Dvoøák 17`.

**Cause.** Once the comparison told all letters apart, it took a text for damaged only if it had replacement characters or was misread UTF-8. One code page that is read as another gives valid letters.

**Fix.** A row also searches for each reading of its id and reference between common code pages, in either letter case. Such a match only refuses the row. Box-drawing characters mark UTF-8 that was read in a code page of DOS. An id in which punctuation may stand for letters, such as `Z_hler 7`, is refused if the same payee was paid under an id with its ASCII characters, unless the references differ.

Refusing every id with equal ASCII characters, as 9e58f39 did, would be one rule for all of these. But `наем-май-2027` and `наем-юни-2027` are two payments, and the ledger holds only digests, so the readings are enumerated.

**Cost.** 50,000 rows with a Cyrillic id and reference took 16.2, 14.0 and 14.8 s, with 11 to 12 s of CPU, alternating with 3.1, 3.9 and 2.7 s and 1 s of CPU at 9e58f39, on 4 cores at a load average above 100.

**Test.** `retries::id_whose_letters_were_replaced_only_refuses_a_row`, `reference_that_was_read_in_another_code_page_matches` and `id_that_was_paid_as_read_in_another_code_page_refuses_a_row`.
