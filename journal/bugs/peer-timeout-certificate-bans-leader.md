# A peer's timeout certificate could have an honest leader banned

**Found by** a model-made review, as an untried lead. A test of four `Consensus` instances confirmed it. It was not shown on processes.

**Symptom.** Every follower rejected the new leader's first proposal as `UnjustifiedRound`, which leads to a ban.

**Cause.** A proposal held the leader's stored timeout certificate, which is the first one of its round, and not always its own. A faulty earlier leader can make one from honest timeouts and its own, which reports a round without a QC.
If that arrived between the start of the leader's own aggregation and its result, with no tick in between, the leader proposed on a parent that the attached certificate forbids.

**Fix.** The proposal holds the certificate from which the leader chose its parent. No safety rule changed.

**Test.** `l5_proposal_holds_the_leaders_own_timeout_certificate_and_not_a_peers`.
