# Misread UTF-8 without ASCII characters was paid again

**Found** by a model-made test of the commands at feae561. `Аренда март` was new after its UTF-8 was read in code page 1251.

**Cause.** Only their ASCII characters related a text to its misread UTF-8.

**Fix.** The [readings](files2-code-page-pays-again.md) of such a text include UTF-8, in both directions. They also gained code pages 1254, 1257 and 850.
The last is paired only with 1252, because with Mac Roman it makes `Möller` of `MÜLLER`. A text whose letters were dropped or transliterated stays another text.

Adding KOI8-R or 866 to those readings would refuse series such as `Б-17` and `С-17`. So other encodings are recognized by their effect: with an equal payee, amount and
ASCII characters, a reference refuses a row if the other characters have changed their script or case. That needs no list of code pages. The ledger holds only
digests of an id, so the row's id is read in about 45 encodings, and the same test applies to a match. Nothing stored has changed.

**Cost.** 20,000 rows with a Cyrillic id and reference, each with an earlier payment of its payee and amount, took 13.8, 14.1 and 15.7 s, alternating with 8.1, 9.6 and 9.7 s
at 8d311ee, on 4 cores at a load average above 40. The first run of 8d311ee had no earlier payments.

**Open.** A rare misreading that keeps every letter's script and case has the form of the next invoice of a series, which must be paid. 1251 reads the `С-17` of ISO 8859-5 as `Б-17`.

**Test:** `retries::id_whose_letters_were_replaced_only_refuses_a_row`, `reference_that_was_read_in_another_code_page_matches` and the clerk tests in `resemblance.rs`,
where `misread_reference_with_the_same_script_and_case_is_refused` is a known failure.
