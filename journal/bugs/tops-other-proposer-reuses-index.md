# Only one member refused to reuse a discarded index

**Found by** a model-made tester. Another proposer than the one that had applied the admission gave its index to a stranger.

**Cause.** The others knew the admission only from their epoch caches, which are deleted after such a restart.

**Fix.** Each approver whose profile knows a discarded admission stores that chain in `key-changes-*`. That missed a proposer that never knew it. So each approver of an admission also [records the index beside its admin key](../rules-version-3.md#member-indexes), and refuses to give it to another name after a restart.

**Tests.** `approver_of_a_restart_remembers_the_admission_that_it_discards`, `discarded_index_is_not_reused_by_a_proposer_without_its_record`.

**Open** for an approver that has lost that record, which [looks like one that approved nothing](../rules-version-3.md#member-indexes). Marked test: `discarded_index_is_not_reused_by_an_approver_that_has_lost_its_record`.
