//! A tokens file of format version 3 or earlier has no closing line, so only the limits that were read
//! last show that it was cut short.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use silverbrook_atomic_file::replace_file;

use crate::token_file::NamedPermissions;

/// The tokens of the last valid file, which are kept across a restart.
#[derive(Default, Serialize, Deserialize)]
pub struct KnownTokens {
    #[serde(rename = "current")]
    pub tokens: NamedPermissions,
    #[serde(skip)]
    path: PathBuf,
}

impl KnownTokens {
    /// Empty if `path` is missing or damaged.
    pub fn read(path: PathBuf) -> Self {
        let stored = serde_json::from_slice(&std::fs::read(&path).unwrap_or_default());
        Self { path, ..stored.unwrap_or_default() }
    }

    pub fn replace_tokens(&mut self, tokens: &NamedPermissions) {
        if self.tokens != *tokens {
            self.tokens.clone_from(tokens);
            let bytes = serde_json::to_vec(self).expect("the map has only string keys");
            if let Err(error) = replace_file(&self.path, &bytes) {
                tracing::warn!("cannot write {}: {error}", self.path.display());
            }
        }
    }
}
