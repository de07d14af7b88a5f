# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its
time. The current rules and figures are in [docs/](../docs), and [bugs/](bugs/README.md) has an entry for each bug.

## Protocol

- [One rule for the leader: finalize in time](replica-redesign.md)
- [Repairs of the rewritten liveness rules](liveness-repairs.md)
- [Faulty leaders' terms, and their successors' speed](faulty-leaders.md)
- [The leader's clock, and a flood that follows the leader](leader-clock.md)
- [Judging a leader by what it controls](leader-replacement.md)
- [A cheap change of leader, and a backoff that faulty leaders cannot use](change-of-leader.md)
- [What a leader's timers allow for](allowances.md)
- [Certificates with gaps, and batches that do not arrive](certificate-gaps.md)
- [Why P8's delay and gate G2 cannot both hold on hosts that pause](delay-and-honest-leaders.md)
- [Defences that feed an overload](overload-feedback.md)
- [Rules version 2](rules-version-2.md)
- [Grants without a new circuit](grants.md)
- [Request ids name their expiry](request-ids.md)
- [A salt in each batch's proof](batch-salt.md)
- [Finality after one quorum certificate](early-finality.md)
- [Six halts from the protocol review](halts.md)
- [Proposing ahead of the round](pipelining.md)
- [Pipelined rounds](pipelined-rounds.md)
- [Leader terms beside Jolteon rounds](leader-terms.md)
- [The leader names the provers](prover-assignment.md)
- [Ranking provers and sizing batches](prover-scheduling.md)
- [Recovery from a stall, packet loss and a retry storm](backlog-recovery.md)
- [Pacing by the quorum, and less work for slow validators](pacing.md)
- [Small batches while the quorum and aggregation keep up](batch-size.md)
- [The leader's load, windows and overload](leader-load.md)
- [Broadcast of batches and proofs](broadcast.md)
- [The prover broadcasts its own proof](prover-broadcast.md)
- [Junk proofs, and the slowest validator](junk-proofs-and-slow-validators.md)
- [Staying fast with a third of the validators cheating](adversary-defences.md), replaced by [replica-redesign.md](replica-redesign.md)
- [Epochs](epochs.md)
- [Repairing a ledger time that ran ahead](time-repair.md)
- [Idempotency keys on the ledger](lanes.md)
- [One genesis root for each launch](launch-nonce.md)
- [Rules version 3](rules-version-3.md)
- [Cancelling aggregation, and the work of slow validators](aggregation-cancellation.md)
- [Catching up faster than the ledger grows](catch-up.md)

## Proofs

- [The proof system of circuit 2](circuit-2.md)
- [Tuning circuit 2 in the validator](circuit-2-tuning.md)
- [The sumcheck prover's kernels and threads](sumcheck-speed.md)
- [One permutation across the lanes of a register](single-permutation.md)
- [Proving beside other threads](prover-contention.md)
- [Keeping the top of a step key's tree](tree-tops.md)
- [Latency on one machine, and the class on real hosts](one-machine-latency.md)
- [CPU time and overload on one machine](one-machine-cpu.md)
- [Circuit 2 in the validator](circuit-selection.md)
- [Recursion for circuit 2](recursion-2.md)
- [Poseidon2's rounds, before the keys of circuit 2 were frozen](poseidon2-rounds.md)
- [Proof parameters](proof-parameters.md)
- [The state tree and the batch circuit](batch-circuit.md)
- [Prover and verifier speed](prover-speed.md)
- [The tables of the recursive verifier](recursion-circuit.md)
- [Step width and mixed size classes](aggregation-width.md)
- [Scheduling aggregation](aggregation-scheduling.md)
- [Checking every height, and the start-up check of the circuits](history-replay.md)

## Validator

- [Threads of a validator](node-threads.md)
- [Transport between validators](transport.md)
- [Host names that get no answer](name-resolution.md)
- [Submitting and reading over HTTP](http-api.md)
- [Bounding what an HTTP caller holds](http-limits.md)
- [TLS and access control without certificate work](api-access.md)
- [Health that counts voters](health-reports.md)
- [Memory and CPU of a validator that is not proving](validator-cost.md)
- [The cost of a vote](vote-cost.md)
- [Site collectors](site-collectors.md)
- [The cost of a request and of a call](request-cost.md)
- [Restarting a validator](restart.md)
- [A restart from signed inputs](disaster-recovery.md)
- [Closing the gaps in recovery](recovery.md)
- [State sync](state-sync.md)
- [Backfill from pruned peers](backfill.md)
- [A validator's memory, and its limit](validator-memory.md)
- [What a voter and a leader could still save](voter-cpu.md)

## Storage and formats

- [Storage: two logs, and segments that may overlap](storage.md)
- [The history index](history-index.md)
- [A validator keeps its own member's history](own-log.md)
- [History that stays usable for years](history-at-scale.md)
- [A mirror, and reads that need no replica](mirror.md)
- [Backups, retention and output files](backups-and-retention.md)
- [Absence is no evidence: manifests](manifests.md)
- [Freezing the formats](format-freeze.md)
- [Upgrading a ledger that release 1 left unfinalized](release-1-upgrade.md)
- [Upgrading each released format at an agreed time](upgrade-to-format-5.md)
- [Last copies](last-copies.md)

## Clients and commands

- [A floor for reads across gateways](read-barrier.md)
- [Timelines](timelines.md)
- [One submitter, with the ledger as its record](submitter.md)
- [The gateway](gateway.md)
- [When a gateway may refuse a key](final-refusals.md)
- [Exact identity, and one payment lock](exact-identity.md)
- [Checked payments in one lane](checked-payment-links.md)
- [Reconciliation](reconciliation.md)
- [A deadline for each call](deadlines.md)
- [Named runs instead of guessed identity](runs.md)
- [Settlement runs through the gateway](gateway-runs.md)
- [When two rows are the same payment](row-keys.md), replaced by [runs.md](runs.md)
- [Rerunning a CSV of transfers without paying twice](submit-journal.md), replaced by [runs.md](runs.md)
- [Reading a payments file](csv-reader.md)
- [How long a client lingers before it signs](client-batching.md)
- [Failover from a validator that is silent, slow or lying](client-failover.md)
- [Receipts from a second validator, and three copies of an omitted request](secondary-receipts.md)
- [A client on a forgetful or slow link](client-links.md)
- [Several requests in flight under a daily limit](concurrent-budgets.md)
- [History without the member's own validator](history-reads.md)
- [Answers that cannot look whole when they are not](whole-answers.md)
- [Limits of access control and audits that stay](access-limits.md)
- [One caller's share of a server](caller-shares.md)
- [What an answer needs before it says "unpaid"](negative-answers.md)
- [One check for every way to pay](one-payment-check.md)
- [The state of a profile](profile-state.md)
- [What a read falls back to](read-verification.md)
- [A member's window, in cost](member-window.md)
- [Leads about operators' procedures](operator-leads.md)
- [A last id without a line ending](truncated-ids.md)

## Measurements

- [Baseline](baseline.md)
- [From one machine to 400 validators](400-validators.md)
- [Where the time goes](time-budget.md)
- [Release 0.5.0 against each gate and target](release-figures.md)
- [What the slowest voters do](slow-voters.md)
- [Sizing a devnet on one machine](single-machine-measurements.md)
- [Overload, and traffic that nothing was tuned for](overload.md)
- [Twice the capacity for five minutes](sustained-overload.md)
- [The node at 500,000 transfers a second](high-rates.md)
- [Bursts, control cycles and settlements](peak-loads.md)
- [Superseded runs of release 2](release-2-runs.md)
- [Comparison with HotStuff](hotstuff-comparison.md)
- [What the fixes of format 6 cost](cost-of-format-6.md)
- [The seconds after a power loss of all validators](restart-of-all.md)

## Tests and model-made reviews

- [A development profile, and two tiers of tests](build-profile.md)
- [What can leave the crate `types`](types-split.md)
- [A new user's trial of release 2](user-trial.md)
- [Acting out the manual's warnings](warnings-check.md)
- [Simulating the replica, and what that found](simulation.md)
- [A simulator that shows the collapses](simulator-model.md)
- [Checking the rules after blocks stopped holding batches](model-check-of-tips.md)
- [Attacking the rebuilt replica](collusion.md)
- [Review of the rewritten replica](protocol-review-2.md)
- [The promise check](promise-check.md)
- [The payments check](payments-check.md)
- [The promises of release 0.5.0, checked on one build](release-promise-check.md)
- [Coverage-guided fuzzing](fuzzing.md)
- [The wall time of CI](ci-time.md)
- [Audit of deleted and changed tests](test-audit.md)
- [Review of the constraints](constraint-review.md)
- [Review of the recursion of circuit 2](recursion-2-review.md)
- [Review of library assumptions and style](library-review.md)
