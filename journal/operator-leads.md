# Leads about operators' procedures

A model-made tester of release 0.5.0 left these without a script. Each was then run on real processes, unless its row says otherwise.

| Lead | Result |
| --- | --- |
| `change history` lists undone admissions like kept changes | [A bug, fixed](bugs/restart-history-lists-undone-admission.md) |
| A frozen member's dry run says `would_apply` | [A bug, fixed](bugs/suspect-frozen-dry-run-would-apply.md) |
| A discarded revocation and a rotation revive a thief's mandate | [A bug, fixed](bugs/suspect-restart-revives-revoked-keys-grant.md) |
| Under the supplied unit, a gateway caches no addresses | [A bug, fixed](bugs/leads-service-gateway-forgets-addresses.md) |
| A restart does not clear the payment index's table `attempts` | By reading: the rewrite after a restart now lowers each of its heights |
| The `history verify` of d8d52e02 refuses new archives before a switch of the rules | True, with an error that names both format versions. Auditors upgrade with the validators |
| A token with `--accounts` gains the feed at the upgrade | True. It got 403 before, and its feed now omitted a transfer of the member's other account |
| The id `FEE_1` passes a dry run after d8d52e02's gateway has paid `fee_1` | No longer: the dry run and the run are refused, also with `--repeat` |
| A run from a journal of a22d1ca is dated 60 s late | True, and left. `runs` shows the request's expiry, and the statement has the right time |
| A removed member has no own log, so after pruning its new hosts refuse chosen keys | Run only without pruning, where such a key pays. After pruning, the refusal is that of any host without the history |

The supplied units ran under systemd in private namespaces, in a model-made test of the operator's tools. It found [a skipped state directory](bugs/operator-approve-skips-unreadable-gateway-state.md).
In 1 of 85 attempts, a reload just after a start left the validator stopped, probably because SIGHUP arrived before its handler. The units now restart after that signal.
`read_only_profile_keeps_its_commands_and_epochs_and_shows_its_height_to_a_restart` imitates their read-only directories. No test in the project runs systemd.
