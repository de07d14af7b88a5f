//! Work that the caller runs off the scheduler's thread.

use silverbrook_types::ValidatorIndex;

use crate::{Job, RangeProof};

/// The proof system, and this validator's finalized history. No input may cause a panic.
pub trait Backend {
    /// Returns the proof of `job.span`. The proofs in `job.ranges` are not yet verified.
    fn prove_range(&self, job: &Job) -> Result<Vec<u8>, String>;
    /// Checks the proof against this validator's own checkpoints at both ends of its span.
    fn verify_range(&self, proof: &RangeProof) -> Result<(), String>;
}

/// At most one proving task is in flight.
#[derive(Clone, Debug)]
pub struct Task(pub(crate) Work);

#[derive(Clone, Debug)]
pub struct TaskResult {
    pub(crate) work: Work,
    /// The proof, or nothing for a verification.
    pub(crate) result: Result<Vec<u8>, String>,
}

#[derive(Clone, Debug)]
pub(crate) enum Work {
    Prove { coordinator: ValidatorIndex, job: Job },
    VerifyJobResult { worker: ValidatorIndex, proof: RangeProof },
    VerifyAggregate { peer: ValidatorIndex, proof: RangeProof },
    VerifyHandover { peer: ValidatorIndex, proof: RangeProof },
}

impl Task {
    /// The job of a proving task, which takes seconds. A verification takes milliseconds.
    pub fn get_job(&self) -> Option<&Job> {
        match &self.0 {
            Work::Prove { job, .. } => Some(job),
            _ => None,
        }
    }

    pub fn run(self, backend: &impl Backend) -> TaskResult {
        let result = match &self.0 {
            Work::Prove { job, .. } => backend.prove_range(job),
            Work::VerifyJobResult { proof, .. }
            | Work::VerifyAggregate { proof, .. }
            | Work::VerifyHandover { proof, .. } => {
                backend.verify_range(proof).map(|()| Vec::new())
            }
        };
        TaskResult { work: self.0, result }
    }
}

impl TaskResult {
    /// Describes a failure, for the log.
    pub fn describe_error(&self) -> Option<String> {
        let error = self.result.as_ref().err()?;
        let (action, peer, span) = match &self.work {
            Work::Prove { coordinator, job } => ("prove the job", coordinator, job.span),
            Work::VerifyJobResult { worker, proof } => ("verify the result", worker, proof.span),
            Work::VerifyAggregate { peer, proof } => ("verify the aggregate", peer, proof.span),
            Work::VerifyHandover { peer, proof } => ("verify the range", peer, proof.span),
        };
        let (start, end) = (span.start, span.end);
        Some(format!("cannot {action} from validator {peer}, positions {start}..{end}: {error}"))
    }
}
