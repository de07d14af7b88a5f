# An abandoned restart raised every later range of retired accounts

**Found by** a model-made tester, as a lead. After the approval of a restart with a huge `--retire-accounts`, each proposal from that host retired at least as many.

**Cause.** `approve` recorded the range beside `node.toml`.

**Fix.** `apply` records it, since no account is opened under a restart that nobody has installed.

**Test.** `abandoned_restart_raises_no_later_range`.
