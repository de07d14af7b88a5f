# Three kinds of id were misjudged

**Found** by a model-made test of payment files at b2454a3. With one payee and amount but another reference, `Z_hler-7` was paid after `Zähler-7`, and `RentMAR27` after `RentMar27`. `Å-19` was refused after `a-19`.

**Cause.** Another reference ruled out a lost letter. Words of mixed case counted as a generated token. The id without accents had to match exactly.

**Fix.** With an equal amount, an `_` that precedes no digit may be a lost letter. A token needs a digit before a letter. The id without accents also matches in lower or upper case.

**Open.** `Z-hler-7` after `Zähler-7`, and `2027RentMAR` after `2027RentMar`, are still paid with another reference. Refusing every equal amount was considered and not built:
it would refuse the new ids `rent-flat-20` after `rent-flat-20Б`, and `5gXyZaa` after `5gXyZaA`. The ledger holds only digests of a paid id.

**Test:** the clerk tests in `id_spellings.rs`, where the open cases are known failures.
