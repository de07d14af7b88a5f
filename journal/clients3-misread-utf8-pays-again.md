# Misread UTF-8 without ASCII characters was paid again

**Found** by a model-made test of the commands at feae561. `Аренда март` was new after its UTF-8 was read in code page 1251.

**Cause.** Only their ASCII characters related a text to its misread UTF-8.

**Fix.** The [readings](files2-code-page-pays-again.md) of such a text include UTF-8, in both directions. They also gained code pages 1254, 1257 and 850.
The last is paired only with 1252, because with Mac Roman it makes `Möller` of `MÜLLER`. A text whose letters were dropped or transliterated stays another text.

**Open.** Other code pages are not covered (`reference_that_was_read_in_a_rare_code_page_is_refused`). KOI8-R and 866 map Cyrillic letters to other Cyrillic letters, so adding
them would refuse real series such as `Б-17` and `С-17`.

**Test:** `retries::id_whose_letters_were_replaced_only_refuses_a_row` and `reference_that_was_read_in_another_code_page_matches`.
