//! A file of JSON lines that says which token submitted what, and with which result.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use serde::Serialize;
use silverbrook_api::Problem;
use silverbrook_client::get_unix_time_ms;

use crate::GatewayError;
use crate::bodies::{SavedSubmission, TransferBody};

pub struct CallLog {
    path: PathBuf,
    file: RwLock<File>,
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum CallEvent<'a> {
    Transfers { transfers: &'a [TransferBody] },
    OpenAccount,
    Saved(&'a SavedSubmission),
    Error(&'a Problem),
}

#[derive(Serialize)]
struct Line<'a> {
    time_ms: u64,
    token: &'a str,
    key: &'a str,
    #[serde(flatten)]
    event: CallEvent<'a>,
}

impl CallLog {
    pub fn open(path: PathBuf) -> Result<Self, GatewayError> {
        Ok(Self { file: RwLock::new(open_file(&path)?), path })
    }

    /// One `write` per line, so several gateways may share the file.
    pub fn append_event(&self, token: &str, key: &str, event: CallEvent<'_>) -> io::Result<()> {
        let mut line =
            serde_json::to_vec(&Line { time_ms: get_unix_time_ms(), token, key, event })?;
        line.push(b'\n');
        (&*self.file.read()).write_all(&line)
    }

    /// Follows a rotation of the file.
    pub fn reopen_file(&self) -> Result<(), GatewayError> {
        open_file(&self.path).map(|file| *self.file.write() = file)
    }
}

fn open_file(path: &Path) -> Result<File, GatewayError> {
    let file = File::options().append(true).create(true).mode(0o600).open(path);
    file.map_err(|error| GatewayError::Io(format!("cannot write {}", path.display()), error))
}
