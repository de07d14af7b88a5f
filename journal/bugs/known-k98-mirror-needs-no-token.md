# A mirror on loopback needed no token

**Found** by a model-made tester at 798aa2b0. Any local program read all balances and transfers.

**Cause.** `--token-file` was required only beyond loopback.

**Fix.** Without that option, the mirror creates `token` in its data directory, so an upgraded one still starts and follows. `--trust-loopback` opts out. The routes that are public at a validator are public here too, so `audit --url` needs no token.

**Test:** `mirror_on_loopback_needs_its_current_token_on_every_route_that_shows_an_account`.
