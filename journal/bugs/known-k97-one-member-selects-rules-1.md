# One member could launch the ledger on rules version 1

**Found by** a model-made tester. `genesis assemble` took the least version of the contributions, and did not report it.

**Cause.** Nothing compared that version with the latest.

**Fix.** `assemble` refuses contributions of different versions unless it gets the least as `--rules-version`, names the members, and prints the version. If all have the same earlier version, it warns. A refusal there was tried, and broke the recorded launches of every earlier release. `status` reports `outdated_rules` on version 1.

**Test.** `assembly_refuses_an_earlier_rules_version_unless_it_is_given`.
