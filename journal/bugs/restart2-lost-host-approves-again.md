# A replaced host approved a restart a second time

Found by a model-made test of the first repair of restarts, at da6f048.

**Symptom.** Two members lost their whole hosts after a restart, restored their keys, and repeated `approve` and `apply`. One height was saved twice.

**Cause.** Both lists of approvals were on the lost host.

**Fix.** A restart names the time of its proposal, and `init --recover` writes its own to `validator.recovered`. `approve` refuses an older proposal.

**Cost.** A member that replaces its host while a proposal circulates gives `--first-approval`. A host that is restored from an image, without `init
--recover`, is a rollback that nothing shows.

**Test.** `replaced_host_approves_only_a_restart_that_the_lost_one_cannot_have_approved`.
