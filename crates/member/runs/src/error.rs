//! Why a command stops before it has a result.

use silverbrook_client::ClientError;
use silverbrook_types::Height;

use crate::Doubt;

const REPAIR_ADVICE: &str = "replace payment-index/, beside the profile or in the gateway's directory, \
    with another host's copy; or delete it, and it is rebuilt from the history that the validators keep";

pub(crate) type Result<T, E = RunError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum RunError {
    #[error(transparent)]
    Doubt(#[from] Doubt),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("the validators pruned height {0} while it was being read")]
    PrunedDuringRead(Height),
    #[error("other payments of this member held the payment lock until --timeout")]
    Contended,
    #[error("cannot predict the outcomes: {0}")]
    Prediction(String),
    #[error("the payment index failed: {0}. If it is damaged, {REPAIR_ADVICE}")]
    Index(rusqlite::Error),
    #[error("the payment index is damaged: {0}. To repair it, {REPAIR_ADVICE}")]
    DamagedIndex(&'static str),
    #[error("the payment index has format version {0}, which a later release wrote")]
    LaterIndex(u32),
}

impl From<rusqlite::Error> for RunError {
    fn from(error: rusqlite::Error) -> Self {
        Self::Index(error)
    }
}
