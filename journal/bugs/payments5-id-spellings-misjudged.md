# Three kinds of id were misjudged

**Found** by a model-made test of payment files at b2454a3. With one payee and amount but another reference, `Z_hler-7` was paid after `Zähler-7`, and `RentMAR27` after `RentMar27`. `Å-19` was refused after `a-19`.

**Cause.** Another reference ruled out a lost letter. Words of mixed case counted as a generated token. The id without accents had to match exactly.

**Fix.** With an equal payee and amount, such ids refuse the row unless a variant of its id shows that they differ by design. The ledger holds only digests,
so the variants are hashed: a letter after a number (`rent-flat-20Б`), or another case in a token of which one form has no word (`5gXyZaA`).
The id without accents also matches in lower or upper case. A first fix, for `_` alone, still paid `Z-hler-7` and `2027RentMAR`.

**Cost.** `rent-flat-20` needs `--repeat` after `rent-flat-20-май` with its payee and amount. So do tokens that differ only in case, if both spell a word by chance.

**Test:** the clerk tests in `id_spellings.rs`.
