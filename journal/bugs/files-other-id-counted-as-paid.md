# A row counted as paid because an equal row with another id was

**Found** by a model-made test of payment files at 9e58f39. `0002` was reported as applied after its run had paid only `0001`.

**Cause.** An id that a spreadsheet may rewrite matched any row with equal contents.

**Fix.** `identity.rs` matches by contents only if one side has no id, or both are one integer. Different ids never pair, even with
`--skip-paid`. An integer with leading zeros now counts as stable. So a file whose date-like ids a spreadsheet has rewritten is refused as
changed, where it used to pass.

**Test:** `retries::ids_of_every_row_and_script_decide_before_contents`, and the step `pay_equal_rows` of the model.
