# A misread id is paid again in another case, or from a later linked row

**Found** by a model's reading of the code at 8d311ee, and reproduced on the mock ledger with `Счет 17`, `яВЕР 17` and `ЯВЕР 17`.

**Cause.** The ledger holds digests of an id, so a row hashes its own readings in the rare code pages, and compares the exact text. A later row of a linked group has only the digest of its spelling, which omits case.

**Open.** Comparing spellings would find both, but would refuse ordinary series. `Б-17` in Windows-1251 reads as `а-17` in KOI8-R, which has the spelling of the next id `А-17`. Only the
case tells that misreading from another id. An exact digest for later rows would change format version 4.

**Test:** `resemblance::misread_id_in_another_case_is_refused` and `misread_id_of_a_later_linked_row_is_refused` are known failures.
