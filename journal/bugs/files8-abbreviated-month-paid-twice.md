# A month was paid again after a spreadsheet had abbreviated it

**Found** by a model-made test of payment files at 6685c0e. `lut.27` was paid after `luty 2027`, and likewise in Russian, Turkish and Finnish. The texts were typed, not saved by a spreadsheet.

**Cause.** Only the months of a list of languages counted as dates.

**Fix.** In any language, one word with a year resembles a prefix of that word with the year's last two digits, if payee and amount are equal. `INV-27` after `INV-2027` is still paid, because
nothing else changed. Both forms have the fingerprint of three letters and two digits, which an existing index gains when it is opened.

**Open.** Outside the listed languages, a date with a day, an abbreviation that is no prefix (`II.27`, `vlj.27`), and `Май 27` after `Май 2027` are paid again. The last has the form of `INV-27` after `INV-2027`.
A rule for days was not built. `abbreviated_date_with_a_day_is_refused_in_any_language` is a known failure.

**Test:** `resemblance::month_that_was_abbreviated_in_any_language_is_refused`.
