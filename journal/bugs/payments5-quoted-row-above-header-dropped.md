# A quoted, mistyped row above the header was dropped

**Found** by a model-made test of payment files at b2454a3. `0,"1O",500,"Grid fee"` and `0,1OO,500,Grid fee` above the header were skipped, with exit code 0.

**Cause.** Two characters other than digits in an account, quotes included, made a line a title.

**Fix.** A line with a row's fields is refused if two required values may be numbers, with its quotes parsed or ignored. That includes a title such as
`Q1;2027;1.700,00` above three columns, which is a valid row but for one character. The message names the line, and says to delete it if it is a title.

A date as the first account is no exception. [A later fix](files7-short-row-above-header-dropped.md) refuses lines that start with a word too.

**Test:** the tests whose names contain `title` in `table/tests/payments.rs`.
