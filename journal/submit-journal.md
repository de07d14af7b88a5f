# Rerunning a CSV of transfers without paying twice

**Problem.** The ledger deduplicates a request id only until the request expires, at most 120 s. A person reruns
an interrupted file hours later.

| Option | Why not |
| --- | --- |
| Derive request ids from the file | After expiry the id is free again, and the new expiry makes it another request. It also makes next month's identical file look paid |
| Look the id up before sending | "Not found" is one validator's claim, and the first request may still be in a queue |
| Use the receipts CSV as the record | It is written after sending, which is the window that matters, and people edit it |
| An append-only log | Needs torn-tail recovery, and must tell a torn tail from damage, for one write per 1,024 rows |

**Decision.** One file per request, replaced atomically and synced before the request is sent. A rerun resends
the stored bytes, and signs again only on f + 1 statements of absence. Entries carry a checksum, because a
damaged request would be truthfully proved absent and then paid again. The journal is named after the input, not
the receipts file, so a rerun with another `--receipts` still finds it. It binds the parsed rows, so saving the
file again from a spreadsheet is harmless and changing a row is refused.

A journal that is found by file name does not protect a renamed or copied file. So `submitted/`, beside the profile,
maps the digest of the rows to their journal, and a second journal needs `--repeat`. Keeping the journal itself under
that digest was rejected: it would not notice a row that was edited between two runs.

Concurrent requests can be ordered either way, and a file that funds an account and then spends from it would fail at
random. One at a time, though, gave 3,400 to 4,100 rows/s, against 24,000 to 30,000 with 32 in flight (4 validators on
one shared machine). Order matters only through `insufficient_funds`, so `submit` reads the balances, and sends 32 at a
time if they cover every debit without any of the file's credits.

**Numbers in CSV files.** Of 86 spreadsheet-style variants of an accounts file and a schedule, 51 gave the same
result, one (a header alone) gave an empty schedule, and 34 were refused with the cause; none was misread. Exponent
notation is refused on purpose: `1.23457E+15` is what a spreadsheet leaves of a 16-digit amount.
