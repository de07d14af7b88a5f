# A slower validator stopped yielding aggregation sooner

**Found by** a model that read the scheduler, after runs in which the worst stragglers had an aggregation job.

**Cause.** A trailing validator left tasks to its peers until a lag of 22 s - `2T`, where `T` is its measured step time. From `T` = 11 s it therefore never yielded, and each of its jobs was urgent: unpausable, and at the priority of a batch proof.
A yielding validator that lost a claim also claimed another task in the same tick.

**Fix.** The lag up to which it yields uses the assumed step time, and no job is urgent while it yields. A lost claim is abandoned before the test for yielding.

**Tests.** `trailing_validator_with_slower_steps_starts_no_job_earlier` and `trailing_validator_claims_no_other_task_after_a_lost_claim`.
