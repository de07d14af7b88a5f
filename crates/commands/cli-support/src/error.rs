//! The distinction between bad input (exit code 2) and other failures (exit code 1).

use std::fmt::Display;

use silverbrook_api::ErrorCode;
use silverbrook_client::ClientError;

/// An argument or input file is wrong, so repeating the command unchanged cannot succeed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InputError(pub String);

/// Returns early with an [`InputError`] unless the condition holds.
#[macro_export]
macro_rules! ensure_input {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::error::InputError(format!($($message)+)).into());
        }
    };
}

pub use ensure_input;

pub trait InputContext<T> {
    /// Converts the error into an [`InputError`] whose message starts with `subject`.
    fn with_input_context(self, subject: impl Display) -> Result<T, InputError>;
}

impl<T, E: Display> InputContext<T> for Result<T, E> {
    fn with_input_context(self, subject: impl Display) -> Result<T, InputError> {
        self.map_err(|error| InputError(format!("{subject}: {error:#}")))
    }
}

pub fn get_exit_code(error: &anyhow::Error) -> u8 {
    let is_future_time = matches!(error.downcast_ref(), Some(ClientError::Refused(problem)) if problem.code == ErrorCode::PeriodNotEnded);
    if error.is::<InputError>() || is_future_time { 2 } else { 1 }
}
