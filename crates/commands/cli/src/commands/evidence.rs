//! `evidence`: checks a validator's stored evidence of another's misbehaviour, offline.

use std::path::PathBuf;

use borsh::BorshDeserialize;
use serde_json::json;
use silverbrook_node::{Evidence, verify_evidence};
use silverbrook_storage::read_evidence_file;
use silverbrook_types::{EpochHistory, GenesisDescriptor, SealChain};

use crate::error::InputContext;
use crate::files::{print_json, read_json};

#[derive(clap::Args)]
pub struct Arguments {
    /// Your own copy of the genesis descriptor, in JSON
    #[arg(long, value_name = "FILE")]
    genesis_file: PathBuf,
    /// A file from the `evidence` directory of any validator's data
    file: PathBuf,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let genesis: GenesisDescriptor = read_json(&self.genesis_file)?;
        let epochs = EpochHistory::new(genesis).with_input_context(self.genesis_file.display())?;
        let (_, bytes) =
            read_evidence_file(&self.file, epochs.genesis_root()).with_input_context("FILE")?;
        let mut bytes = &bytes[..];
        let evidence = Evidence::deserialize(&mut bytes).with_input_context(self.file.display())?;
        let seals = SealChain::decode_all(bytes).with_input_context(self.file.display())?;
        epochs.append_seals(&seals.0).with_input_context(self.file.display())?;
        let epoch = epochs.get_latest();
        let offender = evidence.get_offender();
        let is_valid = verify_evidence(&evidence, &epochs, &epoch.committee)?;
        print_json(&json!({
            "valid": is_valid,
            "kind": match evidence {
                Evidence::Equivocation(_) | Evidence::Version1Equivocation(_) => "equivocation",
                Evidence::UnsoundProof { .. } => "unsound_proof",
            },
            "validator": offender,
            "name": epoch.descriptor.members.get(offender.as_usize()).map(|member| &member.name),
        }))?;
        anyhow::ensure!(is_valid, "the file does not show that validator {offender} misbehaved");
        Ok(())
    }
}
