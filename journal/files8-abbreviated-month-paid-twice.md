# A month was paid again after a spreadsheet had abbreviated it

**Found** by a model-made test of payment files at 6685c0e. `lut.27` was paid after `luty 2027`, and likewise in Russian, Turkish and Finnish. The texts were typed, not saved by a spreadsheet.

**Cause.** Only the months of a list of languages counted as dates.

**Fix.** In any language, one word with a year resembles a prefix of that word with the year's last two digits, if payee and amount are equal. `INV-27` after `INV-2027` is still paid, because
nothing else changed. Both forms have the fingerprint of three letters and two digits, which an existing index gains when it is opened. A month that becomes a Roman numeral is not recognized.

**Test:** `resemblance::month_that_was_abbreviated_in_any_language_is_refused`.
