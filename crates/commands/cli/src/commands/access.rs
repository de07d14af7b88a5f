//! `access`: credentials for a validator's API.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use serde_json::json;
use silverbrook_access::{AccessKey, AccessToken, Audience, KeyDirectory, is_endorsed_pem};
use silverbrook_api::{NodeStatus, paths};
use silverbrook_cli_support::genesis_directory::DESCRIPTOR_FILE;
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_cli_support::profile::{PROFILE_FILE, Profile, ValidatorUrls};
use silverbrook_client::{Endpoint, get_unix_time_ms};
use silverbrook_types::{
    EpochHistory, FormatVersion, GenesisDescriptor, GenesisRoot, ValidatorIndex,
};

use crate::arguments::parse_seconds;
use crate::error::{InputContext, ensure_input};
use crate::files::{OutputFile, print_json, restrict_stdout, write_file, write_json};
use crate::history::retry_call;
use crate::keys::{KeyKind, read_key_file, write_key_file};
use crate::session::LedgerArguments;

const READER_KEY_FILE: &str = "reader.key";
const MAX_CERTIFICATE_BYTES: usize = 64 << 10;
const DAY_MS: u64 = 86_400_000;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Print a token with which curl, a browser or another program reads from one validator
    Token(TokenArguments),
    /// Save a validator's TLS certificate, checked against genesis, for curl or Prometheus
    Certificate(CertificateArguments),
    /// Create the key and profile of a reader, such as an auditor, for an operator to admit
    InitReader(ReaderArguments),
}

#[derive(clap::Args)]
pub struct TokenArguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// The validator that accepts the token [default: the profile's own, or 0]
    #[arg(long, value_name = "INDEX")]
    validator: Option<ValidatorIndex>,
    /// Time until the token expires. At most 31 with a member's key
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
}

#[derive(clap::Args)]
pub struct CertificateArguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// The validator whose certificate is saved [default: the profile's own, or 0]
    #[arg(long, value_name = "INDEX")]
    validator: Option<ValidatorIndex>,
    /// The PEM file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Fail after this long
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
    timeout: Duration,
}

#[derive(clap::Args)]
pub struct ReaderArguments {
    /// Receives reader.key, genesis.json and profile.toml. An existing reader.key is kept
    #[arg(long)]
    dir: PathBuf,
    /// The ledger's genesis root
    #[arg(long, value_name = "HEX")]
    genesis_root: GenesisRoot,
    /// The API of a validator whose operator admits the reader. May be repeated; the first is preferred
    #[arg(long, required = true)]
    url: Vec<String>,
    /// Fail if one call has no result after this long
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
    timeout: Duration,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Token(arguments) => arguments.print_token(),
            Self::Certificate(arguments) => arguments.save_certificate().await,
            Self::InitReader(arguments) => arguments.create_reader().await,
        }
    }
}

impl TokenArguments {
    fn print_token(self) -> anyhow::Result<()> {
        let session = self.ledger.open_session()?;
        let (validator, endpoint) = session.select_endpoint(self.validator)?;
        let key = session.load_token_key()?;
        let directory = KeyDirectory::new(session.client.epochs());
        let now_ms = get_unix_time_ms();
        let expiry_ms = now_ms + u64::from(self.days) * DAY_MS;
        let token = AccessToken::sign(&key, find_audience(&directory, validator)?, expiry_ms);
        if directory.find_member(token.key).is_some() {
            token.check_member_lifetime(now_ms).with_input_context("--days")?;
        }
        let token = token.to_string();
        restrict_stdout()?;
        print_json(&json!({ "token": token, "url": endpoint.url(), "expiry_ms": expiry_ms }))
    }
}

impl CertificateArguments {
    async fn save_certificate(self) -> anyhow::Result<()> {
        let session = self.ledger.open_session()?;
        let (validator, endpoint) = session.select_endpoint(self.validator)?;
        let output = OutputFile::create(&self.output, has_header("-----BEGIN CERTIFICATE-----"))?;
        let fetch =
            async || endpoint.get_bytes(paths::TLS_CERTIFICATE, MAX_CERTIFICATE_BYTES).await;
        let pem = retry_call(self.timeout, fetch).await?;
        let audience = find_audience(&KeyDirectory::new(session.client.epochs()), validator)?;
        anyhow::ensure!(
            is_endorsed_pem(&pem, audience.identity_key),
            "{} sent a certificate that is not that of validator {validator}",
            endpoint.url()
        );
        output.commit_bytes(&pem)?;
        print_json(&json!({ "certificate": self.output.to_string_lossy(), "url": endpoint.url() }))
    }
}

impl ReaderArguments {
    async fn create_reader(self) -> anyhow::Result<()> {
        let [profile_path, genesis_path, key_path] =
            [PROFILE_FILE, DESCRIPTOR_FILE, READER_KEY_FILE].map(|name| self.dir.join(name));
        for path in [&profile_path, &genesis_path] {
            ensure_input!(!path.exists(), "{} exists; give another --dir", path.display());
        }
        let genesis: GenesisDescriptor = self.fetch_json(&self.url[0], paths::GENESIS).await?;
        self.check_root(&self.url[0], genesis.compute_root())?;
        let (mut urls, mut preferred_validator) = (BTreeMap::new(), None);
        for url in &self.url {
            let status: NodeStatus = self.fetch_json(url, paths::STATUS).await?;
            self.check_root(url, status.genesis_root)?;
            let index = status.validator;
            let epochs = EpochHistory::new(genesis.clone())?;
            if index.as_usize() >= genesis.members.len() {
                Endpoint::new(url)?.fetch_epochs(&epochs).await?;
            }
            let member = epochs.get_latest().descriptor.members.get(index.as_usize()).cloned();
            let member =
                member.ok_or("it is not a validator of this ledger").with_input_context(url)?;
            tracing::info!("{url} is validator {index}, of the member {:?}", member.name);
            preferred_validator.get_or_insert(index);
            urls.insert(index.to_string(), url.clone());
        }
        std::fs::create_dir_all(&self.dir).with_input_context(self.dir.display())?;
        if !key_path.exists() {
            write_key_file(&key_path, KeyKind::Reader, &rand::random())?;
        }
        let key =
            AccessKey::from_seed(&read_key_file(&key_path, KeyKind::Reader)?).get_public_key();
        let profile = Profile {
            format_version: FormatVersion,
            genesis_root: self.genesis_root,
            genesis_file: DESCRIPTOR_FILE.into(),
            transfer_key_file: None,
            reader_key_file: Some(READER_KEY_FILE.into()),
            preferred_validator,
            validator_urls: ValidatorUrls::ByIndex(urls),
        };
        write_json(&genesis_path, &genesis)?;
        write_file(&profile_path, toml::to_string_pretty(&profile)?)?;
        tracing::info!(
            "ask each operator to add NAME = \"{key}\" to [access.readers] in node.toml"
        );
        print_json(&json!({ "reader_key": key, "profile": profile_path.to_string_lossy() }))
    }

    async fn fetch_json<T: serde::de::DeserializeOwned>(
        &self,
        url: &str,
        path: &str,
    ) -> anyhow::Result<T> {
        let endpoint = Endpoint::new(url).with_input_context("--url")?;
        retry_call(self.timeout, async || endpoint.get_json(path).await).await
    }

    fn check_root(&self, url: &str, actual: GenesisRoot) -> anyhow::Result<()> {
        let expected = self.genesis_root;
        ensure_input!(
            actual == expected,
            "{url} has the genesis root {actual}, expected {expected}"
        );
        Ok(())
    }
}

fn find_audience(directory: &KeyDirectory, validator: ValidatorIndex) -> anyhow::Result<Audience> {
    Ok(directory
        .get_audience(validator)
        .ok_or("it was removed")
        .with_input_context("--validator")?)
}
