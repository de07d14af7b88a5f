# The next reference of a series was refused

**Found** by a model-made test of payment files at 6685c0e, which paid one payee one amount under about 110 series of references. A fault test had shown
`R1-132-0` refused after `R11-32-0`. Also refused were `Fee 1.11.2027` after `Fee 11.1.2027`, `ГВС 2027-01` after `Газ 2027-01`, and every later member of a series without
a word, such as `2027-02`, `February 2027`, `000002` or `2027/002`. The opposite error showed too: a paid id was paid again with the next reference of a dated series.

**Cause.** Three rules were wider than the damage that they stand for. Any reference that a spreadsheet may rewrite resembled any other with its payee and amount. So did
two with the same digits in other groups, and two words that differ in case, or in the position of a combining mark. The exception for dated series also filtered the search by id.

**Fix.** That exception is now the general rule: two references in one notation are compared by their contents. A rewriting changes the separators, the century or
the length of a fraction, or else keeps the value or the numbers, which the row searches for. A number of over 11 digits has no notation, since it may be rounded.
A moved separator gives another reference if that has a word. A difference in case counts only if some pair of encodings explains it. No stored fingerprint changed.

**Open.** An id without a word, such as `2027-0001`, still does not tell two rows apart: the ledger holds only its digest, so its notation is unknown.
A series that mixes notations is still refused, as is one that mixes recognized names of months with others (`maj 2027`, `czerwiec 2027`). Counting any word as a month
would pay `cze-27` after `Jun-27`.

**Test:** the module `recurring` of the clerks, and `resemblance::abbreviation_is_paid_after_a_word_of_its_length`.
`next_id_without_a_word_is_paid` and `reference_in_another_notation_is_paid` are known failures.
