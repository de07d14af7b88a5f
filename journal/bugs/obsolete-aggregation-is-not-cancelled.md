# An obsolete aggregation job ran to its end

**Found by** model-made runs on 400 validators. Starved 2-vCPU validators ran one job for 28 to 57 s beside their votes, mostly the genesis proof, which a peer had long delivered.

**Cause.** The scheduler tested a task's relevance only until the job started.

**Fix.** Each tick cancels the running job if the stored aggregate has passed its span, or a verified proof of that span is held. An announcement of the span only starts a download. The job checks a flag before each genesis chunk, and before a step builds or proves its circuit.
[Cancelling aggregation](../aggregation-cancellation.md) has the design and the measurements.

**Tests.** `job_is_cancelled_once_by_a_valid_proof_and_never_by_an_invalid_one` and its neighbours, and `cancellation_ends_chunks_and_steps_only_inside_its_scope`.
