//! Collects a member's evidence from its stopped validator, its files and its peers.

use std::collections::BTreeMap;
use std::path::Path;

use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::session::Session;
use silverbrook_node::{NodeConfig, fetch_peer_epochs, read_genesis};
use silverbrook_recovery::{DiskEvidence, Evidence, KnownChain, KnownHeader, Restart, Source};
use silverbrook_storage::{
    ApprovalLog, LockedDirectory, StoredLedger, check_archive_directory,
    find_omitted_archive_height, read_archive_chains,
};
use silverbrook_types::{Digest, Epoch, EpochHistory, Height, ValidatorIndex};

use crate::seal_files::{get_parent, read_directory_chains};

/// The media of a member, other than `data_dir`.
#[derive(Clone, Copy)]
pub(super) struct MemberMedia<'a> {
    pub config_path: &'a Path,
    pub profile: Option<&'a Session>,
    /// The key with which the member approves.
    pub key_path: Option<&'a Path>,
}

pub(super) struct StoppedValidator {
    pub config: NodeConfig,
    /// The chain in `data_dir`.
    pub epochs: EpochHistory,
    pub stored: StoredLedger,
    pub directory: LockedDirectory,
}

impl MemberMedia<'_> {
    /// Also returns a chain that has only genesis.
    pub fn load_config(&self) -> Result<(NodeConfig, EpochHistory), InputError> {
        let path = self.config_path;
        let config = NodeConfig::load(path).with_input_context("the validator's configuration")?;
        let epochs = read_genesis(&config).with_input_context(path.display())?;
        Ok((config, epochs))
    }

    /// The chains beside the configuration and the keys, in the profile and in `archive_dir`.
    pub fn read_chains(
        &self,
        config: &NodeConfig,
        ledger: &EpochHistory,
    ) -> Result<Vec<KnownChain>, InputError> {
        let paths = [self.config_path, &config.key_file].into_iter().chain(self.key_path);
        let directories = paths.map(get_parent).chain(
            self.profile.into_iter().flat_map(|session| session.state_directory.list_paths()),
        );
        ensure_input!(
            self.profile.is_none_or(
                |session| session.client.epochs().genesis_root() == ledger.genesis_root()
            ),
            "the profile and {} are of different ledgers",
            self.config_path.display()
        );
        let profile = self.profile.map(|session| KnownChain {
            source: Source::Profile,
            epochs: session.client.epochs().clone(),
        });
        let mut chains = Vec::from_iter(profile);
        chains.extend(read_directory_chains(directories, ledger)?);
        if let Some(directory) = config.storage.archive_dir.as_ref().filter(|path| path.is_dir()) {
            let archived =
                read_archive_chains(directory, ledger).with_input_context("archive_dir")?;
            chains.extend(
                archived.into_iter().map(|epochs| KnownChain { source: Source::Archives, epochs }),
            );
        }
        Ok(chains)
    }

    /// Whether the profile's gateway may keep its verified height where this user does not look. The profile
    /// that `init` writes beside the configuration is often unused.
    pub fn is_profile_state_unknown(&self) -> bool {
        let config_path = self.config_path.canonicalize().unwrap_or_default();
        self.profile.is_some_and(|session| {
            let directory = session.state_directory.profile_directory.canonicalize();
            !session.has_stored_height()
                && !directory.is_ok_and(|path| config_path.starts_with(path))
        })
    }

    pub fn read_account_count(&self) -> u32 {
        self.profile.map_or(0, |session| session.client.get_known_account_count())
    }

    pub fn open_approval_log(
        &self,
        config: &NodeConfig,
        ledger: &EpochHistory,
        index: ValidatorIndex,
    ) -> ApprovalLog {
        let key_paths = Vec::from_iter(std::iter::once(&*config.key_file).chain(self.key_path));
        ApprovalLog::new(ledger.genesis_root(), index, &key_paths)
    }
}

impl StoppedValidator {
    /// Fails while the validator runs.
    pub fn open(config: NodeConfig, epochs: EpochHistory) -> anyhow::Result<Self> {
        let directory = LockedDirectory::open(&config.data_dir, epochs.genesis_root())?;
        let stored = StoredLedger::read(&config.data_dir, &epochs)?;
        Ok(Self { config, epochs, stored, directory })
    }

    /// The validator that the voting log names.
    pub fn find_owner(&self) -> Option<ValidatorIndex> {
        self.epochs.find_key_holder(self.stored.owner?).map(Into::into)
    }

    /// `index` is this validator's. Before an approval, it must not run elsewhere.
    pub async fn collect_evidence(
        &self,
        index: ValidatorIndex,
        restart: &Restart,
        media: MemberMedia<'_>,
    ) -> anyhow::Result<Evidence> {
        let Self { config, epochs, stored, directory } = self;
        let cached = media.profile.map(|session| session.client.get_addresses());
        let books = itertools::chain!([directory.read_addresses()?], cached);
        let (published, peer_epochs) =
            (books.flat_map(|book| book.list_records()).collect(), epochs.copy_through(Epoch(0)));
        let answers = fetch_peer_epochs(config, index, published, &peer_epochs).await;
        let own_address = answers.get(&index).filter(|_| media.key_path.is_some());
        ensure_input!(
            own_address.is_none(),
            "validator {index} answers at {}, so it runs with another data_dir; stop it, and approve with its node.toml",
            own_address.map_or("", |(address, _)| address)
        );
        let verified = media.profile.map(|session| KnownHeader {
            source: Source::Profile,
            height: session.client.get_verified_height(),
            digest: session.read_verified_digest(),
        });
        let shown = answers.values().filter_map(|(_, header)| *header).map(|header| KnownHeader {
            source: Source::Peer,
            height: header.height,
            digest: Some(header.compute_digest()),
        });
        let mut chains = media.read_chains(config, epochs)?;
        chains.push(KnownChain { source: Source::Peer, epochs: peer_epochs });
        let approved_restarts = (media.open_approval_log(config, epochs, index))
            .read_restarts(&directory.list_approved_restarts(index)?)?;
        // With consent, a restart may discard the heights from which this validator could not propose.
        let usable = StoredLedger::read_usable(&config.data_dir, epochs)?;
        let disk = DiskEvidence {
            epochs: epochs.clone(),
            last_certificate: usable.get_last_certificate(epochs),
            highest_height: stored.highest_height,
            voting: stored.voting.clone(),
            has_complete_record: stored.has_complete_record
                && (stored.owner.is_none() || self.find_owner() == Some(index)),
            signed_headers: directory.list_signed_headers(index)?,
            approval_digests: directory.list_approval_digests(index)?,
        };
        Ok(Evidence {
            disk,
            chains,
            headers: verified.into_iter().chain(shown).collect(),
            omitted_archive_heights: self.find_omitted_archive_heights(restart)?,
            approved_restarts,
        })
    }

    fn find_omitted_archive_heights(
        &self,
        restart: &Restart,
    ) -> Result<BTreeMap<Digest, Height>, InputError> {
        let Some(directory) = &self.config.storage.archive_dir else { return Ok(BTreeMap::new()) };
        let (genesis_root, context) =
            (self.epochs.genesis_root(), "archive_dir may hold later heights");
        check_archive_directory(directory, genesis_root).with_input_context(context)?;
        let mut heights = BTreeMap::new();
        for (epochs, proposal) in restart.list_restarts() {
            let height = find_omitted_archive_height(directory, &epochs, &proposal)
                .with_input_context(format_args!(
                    "{context}; repair it, or unset it in --config"
                ))?;
            heights
                .extend(height.map(|height| (proposal.get_signing_digest(genesis_root), height)));
        }
        Ok(heights)
    }
}
