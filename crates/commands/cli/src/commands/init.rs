//! `init`: a member's configuration for an assembled genesis, and its validator's first start.

use std::fmt::Write;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use itertools::Itertools;
use serde_json::json;
use silverbrook_ceremony::assembly::assemble_descriptor;
use silverbrook_ceremony::contribution::{Declaration, check_contributions};
use silverbrook_ceremony::first_start::{FirstStartMarker, RecoveryMarker};
use silverbrook_cli_support::profile::{PROFILE_FILE, Profile, ValidatorUrls};
use silverbrook_client::{is_proxy_url, parse_api_url};
use silverbrook_node::{AccessConfig, AdvertiseConfig, NodeConfig, init_data_dir};
use silverbrook_types::{
    Digest, FormatVersion, GenesisRoot, MemberIndex, ValidatorKeys, parse_peer_address,
};

use crate::cluster_directory::{CONFIG_FILE, DATA_DIRECTORY};
use crate::error::{InputContext, InputError, ensure_input};
use crate::files::{print_json, read_json, read_toml, write_file};
use crate::genesis_directory::GenesisDirectory;
use crate::keys::{
    KeyKind, TRANSFER_KEY_FILE, VALIDATOR_KEY_FILE, get_pending_key_path, read_key_file,
};

const HTTP_PORT: u16 = 80;
/// The API's port behind a TLS proxy.
const PROXIED_API_PORT: u16 = 7400;

/// The keys in tables whose values are the member's own. The others hold defaults.
const MEMBER_KEYS: [&str; 3] = ["peer_address", "api_url", "tls_names"];

/// The comment above each key or table of the two files.
const COMMENTS: &[(&str, &str)] = &[
    ("format_version", "The format of this file."),
    ("genesis_root", "Identifies the ledger. Every receipt and balance is verified against it."),
    (
        "genesis_file",
        "The genesis descriptor. A relative path resolves against this file's directory.",
    ),
    (
        "transfer_key_file",
        "Signs the member's transfers and access tokens. The validator does not need it.",
    ),
    ("preferred_validator", "The validator that is called first."),
    (
        "validator_urls",
        "Every validator's API, in genesis order. Beyond loopback, an http URL is called over TLS too.\n\
         # Only at a URL that ends in #proxy is a certificate from the system's authorities accepted.",
    ),
    (
        "data_dir",
        "All mutable state. If it is lost, start the node again: it recovers from its peers.",
    ),
    (
        "key_file",
        "The validator's voting and identity keys. Never run two validators with one key.",
    ),
    ("accounts_file", "The genesis accounts."),
    (
        "api_listen",
        "The API, status page and metrics. Beyond loopback, balances and history need TLS and a token.",
    ),
    ("peer_listen", "TLS links from the other validators."),
    (
        "peers",
        "Every validator's peer address, in genesis order. Keys are pinned, so an address may change.",
    ),
    (
        "[advertise]",
        "Set `peer_address` or `api_url` to publish a new address. SIGHUP reloads them.",
    ),
    ("tls_names", "Names under which curl, browsers and Prometheus reach the API over TLS."),
    (
        "[access.readers]",
        "Readers beyond the members: NAME = \"KEY\", from `silverbrook access init-reader`. SIGHUP reloads them.",
    ),
    (
        "[threads]",
        "Thread counts `prover`, `job` and `io`. By default they follow the number of cores.",
    ),
    ("allow_scalar_prover", "Permits a build without SIMD, which proves 12 times slower."),
    ("[replica]", "Ordering and proving. Each commented key shows its default."),
    (
        "batch_interval_ms",
        "Time between batches that are not full. The median of all validators applies.",
    ),
    ("batch_latency_ms", "Under load, a leader sizes batches to be finalized in about this time."),
    ("max_batch_operations", "Largest batch that this validator proposes."),
    (
        "max_unproved_batches",
        "The leader pauses while this many ordered batches are not finalized.",
    ),
    ("prover_pool_size", "About this many of the fastest validators keep their provers warm."),
    (
        "leader_timeout_ms",
        "Time within which the leader must finalize a request. The median applies.",
    ),
    ("proof_timeout_ms", "Least time for which a leader counts a silent prover as busy."),
    ("term_duration_ms", "A leader is replaced after this long."),
    ("max_pending_operations", "Bound on the operations that wait for a batch."),
    (
        "[limits]",
        "A call to the API past one of these limits is refused at once, with a retry delay.",
    ),
    ("max_calls_per_second", "For each client address."),
    ("proof_margin", "Heights of batch proofs kept below the aggregate, for peers that lag."),
    ("snapshot_interval_heights", "History is pruned only below a snapshot."),
    (
        "archive_interval_seconds",
        "Set `archive_dir` and run `history init-archive` to archive the new history this often, and `max_history_days` to prune it.",
    ),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The member's directory from `genesis contribute` or `change join`, which receives node.toml and profile.toml
    #[arg(long)]
    dir: PathBuf,
    /// The output of `genesis assemble`
    #[arg(long, value_name = "DIR")]
    genesis: PathBuf,
    /// The root that the members agreed on
    #[arg(long, value_name = "HEX")]
    genesis_root: GenesisRoot,
    /// The member's index, if its validator key is not in genesis. `change members` lists it
    #[arg(long)]
    index: Option<MemberIndex>,
    /// The URL to publish [default: the one in the member's contribution]
    #[arg(long, value_name = "https://HOST:PORT")]
    api_url: Option<String>,
    /// The peer address to publish [default: the one in the member's contribution]
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: Option<String>,
    /// Where the validator keeps its state [default: DIR/data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Where the API listens [default: the API URL's port, on all interfaces unless its host is
    /// loopback; 127.0.0.1:7400 for an https URL on port 443, which a proxy serves]
    #[arg(long, value_name = "IP:PORT")]
    api_listen: Option<SocketAddr>,
    /// Where the peer links listen [default: the peer address's port, on all interfaces unless its
    /// host is loopback]
    #[arg(long, value_name = "IP:PORT")]
    peer_listen: Option<SocketAddr>,
    /// This validator has run before and its machine was lost, so it must recover from its peers
    #[arg(long)]
    recover: bool,
    /// This validator has never run, although DIR has no validator.unused from `genesis contribute`
    #[arg(long, conflicts_with = "recover")]
    first_start: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let (config_path, profile_path) = (self.dir.join(CONFIG_FILE), self.dir.join(PROFILE_FILE));
        ensure_input!(
            !config_path.exists(),
            "{} exists, so this validator is initialized. After a lost disk, only start `node` again",
            config_path.display()
        );
        let genesis = GenesisDirectory(
            self.genesis.canonicalize().with_input_context(self.genesis.display())?,
        );
        let declarations = self.verify_genesis(&genesis)?;
        let key_path = self.dir.join(VALIDATOR_KEY_FILE);
        // The replacement of a lost key is pending until a restart, whose approval needs node.toml.
        let pending_path = get_pending_key_path(&key_path);
        let is_key_pending = self.recover && !key_path.exists() && pending_path.exists();
        let seed_path = if is_key_pending { &pending_path } else { &key_path };
        let identity_key = ValidatorKeys::from_seed(&read_key_file(seed_path, KeyKind::Validator)?)
            .get_identity_key();
        let has_key = |declaration: &&Declaration| declaration.member.identity_key == identity_key;
        let index = declarations.iter().find(has_key).map(|declaration| declaration.index);
        let index = index.or(self.index).ok_or_else(|| {
            InputError(format!(
                "no member in genesis has the key {}; give --index if it was rotated, or the member \
                 joined later", seed_path.display()))
        })?;
        let declaration = declarations.get(index.as_usize());
        let advertise = AdvertiseConfig {
            peer_address: self.peer_address.clone(),
            api_url: self.api_url.as_deref().map(mark_proxy),
        };
        let own_api_url = self.api_url.as_ref().or(declaration.map(|own| &own.api_url));
        let own_peer_address =
            self.peer_address.as_ref().or(declaration.map(|own| &own.peer_address));
        let (own_api_url, own_peer_address) =
            own_api_url.zip(own_peer_address).ok_or_else(|| {
                InputError(format!(
                    "member {index} is not in genesis, so give --api-url and --peer-address"
                ))
            })?;
        let marker = FirstStartMarker::new(&self.dir);
        if !self.recover && !self.first_start {
            marker.check_unused(
                declaration.map_or(Some(Digest(self.genesis_root.0)), |own| own.launch_nonce),
            )?;
        }

        let api_url = parse_api_url(&mark_proxy(own_api_url)).with_input_context("--api-url")?;
        let api_host = api_url.host_str().unwrap_or_default();
        let default_api_listen = match (is_proxy_url(&api_url), api_url.port()) {
            (true, _) => (Ipv4Addr::LOCALHOST, PROXIED_API_PORT).into(),
            (_, port) => select_listen_address(api_host, port.unwrap_or(HTTP_PORT)),
        };
        let (peer_host, peer_port) = parse_peer_address(own_peer_address)
            .ok_or("expected HOST:PORT")
            .with_input_context("--peer-address")?;
        advertise.validate().with_input_context("--api-url or --peer-address")?;
        let config = NodeConfig {
            format_version: FormatVersion,
            data_dir: self
                .data_dir
                .as_ref()
                .map_or(Ok(DATA_DIRECTORY.into()), std::path::absolute)?,
            key_file: VALIDATOR_KEY_FILE.into(),
            genesis_file: genesis.get_descriptor_path(),
            accounts_file: genesis.get_accounts_path(),
            api_listen: self.api_listen.unwrap_or(default_api_listen),
            peer_listen: self.peer_listen.unwrap_or(select_listen_address(peer_host, peer_port)),
            peers: declarations.iter().map(|d| d.peer_address.clone()).collect(),
            access: AccessConfig { tls_names: vec![api_host.to_owned()], ..Default::default() },
            advertise,
            threads: Default::default(),
            replica: Default::default(),
            limits: Default::default(),
            storage: Default::default(),
        };
        // Relative if possible, since the profile moves to the machine that trades.
        let relative_genesis_file = config.genesis_file.strip_prefix(self.dir.canonicalize()?);
        let profile = Profile {
            format_version: FormatVersion,
            genesis_root: self.genesis_root,
            genesis_file: relative_genesis_file.unwrap_or(&config.genesis_file).to_owned(),
            transfer_key_file: Some(TRANSFER_KEY_FILE.into()),
            reader_key_file: None,
            preferred_validator: Some(index.into()),
            validator_urls: ValidatorUrls::All(
                declarations.iter().map(|declaration| mark_proxy(&declaration.api_url)).collect(),
            ),
        };
        let config_text = add_comments(&toml::to_string_pretty(&config)?);
        write_profile(&profile_path, &profile)?;
        if self.recover {
            RecoveryMarker::new(&key_path).create()?;
        } else {
            init_data_dir(&NodeConfig {
                data_dir: self.dir.join(&config.data_dir),
                key_file: key_path,
                ..config
            })?;
        }
        write_file(&config_path, config_text)?;
        marker.remove_file()?;
        tracing::info!(
            "start the validator with `silverbrook node --config {}`",
            config_path.display()
        );
        print_json(
            &json!({ "index": index, "config": config_path.to_string_lossy(), "profile": profile_path.to_string_lossy() }),
        )
    }

    /// Repeats the assembly, so that a directory received from another member needs no trust.
    fn verify_genesis(&self, directory: &GenesisDirectory) -> Result<Vec<Declaration>, InputError> {
        let contributions = check_contributions(read_json(&directory.get_contributions_path())?)?;
        let declarations = contributions.into_iter().map(|c| c.declaration).collect_vec();
        let assembled = assemble_descriptor(&declarations, &directory.read_accounts()?)?;
        for actual in [assembled.compute_root(), directory.read_descriptor()?.compute_root()] {
            ensure_input!(
                actual == self.genesis_root,
                "the files in {} give the genesis root {actual}, but --genesis-root is {}",
                directory.0.display(),
                self.genesis_root
            );
        }
        Ok(declarations)
    }
}

/// An existing profile may have been edited. It stays, under another name if its ledger differs.
fn write_profile(path: &Path, profile: &Profile) -> anyhow::Result<()> {
    if path.exists() {
        let existing: Profile = read_toml(path)?;
        if existing.genesis_root == profile.genesis_root {
            tracing::info!("keeping the existing {}", path.display());
            return Ok(());
        }
        let new_path =
            path.with_extension(format!("{:.16}.toml", existing.genesis_root.to_string()));
        std::fs::rename(path, &new_path)?;
        tracing::info!("moved the profile of another ledger to {}", new_path.display());
    }
    write_file(path, add_comments(&toml::to_string_pretty(profile)?))
}

/// A member that declares an `https` URL on port 443 declares a proxy, as one with `#proxy` does.
fn mark_proxy(declared_url: &str) -> String {
    let is_implied = parse_api_url(declared_url)
        .is_ok_and(|url| url.scheme() == "https" && url.port().is_none() && !is_proxy_url(&url));
    format!("{declared_url}{}", if is_implied { "#proxy" } else { "" })
}

/// All interfaces of the host's address family, unless the host is reachable only over loopback.
fn select_listen_address(host: &str, port: u16) -> SocketAddr {
    let address = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) if address.is_loopback() => address,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        // A name may have addresses of either family, and `[::]` accepts both.
        Err(_) if TcpListener::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok() => {
            Ipv6Addr::UNSPECIFIED.into()
        }
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(address, port)
}

/// Explains each key, and comments out the defaults in tables, so that they follow the release's.
fn add_comments(toml_text: &str) -> String {
    let mut output = String::new();
    let mut is_in_table = false;
    for line in toml_text.lines().filter(|line| !line.is_empty()) {
        let key = line.split(" = ").next().unwrap_or(line);
        let is_header = line.starts_with('[');
        match COMMENTS.iter().find(|(name, _)| *name == key) {
            Some((_, comment)) => _ = write!(output, "\n# {comment}\n"),
            None if is_header => output.push('\n'),
            None => {}
        }
        is_in_table |= is_header;
        let is_default = is_in_table && !is_header && !MEMBER_KEYS.contains(&key);
        _ = writeln!(output, "{}{line}", if is_default { "#" } else { "" });
    }
    output.trim_start().to_owned()
}
