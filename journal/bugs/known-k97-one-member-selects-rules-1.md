# One member could launch the ledger on rules version 1

**Found by** a model-made tester. `genesis assemble` took the least version of the contributions, and did not report it.

**Cause.** Nothing compared that version with the latest.

**Fix.** `assemble` refuses an earlier version unless it gets it as `--rules-version`, names the members, and prints the version. `status` reports `outdated_rules` on version 1.

**Test.** `assembly_refuses_an_earlier_rules_version_unless_it_is_given`.
