# A quoted, mistyped row above the header was dropped

**Found** by a model-made test of payment files at b2454a3. `0,"1O",500,"Grid fee"` and `0,1OO,500,Grid fee` above the header were skipped, with exit code 0.

**Cause.** Two characters other than digits in an account, quotes included, made a line a title.

**Fix.** A line with a row's fields is refused if two required values may be numbers, with its quotes parsed or ignored. That includes a title such as
`Q1;2027;1.700,00` above three columns, which is a valid row but for one character. The message names the line, and says to delete it if it is a title.

A date as the first account is no exception, so the title `2027-01-09;1;1700` above three columns is refused too. One number suffices, as the payer or
the amount, if the line fills more than the required columns. A short line is compared too, unless it starts with a word or a date.

**Limit.** `Main,Acme,500` has the form of `Payments,January,2027`, and a short `Main,1,500` that of `Run,12,1700`. Neither names a payer's account, and no rule
refuses them without refusing those titles, so they are skipped.

**Test:** the tests whose names contain `title` in `table/tests/payments.rs`.
