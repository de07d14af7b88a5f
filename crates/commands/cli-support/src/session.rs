//! How a command reaches a ledger: through a devnet directory, or through a member's profile.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use silverbrook_client::{Client, ClientError, Endpoint, HistoryReader, RequestSigner};
use silverbrook_types::{
    AccountId, Epoch, EpochHistory, EpochState, FormatVersion, GenesisDescriptor, Height,
    MemberIndex, RESTART_WAIT_ADVICE, TransferKey, ValidatorIndex,
};

use crate::cluster_directory::{ClusterDirectory, ClusterManifest};
use crate::epoch_cache::{CacheMode, EpochCache};
use crate::error::{InputContext, InputError, ensure_input};
use crate::files::{get_parent, read_json, read_toml};
use crate::genesis_directory::GenesisDirectory;
use crate::keys::{KeyKind, TRANSFER_KEY_FILE, read_key_file};
use crate::profile::{Profile, ValidatorUrls};
use crate::state_directory::StateDirectory;
use crate::verified_state::StateGuard;

#[derive(Clone, Debug, clap::Args)]
pub struct LedgerArguments {
    /// A devnet directory, which supplies the URLs, genesis and every member's key
    #[arg(long, value_name = "DIR")]
    pub cluster: Option<PathBuf>,
    /// A member's profile.toml, used unless --cluster is given
    #[arg(long, value_name = "FILE", env = "SILVERBROOK_PROFILE")]
    pub profile: Option<PathBuf>,
}

/// A client whose highest verified height outlasts the process, so that successive commands never
/// read an older state.
pub struct Session {
    pub client: Client,
    /// The validator that is called first, which may be another member's.
    preferred_validator: Option<ValidatorIndex>,
    /// The key that signs access tokens.
    access_key_file: Option<(PathBuf, KeyKind)>,
    keys: KeySource,
    pub(crate) state_guard: StateGuard,
    /// Whether enough validators have answered the query for newer epochs.
    epoch_refresh: OnceLock<bool>,
    pub state_directory: StateDirectory,
    pub genesis_directory: GenesisDirectory,
}

enum KeySource {
    Cluster(ClusterDirectory),
    Profile(Option<PathBuf>),
}

impl LedgerArguments {
    /// Asks the validators for the epochs and addresses that the cache lacks.
    pub fn open_session(&self) -> Result<Session, InputError> {
        let session = self.open_offline_session()?;
        match &session.state_guard.write_error {
            Some(message) => Err(InputError(message.clone())),
            None => session.check_epochs(),
        }
    }

    /// Like [`Self::open_session`], for a server that also stores the verified height in its own data.
    pub fn open_server_session(&self) -> Result<Session, InputError> {
        self.open_offline_session()?.check_epochs()
    }

    /// With an `archive`, which carries the seals that it needs, the session is offline. It caches no
    /// seal, because a restart may have discarded one of the archive.
    pub fn open_read_session(&self, archive: Option<&Path>) -> Result<Session, InputError> {
        if archive.is_some() {
            self.load_session(CacheMode::ReadOnly, &[])
        } else {
            self.open_session()
        }
    }

    /// Has only the cached epochs until [`Session::fetch_latest_epoch`] is called.
    pub fn open_offline_session(&self) -> Result<Session, InputError> {
        self.open_with_evidence(&[])
    }

    /// Like [`Self::open_offline_session`], and adopts the state that other users keep in `state_paths`.
    pub fn open_with_evidence(&self, state_paths: &[PathBuf]) -> Result<Session, InputError> {
        self.load_session(CacheMode::ReadWrite, state_paths)
    }

    fn load_session(
        &self,
        mode: CacheMode,
        state_paths: &[PathBuf],
    ) -> Result<Session, InputError> {
        match (&self.cluster, &self.profile) {
            (Some(directory), _) => {
                Session::load_cluster(&ClusterDirectory(directory.clone()), mode, state_paths)
            }
            (None, Some(path)) => Session::load_profile(path, mode, state_paths),
            (None, None) => Err(InputError("give --cluster DIR or --profile FILE".to_owned())),
        }
    }
}

impl Session {
    /// Like [`LedgerArguments::open_session`].
    pub fn open_cluster(directory: &ClusterDirectory) -> Result<Self, InputError> {
        Self::load_cluster(directory, CacheMode::ReadWrite, &[])?.check_epochs()
    }

    fn load_cluster(
        directory: &ClusterDirectory,
        mode: CacheMode,
        state_paths: &[PathBuf],
    ) -> Result<Self, InputError> {
        let manifest: ClusterManifest = read_json(&directory.get_manifest_path())?;
        let urls = manifest.validators.into_iter().map(|entry| entry.api_url);
        let profile = Profile {
            format_version: FormatVersion,
            genesis_root: manifest.genesis_root,
            genesis_file: directory.get_genesis_directory().get_descriptor_path(),
            transfer_key_file: Some(directory.get_member_path(0, TRANSFER_KEY_FILE)),
            reader_key_file: None,
            preferred_validator: None,
            validator_urls: ValidatorUrls::All(urls.collect()),
        };
        Self::new(profile, &directory.0, KeySource::Cluster(directory.clone()), mode, state_paths)
    }

    fn load_profile(
        path: &Path,
        mode: CacheMode,
        state_paths: &[PathBuf],
    ) -> Result<Self, InputError> {
        let mut profile: Profile = read_toml(path)?;
        let directory = get_parent(path);
        profile.genesis_file = directory.join(profile.genesis_file);
        for file in
            [&mut profile.transfer_key_file, &mut profile.reader_key_file].into_iter().flatten()
        {
            *file = directory.join(&*file);
        }
        let key_path = profile.transfer_key_file.clone();
        Self::new(profile, directory, KeySource::Profile(key_path), mode, state_paths)
    }

    fn new(
        profile: Profile,
        directory: &Path,
        keys: KeySource,
        mode: CacheMode,
        state_paths: &[PathBuf],
    ) -> Result<Self, InputError> {
        let Profile { genesis_root, genesis_file, preferred_validator, .. } = profile;
        let genesis: GenesisDescriptor = read_json(&genesis_file)?;
        ensure_input!(
            genesis.compute_root() == genesis_root,
            "{} has the genesis root {}, expected {genesis_root}",
            genesis_file.display(),
            genesis.compute_root()
        );
        let urls = profile.validator_urls.into_list(genesis.members.len())?;
        let epochs = EpochHistory::new(genesis).with_input_context(genesis_file.display())?;
        let state_directory = StateDirectory::new(directory);
        let paths = [&state_directory.list_paths(), state_paths].concat();
        let (mut epoch_cache, addresses) = EpochCache::load_all(&paths, &epochs);
        epoch_cache.mode = mode;
        let mut client =
            Client::with_epochs(epochs, &urls).with_input_context(directory.display())?;
        client.restore_addresses(addresses);
        if let Some(validator) = preferred_validator {
            match find_in_current_epoch(&client, || client.prefer_validator(validator)) {
                // The validator may have joined in a later epoch. Any other can serve the calls.
                Err(ClientError::UnconfirmedEpoch { .. }) => {}
                result => client = result.with_input_context("preferred_validator")?,
            }
        }
        let access_key_file = (profile.reader_key_file.map(|path| (path, KeyKind::Reader)))
            .or(profile.transfer_key_file.map(|path| (path, KeyKind::Transfer)));
        let session = Self {
            state_guard: StateGuard::new(&client, &state_directory, &paths[1..], epoch_cache),
            client,
            preferred_validator,
            access_key_file,
            keys,
            epoch_refresh: OnceLock::new(),
            state_directory,
            genesis_directory: GenesisDirectory(get_parent(&genesis_file).to_owned()),
        };
        session.trust_own_validators();
        if session.register_key_source() {
            return Ok(session);
        }
        // A command that calls only public routes works without the key.
        match session.load_access_key() {
            Ok(key) => session.client.set_access_key(key),
            Err(error) if session.access_key_file.is_some() => {
                tracing::warn!("calling validators without a credential: {error}")
            }
            Err(_) => {}
        }
        Ok(session)
    }

    /// Makes the client follow rotations of the profile's transfer key. False if the known epochs lack that key.
    fn register_key_source(&self) -> bool {
        let Some((path, KeyKind::Transfer)) = &self.access_key_file else { return false };
        open_key_source(path)
            .is_ok_and(|source| RequestSigner::from_source(&self.client, source).is_ok())
    }

    fn trust_own_validators(&self) {
        let own_validators = match self.keys {
            KeySource::Cluster(_) => Vec::from_iter(self.client.committee().validators()),
            KeySource::Profile(_) => Vec::from_iter(self.find_own_validator()),
        };
        own_validators.into_iter().for_each(|own| self.client.trust_validator(own));
    }

    fn check_epochs(self) -> Result<Self, InputError> {
        self.refresh_epochs();
        self.describe_discarded_seal().map_or(Ok(self), |message| Err(InputError(message)))
    }

    /// The cache is not replaced, because retired admin keys can sign a restart of a past epoch.
    fn describe_discarded_seal(&self) -> Option<String> {
        run_blocking(self.client.has_discarded_seal()).then(|| {
            let paths = self.state_directory.list_paths();
            let paths = paths.iter().map(|path| EpochCache::get_path(path, self.client.epochs()));
            let paths = paths.filter(|path| path.exists()).map(|path| path.display().to_string());
            format!(
                "the validators show a restart that has discarded a seal which this profile has verified. \
                 If the members confirm it, delete {} and the verified-* files beside it, and repeat \
                 every change of keys or members that `change members` then lacks",
                Vec::from_iter(paths).join(" and ")
            )
        })
    }

    /// The latest epoch, or the cached one if the validators do not answer.
    pub fn fetch_latest_epoch(&self) -> Arc<EpochState> {
        self.refresh_epochs();
        self.client.epochs().get_latest()
    }

    /// Returns whether enough validators have answered. Only the first call asks them.
    pub fn refresh_epochs(&self) -> bool {
        *self.epoch_refresh.get_or_init(|| {
            let is_answered = self.query_epochs();
            if let Some(message) = self.describe_discarded_seal() {
                tracing::error!("{message}");
            } else if !is_answered {
                tracing::warn!(
                    "too few validators answer, so the keys and members of epoch {} may be outdated",
                    self.client.epochs().get_latest().epoch()
                );
                if run_blocking(self.client.is_restart_pending()) {
                    tracing::warn!(
                        "a validator reports a restart after which the ledger has not resumed yet. \
                         {RESTART_WAIT_ADVICE}"
                    );
                }
            }
            is_answered
        })
    }

    fn query_epochs(&self) -> bool {
        let is_answered = run_blocking(self.client.refresh_epochs());
        // Only a new epoch may show whose key the profile has.
        self.trust_own_validators();
        if matches!(self.keys, KeySource::Profile(_)) {
            self.register_key_source();
        }
        self.state_guard.discard_height_above_restart();
        is_answered
    }

    /// The key that signs a token. It fails for a transfer key that the ledger has retired.
    pub fn load_token_key(&self) -> anyhow::Result<TransferKey> {
        let Some((path, KeyKind::Transfer)) = &self.access_key_file else {
            return Ok(self.load_access_key()?);
        };
        let source = open_key_source(path)?;
        find_in_current_epoch(&self.client, || {
            let latest = self.client.epochs().get_latest();
            let key = source().into_iter().find(|key| {
                let public_key = Some(key.get_public_key());
                latest.descriptor.find_member(|record| record.transfer_key == public_key).is_some()
            });
            let key = key.ok_or(ClientError::UnknownKey(latest.epoch()));
            let key = key.with_input_context(path.display())?;
            self.register_key_source();
            Ok(key)
        })
    }

    /// The profile's reader key, or else its transfer key. In a devnet, that of member 0.
    fn load_access_key(&self) -> Result<TransferKey, InputError> {
        let (path, kind) = self.access_key_file.as_ref().ok_or_else(|| {
            InputError("the profile has no transfer_key_file or reader_key_file".to_owned())
        })?;
        Ok(TransferKey::from_seed(&read_key_file(path, *kind)?))
    }

    /// The client that calls only `validator` and trusts it, or else the one that fails over.
    pub fn select_client(&self, validator: Option<ValidatorIndex>) -> Result<Client, InputError> {
        let Some(validator) = validator else { return Ok(self.client.clone()) };
        self.pin_validator(validator).inspect(|client| client.trust_validator(validator))
    }

    fn pin_validator(&self, validator: ValidatorIndex) -> Result<Client, InputError> {
        let client = self.client.pin_validator(validator).with_input_context("--validator")?;
        let endpoint = &client.endpoints()[validator.as_usize()];
        ensure_input!(endpoint.has_url(), "validator_urls has no URL for validator {validator}");
        Ok(client)
    }

    /// A reader that asks and trusts only `validator`, or else trusts only the member's own.
    pub fn open_history(
        &self,
        validator: Option<ValidatorIndex>,
        timeout: Duration,
    ) -> Result<HistoryReader, InputError> {
        let client = self.select_client(validator)?;
        Ok(HistoryReader::new(&client, validator.or_else(|| self.find_own_validator()), timeout))
    }

    /// The preferred validator, if it is that of the member whose transfer key the profile names.
    fn find_own_validator(&self) -> Option<ValidatorIndex> {
        self.preferred_validator
            .filter(|&validator| self.find_key_owner() == Some(validator.into()))
    }

    /// The API of `validator`, by default the member's own, for results that carry no proof.
    pub fn select_endpoint(
        &self,
        validator: Option<ValidatorIndex>,
    ) -> Result<(ValidatorIndex, Endpoint), InputError> {
        let has_url = |index: &ValidatorIndex| self.client.endpoints()[index.as_usize()].has_url();
        let first_validator =
            self.client.committee().validators().find(has_url).unwrap_or_default();
        self.select_client(validator)?;
        let validator = validator.or(self.preferred_validator).unwrap_or(first_validator);
        self.pin_validator(validator)?;
        Ok((validator, self.client.endpoints()[validator.as_usize()].clone()))
    }

    /// `member`, by default the one whose transfer key the profile names.
    pub fn resolve_member(&self, member: Option<MemberIndex>) -> anyhow::Result<MemberIndex> {
        // No later epoch changes a known member, so an offline session need not ask the validators.
        let known_count = self.client.epochs().get_latest().members.member_count();
        let known_member = member.or_else(|| self.find_key_owner());
        if let Some(member) = known_member.filter(|member| member.as_usize() < known_count)
            && self.epoch_refresh.get().is_none()
        {
            return Ok(member);
        }
        let Some(member) = member else {
            return self
                .load_signer(None)
                .map(|signer| signer.member())
                .or_else(|error| self.find_key_owner().ok_or(error));
        };
        let check_member = || {
            let count = self.fetch_latest_epoch().members.member_count();
            ensure_input!(
                member.as_usize() < count,
                "--member is {member}, expected 0 to {}",
                count - 1
            );
            Ok(member)
        };
        match self.keys {
            // The command that adds a member to a devnet stores that epoch in its directory.
            KeySource::Cluster(_) => check_member(),
            KeySource::Profile(_) => find_in_current_epoch(&self.client, check_member),
        }
    }

    /// The directory with the keys of `member`, if they are on this machine.
    pub fn get_member_directory(&self, member: MemberIndex) -> PathBuf {
        match &self.keys {
            KeySource::Cluster(directory) => directory.get_member_path(member.0, ""),
            KeySource::Profile(_) => self.state_directory.profile_directory.clone(),
        }
    }

    pub fn get_transfer_key_path(&self, member: MemberIndex) -> PathBuf {
        match &self.keys {
            KeySource::Profile(Some(path)) => path.clone(),
            _ => self.get_member_directory(member).join(TRANSFER_KEY_FILE),
        }
    }

    /// The member that has the profile's transfer key in any known epoch, even if it is now retired.
    fn find_key_owner(&self) -> Option<MemberIndex> {
        let KeySource::Profile(Some(path)) = &self.keys else { return None };
        let key = TransferKey::from_seed(&read_key_file(path, KeyKind::Transfer).ok()?);
        let mut epochs = (0..).map_while(|epoch| self.client.epochs().get_epoch(Epoch(epoch)).ok());
        let public_key = Some(key.get_public_key());
        epochs.find_map(|state| {
            state.descriptor.find_member(|record| record.transfer_key == public_key)
        })
    }

    /// Loads the key of `member`. A profile has only its own, which is also its default.
    pub fn load_signer(&self, member: Option<MemberIndex>) -> anyhow::Result<RequestSigner> {
        let path = match (&self.keys, member) {
            (KeySource::Cluster(directory), Some(member)) => {
                self.resolve_member(Some(member))?;
                Ok(directory.get_member_path(member.0, TRANSFER_KEY_FILE))
            }
            (KeySource::Cluster(_), None) => Err("--cluster needs --member INDEX"),
            (KeySource::Profile(path), _) => {
                path.clone().ok_or("the profile has no transfer_key_file")
            }
        };
        let path = path.map_err(|message| InputError(message.to_owned()))?;
        let source = open_key_source(&path)?;
        self.fetch_latest_epoch();
        let signer = find_in_current_epoch(&self.client, || {
            let signer = RequestSigner::from_source(&self.client, source.clone());
            anyhow::Ok(signer.with_input_context(path.display())?)
        })?;
        let latest = self.client.epochs().get_latest();
        if latest.descriptor.get_member(signer.member()).is_ok_and(|record| record.is_frozen) {
            tracing::warn!(
                "member {} is frozen, so validators refuse its requests",
                signer.member()
            );
        } else if let Err(error) = latest.members.check_key_is_confirmed(signer.member()) {
            tracing::warn!("{error}");
        }
        ensure_input!(
            member.is_none_or(|member| member == signer.member()),
            "--member differs from member {}, whose key is {}",
            signer.member(),
            path.display()
        );
        Ok(signer)
    }

    /// Like [`Self::load_signer`]. Validators serve no epochs until a restart is confirmed, so this waits
    /// up to `timeout` for that if the cached epochs lack the key.
    pub fn wait_for_signer(
        &self,
        member: Option<MemberIndex>,
        timeout: Duration,
    ) -> anyhow::Result<RequestSigner> {
        let started_at = Instant::now();
        loop {
            let result = self.load_signer(member);
            let error = result.as_ref().err().and_then(|error| error.downcast_ref());
            if !matches!(error, Some(ClientError::UnconfirmedEpoch { .. }))
                || started_at.elapsed() >= timeout
                || !run_blocking(self.client.is_restart_pending())
            {
                return result;
            }
            self.query_epochs();
        }
    }

    /// Like [`Self::wait_for_signer`], but in a devnet the default is the owner of `from`.
    pub async fn load_debit_signer(
        &self,
        member: Option<MemberIndex>,
        from: AccountId,
        timeout: Duration,
    ) -> anyhow::Result<RequestSigner> {
        let (KeySource::Cluster(directory), None) = (&self.keys, member) else {
            return self.wait_for_signer(member, timeout);
        };
        let account_count = self.client.genesis().account_count;
        let account = match directory.get_genesis_directory().read_account(from, account_count)? {
            None => self.client.get_account(from, Height(0), timeout).await?.account(),
            genesis_account => genesis_account,
        };
        // Any member can sign a debit of an account that does not exist.
        let member = account.map_or(MemberIndex(0), |account| account.owner);
        self.wait_for_signer(Some(member), timeout)
    }

    /// A client that calls the signing member's own validator first.
    pub fn get_member_client(&self, member: MemberIndex) -> anyhow::Result<Client> {
        Ok(self
            .client
            .prefer_validator(self.preferred_validator.unwrap_or(ValidatorIndex(member.0)))?)
    }
}

/// A signer reads `path` again when the key in it has been rotated.
fn open_key_source(path: &Path) -> Result<silverbrook_client::KeySource, InputError> {
    KeyKind::Transfer.read_with_pending(path).map_err(|error| InputError(error.to_string()))?;
    let path = path.to_owned();
    Ok(Arc::new(move || {
        let seeds = KeyKind::Transfer.read_with_pending(&path).unwrap_or_default();
        seeds.iter().map(TransferKey::from_seed).collect()
    }))
}

/// `find_value` searches the latest epoch that `client` knows. Its error is returned only if a quorum
/// has confirmed that epoch, and [`ClientError::UnconfirmedEpoch`] otherwise.
fn find_in_current_epoch<T, E: From<ClientError>>(
    client: &Client,
    find_value: impl Fn() -> Result<T, E>,
) -> Result<T, E> {
    let get_epoch = || client.epochs().get_latest().epoch();
    let mut result = find_value();
    while result.is_err() {
        let (epoch, confirmation) = (get_epoch(), run_blocking(client.confirm_latest_epoch()));
        result = find_value();
        // A newer epoch may have other validators, which the next iteration asks.
        if get_epoch() == epoch {
            return result.map_err(|error| confirmation.err().map_or(error, E::from));
        }
    }
    result
}

/// Runs `refresh` on a thread of its own, because the caller may be inside a runtime. A refresh of the
/// epochs leaves no connection behind.
fn run_blocking<T: Send>(refresh: impl Future<Output = T> + Send) -> T {
    let run_refresh = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("cannot create a Tokio runtime");
        let output = runtime.block_on(refresh);
        runtime.shutdown_background();
        output
    };
    std::thread::scope(|scope| scope.spawn(run_refresh).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
