# When two rows are the same payment

[Runs](runs.md) replaced this design.

**Problem.** Release 1 recognized [whole files](submit-journal.md), so correcting one row paid the others again, and `--repeat` under last month's
file name paid nothing. Rows need keys, but a file does not say which earlier rows it means.

| Key of a row | Fails when |
| --- | --- |
| File and line | The file is corrected, sorted or renamed |
| The reference | Two suppliers use one invoice number, or a trade and its fee share one |
| Accounts and reference, numbered within the file | Two files number a shared row differently while one is in flight |
| All contents, numbered among identical rows (chosen) | A paid row is edited; or rows without a reference are equal by chance |

Both remaining cases are detected, and refused with the flag that decides them. Keys with the same accounts and reference share 8 bytes, so
a prefix scan finds an edited row. Each call also names its run: a digest of the file's keys, their number, and for a repeat the height
below which payments do not count. The cache counts each run's paid calls. A file continues a run if it holds all of those, and has no
more unpaid rows than the run lacks. A threshold on the overlap was rejected: no user could predict what it pays.

A repeat reuses the rows' keys, which the ledger allows a writer that has seen them. Generation numbers in the keys were the first plan,
and turned out to add nothing. The ledger cannot tell a repeat that was killed after its last request from a finished one, so a local file does.
`--key NAME` needs none.

The fault test found that a file was paid again when its `--key` was left out, because the name was part of the prefix. Only the suffix has it now.

A run that would partly fail stops first. One that would fail entirely is sent, since it pays nothing and gets proved rejections.
