# A gateway's CSV statement had rows of two histories

**Found** by a model-made test of restarts at 6dae065. A gateway was paused during a slow download, while a restart discarded those heights. It then completed the response with rows of the new history.

**Cause.** Later pages carry no certificate. The gateway exits after such a restart, but learned of it 0.1 s too late.

**Fix.** The response aborts if a later page has another opening or closing balance than the first.

**Limit.** By reading, two histories with equal balances still pass. Excluding that needs a query of the validators' epochs before the last page, which was not built.

**Test:** `csv_statement_fails_if_a_later_page_has_other_balances`.
