//! The file in which a proposed change travels between members.

use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::files::OutputFile;
use silverbrook_cli_support::session::{LedgerArguments, Session};
use silverbrook_client::get_unix_time_ms;
use silverbrook_types::{
    Action, Authority, ChangeProposal, Digest, EpochState, FormatVersion, GenesisRoot,
};

use crate::approved_numbers::NewIndexes;

const HOUR_MS: u64 = 3_600_000;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ChangeFile {
    pub format_version: FormatVersion,
    pub genesis_root: GenesisRoot,
    pub proposal: ChangeProposal,
    /// For a restart: the epoch chain, and the certificate of the height that it names.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub restart_proof: Vec<u8>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_indexes: Option<NewIndexes>,
}

#[derive(Clone, Copy, clap::Args)]
pub(crate) struct ValidityArguments {
    /// The change can be applied for this long
    #[arg(long, value_name = "HOURS", default_value_t = 168)]
    valid_hours: u16,
}

impl ValidityArguments {
    pub fn get_duration_ms(self) -> u64 {
        u64::from(self.valid_hours) * HOUR_MS
    }
}

impl ChangeFile {
    /// Fails if `latest` would refuse the change whatever its approvals.
    pub fn new(
        latest: &EpochState,
        authority: Authority,
        actions: Vec<Action>,
        validity: ValidityArguments,
    ) -> Result<Self, InputError> {
        let now_ms = latest.descriptor.clock.to_timestamp_ms(get_unix_time_ms());
        let descriptor = &latest.descriptor;
        let genesis_root = latest.committee.genesis_root();
        let create_proposal = || {
            let sequence = descriptor.get_sequence(authority)?;
            let expiry_ms = now_ms + validity.get_duration_ms();
            let proposal = ChangeProposal { authority, sequence, expiry_ms, actions };
            descriptor.verify_new_keys(&proposal, genesis_root)?;
            descriptor.apply_proposal(&proposal, now_ms)?;
            descriptor.check_removals(&proposal).map(|()| proposal)
        };
        let proposal =
            create_proposal().with_input_context("the ledger would refuse this change")?;
        Ok(Self {
            format_version: FormatVersion,
            genesis_root,
            proposal,
            restart_proof: Vec::new(),
            new_indexes: None,
        })
    }

    /// What approvals sign. Members compare it to know that they approve the same change.
    pub fn compute_digest(&self) -> Digest {
        self.proposal.get_signing_digest(self.genesis_root)
    }

    pub fn check_ledger(&self, genesis_root: GenesisRoot) -> Result<(), InputError> {
        ensure_input!(
            self.genesis_root == genesis_root,
            "the change is for the ledger {}, expected {genesis_root}",
            self.genesis_root
        );
        Ok(())
    }
}

/// A JSON output that replaces only an earlier file of the same type.
pub(crate) struct JsonOutput<T>(OutputFile, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> JsonOutput<T> {
    pub fn create(path: &Path) -> Result<Self, InputError> {
        let is_earlier_output = |bytes: &[u8]| match serde_json::from_slice::<T>(bytes) {
            // The check sees only the first MiB, and the proofs in a restart can exceed that.
            Err(error) => error.is_eof() && bytes.len() >= 1 << 20,
            Ok(_) => true,
        };
        Ok(Self(OutputFile::create(path, is_earlier_output)?, PhantomData))
    }

    pub fn commit_value(self, value: &T) -> anyhow::Result<()> {
        self.0.commit_bytes((serde_json::to_string_pretty(value)? + "\n").as_bytes())
    }
}

pub(crate) fn write_output<T: Serialize + DeserializeOwned>(
    path: &Path,
    value: &T,
) -> anyhow::Result<()> {
    JsonOutput::create(path)?.commit_value(value)
}

/// Returns `None` on a machine without a profile.
pub(crate) fn open_optional_session(
    ledger: &LedgerArguments,
    state_paths: &[PathBuf],
) -> Result<Option<Session>, InputError> {
    let has_ledger = ledger.cluster.is_some() || ledger.profile.is_some();
    has_ledger.then(|| ledger.open_with_evidence(state_paths)).transpose()
}
