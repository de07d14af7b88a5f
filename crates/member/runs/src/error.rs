//! Why a command stops before it has a result.

use silverbrook_client::ClientError;
use silverbrook_types::Height;

use crate::Doubt;

pub(crate) type Result<T, E = RunError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum RunError {
    #[error(transparent)]
    Doubt(#[from] Doubt),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("the validators pruned height {0} while it was being read")]
    PrunedDuringRead(Height),
    #[error("another run of this member is being paid, and did not finish within --timeout")]
    Contended,
    #[error("cannot predict the outcomes: {0}")]
    Prediction(String),
    #[error(
        "the payment index failed: {0}. If it is damaged, delete payment-index/ beside the profile or \
         in the gateway's directory; it is rebuilt from the ledger"
    )]
    Index(rusqlite::Error),
}

impl From<rusqlite::Error> for RunError {
    fn from(error: rusqlite::Error) -> Self {
        Self::Index(error)
    }
}
