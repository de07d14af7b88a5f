//! `change propose --restart-from`, and the validator keys that are generated for its draft.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::files::{print_json, read_json};
use silverbrook_cli_support::keys::Seed;
use silverbrook_cli_support::session::Session;
use silverbrook_client::get_unix_time_ms;
use silverbrook_node::UnfinalizedHeights;
use silverbrook_recovery::{
    DraftRequest, KnownChain, Restart, Source, add_validator_keys, create_draft,
};
use silverbrook_storage::StoredLedger;
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{
    AccountRange, Authority, Digest, FormatVersion, GenesisRoot, KeyPurpose, MemberIndex,
    NewValidatorKey, ValidatorIndex, ValidatorKeys, encode,
};

use super::convert_refusal;
use super::proof::{AccountCountProof, RestartProof, VerifiedProof};
use super::validator::MemberMedia;
use crate::approved_numbers::ApprovedNumbers;
use crate::change_file::{ChangeFile, ValidityArguments, write_output};
use crate::seal_files::{get_parent, read_chains};

const MAX_DEFAULT_RETIRED_COUNT: u32 = 2_000_000;

#[derive(clap::Args)]
pub(crate) struct DraftArguments {
    /// Restart a halted ledger from the last height of the validator with this node.toml
    #[arg(long, value_name = "FILE", conflicts_with = "ActionArguments")]
    pub restart_from: Option<PathBuf>,
    /// The indexes of the validators at the halt, from the cooperative's own records, such as 0-3,5. Needed unless more than a third of them have kept data_dir
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = parse_range, requires = "restart_from")]
    validators: Vec<RangeInclusive<u16>>,
    /// Also keep the key changes in these files, or directories of them: other members' key-changes-*, or those that `change approve` names
    #[arg(long, value_name = "PATH", num_args = 1.., requires = "restart_from")]
    key_changes: Vec<PathBuf>,
    /// Leave out the heights that are ordered but have no certificate, although they may be saved
    #[arg(long, requires = "restart_from")]
    finalized_only: bool,
    /// Assume that saved heights are lost, and retire this many account numbers, which they may have used [default: the sum of the remaining quotas, if that is at most 2,000,000]
    #[arg(long, value_name = "COUNT", requires = "restart_from")]
    retire_accounts: Option<u32>,
    /// The proposed restart to which --replace-key adds validator keys
    #[arg(long, value_name = "FILE", requires_all = ["restart_from", "replace_key"], conflicts_with_all = ["validators", "key_changes", "finalized_only", "retire_accounts", "valid_hours"])]
    draft: Option<PathBuf>,
    /// With the restart, install this key from `rotate-key --key validator --by-quorum --draft FILE`
    #[arg(long, value_name = "FILE", requires = "draft")]
    replace_key: Vec<PathBuf>,
}

/// A validator key that only the restart with `draft_digest` can install.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyReplacement {
    format_version: FormatVersion,
    draft_digest: Digest,
    member: MemberIndex,
    key: NewValidatorKey,
}

/// The draft of a restart, as far as the generation of a key needs it.
pub(crate) struct Draft {
    genesis_root: GenesisRoot,
    digest: Digest,
}

impl DraftArguments {
    pub fn propose_restart(
        &self,
        config_path: &Path,
        profile: Option<&Session>,
        validity: ValidityArguments,
    ) -> anyhow::Result<(ChangeFile, Restart)> {
        let media = MemberMedia { config_path, profile, key_path: None };
        let (restart, restart_proof) = match &self.draft {
            Some(path) => self.add_keys(read_json(path)?, media)?,
            None => self.create_draft(media, validity)?,
        };
        let change = ChangeFile {
            format_version: FormatVersion,
            genesis_root: restart.history.kept_epochs.genesis_root(),
            proposal: restart.proposal.clone(),
            restart_proof,
            new_indexes: None,
        };
        Ok((change, restart))
    }

    fn create_draft(
        &self,
        media: MemberMedia,
        validity: ValidityArguments,
    ) -> anyhow::Result<(Restart, Vec<u8>)> {
        let (config, known_epochs) = media.load_config()?;
        let mut stored = StoredLedger::read_usable(&config.data_dir, &known_epochs)?;
        let mut chains = media.read_chains(&config, &known_epochs)?;
        for path in self.key_changes.iter().map(|path| list_files(path)).flatten_ok() {
            chains.extend(read_chains(&path?, &known_epochs)?);
        }
        chains.push(KnownChain { source: Source::DataDirectory, epochs: known_epochs.clone() });
        if self.finalized_only {
            stored.voting.certificates.clear();
        }
        let certificate = stored.get_last_certificate(&known_epochs);
        // A peer may have shown seals that the history has not reached.
        let epoch = known_epochs.get_epoch_at(certificate.statement.height.next()).epoch();
        let epochs = known_epochs.copy_through(epoch);
        let (unfinalized, state) = UnfinalizedHeights::prove_stored(&config, &epochs, &stored)?;
        let account_count = Some(AccountCountProof::new(&state));
        let proof = RestartProof {
            seals: epochs.list_all_seals(),
            certificate,
            unfinalized,
            account_count,
        };
        let (VerifiedProof { proof, .. }, history) = VerifiedProof::new(proof, &epochs)?;
        let validators = self.validators.iter().cloned().flatten().sorted().dedup();
        let validators =
            Some(validators.map(ValidatorIndex).collect_vec()).filter(|all| !all.is_empty());
        if validators.is_none() && !stored.has_complete_record {
            tracing::warn!(
                "data_dir has no intact voting record. Unless more than a third of the validators have \
                 theirs, `change apply` will refuse this restart: propose it with --validators"
            );
        }
        let approved =
            ApprovedNumbers::read_record(&get_parent(media.config_path), epochs.genesis_root())?;
        let request = DraftRequest {
            may_discard_heights: self.finalized_only
                || self.retire_accounts.is_some()
                || !stored.has_complete_record,
            account_count: state.account_count(),
            quotas: state.quotas().to_vec(),
            retired_margin: self.retire_accounts,
            known_account_count: media.read_account_count().max(approved.account_count),
            validators,
            validity_ms: validity.get_duration_ms(),
            unix_ms: get_unix_time_ms(),
        };
        let restart = create_draft(history, &chains, request).map_err(convert_refusal)?;
        if let Some(range) = restart.proposal.find_retired_accounts() {
            self.check_retired_range(range, state.quotas())?;
        }
        Ok((restart, encode(&proof)))
    }

    fn check_retired_range(&self, range: AccountRange, quotas: &[u32]) -> Result<(), InputError> {
        let (count, total_quota) =
            (range.count_accounts(), quotas.iter().copied().fold(0, u32::saturating_add));
        ensure_input!(
            self.retire_accounts.is_some() || count <= MAX_DEFAULT_RETIRED_COUNT,
            "the lost heights may have opened {count} accounts, numbered from {} on. Each retired number takes up \
             to 64 bytes of every validator's memory, so the default retires at most {MAX_DEFAULT_RETIRED_COUNT}. Ask \
             every member how many accounts it has opened since this data_dir's last height, and give at least \
             the sum as --retire-accounts. With too few, a payment to a lost account can reach another member",
            range.start
        );
        if count < total_quota {
            tracing::warn!(
                "the quotas allowed the lost heights to open {total_quota} accounts. If a member knows an \
                 account numbered {} or higher, propose again with a greater --retire-accounts",
                range.end
            );
        }
        Ok(())
    }

    fn add_keys(
        &self,
        change: ChangeFile,
        media: MemberMedia,
    ) -> anyhow::Result<(Restart, Vec<u8>)> {
        let (_, draft) = VerifiedProof::from_change(&change, &media.load_config()?.1)?;
        let expected = Draft::new(&change)?.digest;
        let read_key = |path: &PathBuf| {
            let advice =
                "generate a new key with `rotate-key --key validator --by-quorum --draft FILE`";
            let KeyReplacement { draft_digest, member, key, .. } = read_json(path)
                .with_input_context(format_args!(
                    "--replace-key needs a key for this draft; {advice}"
                ))?;
            ensure_input!(
                draft_digest == expected,
                "{} is for the draft {draft_digest}, expected {expected}. An earlier key may be \
                 stolen, so {advice}",
                path.display()
            );
            Ok::<_, InputError>((member, key))
        };
        let keys: Vec<_> = self.replace_key.iter().map(read_key).try_collect()?;
        Ok((add_validator_keys(draft, keys).map_err(convert_refusal)?, change.restart_proof))
    }
}

impl Draft {
    pub fn new(change: &ChangeFile) -> Result<Self, InputError> {
        let ChangeFile { genesis_root, ref proposal, .. } = *change;
        ensure_input!(
            proposal.keeps_membership(),
            "--draft: expected the output of `change propose --restart-from` of this release"
        );
        Ok(Self { genesis_root, digest: proposal.compute_draft_digest(genesis_root) })
    }

    /// Writes a file for `--replace-key`. It needs no epoch, which a halted ledger may not supply.
    pub fn write_key_replacement(
        &self,
        member: MemberIndex,
        seed: &Seed,
        output: &Path,
    ) -> anyhow::Result<()> {
        let Self { genesis_root, digest: draft_digest } = *self;
        let member_name = &KeyPurpose::format_draft_name(member, draft_digest);
        let purpose = KeyPurpose { genesis_root, member_name, authority: Authority::Quorum };
        let key = NewValidatorKey::new(&ValidatorKeys::from_seed(seed), purpose);
        write_output(
            output,
            &KeyReplacement { format_version: FormatVersion, draft_digest, member, key },
        )?;
        let identity_key = key.identity_key.public_key;
        print_json(
            &serde_json::json!({ "key": output.to_string_lossy(), "identity_key": identity_key }),
        )
    }
}

/// `path`, or its entries if it is a directory.
fn list_files(path: &Path) -> Result<Vec<PathBuf>, InputError> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let entries =
        path.read_dir().and_then(|entries| entries.map_ok(|entry| entry.path()).collect());
    entries.with_input_context(path.display())
}

fn parse_range(text: &str) -> Result<RangeInclusive<u16>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.parse().ok().zip(last.parse().ok()).map(|(first, last)| first..=last);
    range.filter(|range| !range.is_empty() && usize::from(*range.end()) < MAX_MEMBERS).ok_or_else(
        || format!("expected an index below {MAX_MEMBERS}, or a range of them such as 0-3"),
    )
}
