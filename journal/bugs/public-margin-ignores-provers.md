# The quorum margin ignored provers

**Found by** a model-made tester. Three of four validators only voted. The status showed a margin of 1 and no problem, and stopping the fourth halted the ledger. The stall was blamed on the leader.

**Cause.** Health reports carried no duties, so the margin counted only voters. Without a prover no batch is ordered, so the diagnosis stopped at the first stage.

**Fix.** A report says whether its validator proves and aggregates, which makes the peer protocol version 7. The margin is at most the running provers minus one.
`no_margin` warns once no more validators prove or aggregate than may still fail, and `no_prover` is critical.

The margin stops at 0 without a prover. A negative one means no quorum, at which gateways refuse reads that an idle ledger can still confirm.
The warning uses the existing kind, because a client of 0.5.0 cannot parse a status with an unknown one, and the warning may last for months.

**Tests.** `margin_counts_the_provers_and_a_halt_without_one_names_that_cause`, `aggregators_that_may_all_fail_cause_a_warning_and_leave_the_margin` and
`validators_that_only_vote_make_no_proof_and_follow_the_aggregate`.
