# A leaked token paid after its file was replaced

**Found** by a model-made tester at 798aa2b0. 10 s after the operator replaced `--token-file`, the old token emptied an account.

**Cause.** The gateway and the mirror read that file once.

**Fix.** Both read it every 250 ms through `TokenLoader`. While it is missing or invalid, its token is refused and `/ready` fails.

**Test:** `replaced_or_missing_token_file_ends_its_token`, `mirror_on_loopback_needs_its_current_token_on_every_route_that_shows_an_account`.
