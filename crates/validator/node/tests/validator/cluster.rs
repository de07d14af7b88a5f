//! A cluster of validators on loopback, and a blocking HTTP client for it.

use std::fs::Permissions;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant, SystemTime};

use borsh::BorshDeserialize;
use reqwest::blocking::{Client, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use silverbrook_api::{Certified, ErrorCode, NodeStatus, Problem, RequestStatus, paths};
use silverbrook_key_file::KeyKind;
use silverbrook_node::{Node, NodeConfig, ThreadConfig, init_data_dir};
use silverbrook_state::{AccountProof, State};
use silverbrook_types::{
    Account, AccountId, Amount, Committee, FormatVersion, GenesisDescriptor, Height, Member,
    MemberIndex, Operation, Receipt, Request, RequestId, RequestKey, SignedRequest, Transfer,
    TransferKey, ValidatorKeys, encode, encode_accounts_file,
};
use tempfile::TempDir;
use tokio::net::TcpSocket;

/// Account `i` belongs to member `i % validator_count`.
pub const ACCOUNT_COUNT: u32 = 8;
/// Above 2^53, where a JSON number would lose precision.
pub const GENESIS_BALANCE: u64 = (1 << 53) + 1;
pub const TIMEOUT: Duration = Duration::from_secs(90);

pub struct Cluster {
    nodes: Vec<Option<Node>>,
    pub configs: Vec<NodeConfig>,
    pub committee: Committee,
    pub http: Client,
    _reserved_ports: Vec<TcpSocket>,
    _directory: TempDir,
}

impl Cluster {
    pub fn start(validator_count: u8) -> Self {
        Self::start_with(validator_count, |_| {})
    }

    pub fn start_with(validator_count: u8, configure: impl Fn(&mut NodeConfig)) -> Self {
        let mut cluster = Self::create(validator_count);
        cluster.configs.iter_mut().for_each(configure);
        (0..cluster.nodes.len()).for_each(|index| cluster.start_node(index));
        (0..cluster.nodes.len()).for_each(|index| cluster.wait_until_ready(index));
        cluster
    }

    /// Writes the files of all validators, and starts none.
    pub fn create(validator_count: u8) -> Self {
        Self::create_with_accounts(validator_count, ACCOUNT_COUNT)
    }

    pub fn create_with_accounts(validator_count: u8, account_count: u32) -> Self {
        tracing_subscriber::fmt().with_test_writer().try_init().ok();
        let directory = TempDir::new().unwrap();
        let path = |name: &str| directory.path().join(name);
        let (genesis, accounts) = create_genesis(validator_count, account_count);
        std::fs::write(path("genesis.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
        std::fs::write(path("accounts.bin"), encode_accounts_file(&accounts)).unwrap();
        let reserved_ports: Vec<_> = (0..validator_count).map(|_| reserve_port()).collect();
        let peers: Vec<_> = reserved_ports.iter().map(|port| port.local_addr().unwrap()).collect();
        let create_config = |index: u8| {
            let key_file = path(&format!("key-{index}"));
            std::fs::write(&key_file, KeyKind::Validator.format_file(&[index; 32])).unwrap();
            std::fs::set_permissions(&key_file, Permissions::from_mode(0o600)).unwrap();
            let (prover, job, io) = (Some(2), Some(1), Some(1));
            let config = NodeConfig {
                format_version: FormatVersion,
                data_dir: path(&format!("data-{index}")),
                key_file,
                genesis_file: path("genesis.json"),
                accounts_file: path("accounts.bin"),
                api_listen: "127.0.0.1:0".parse().unwrap(),
                peer_listen: peers[usize::from(index)],
                peers: peers.iter().map(SocketAddr::to_string).collect(),
                advertise: Default::default(),
                threads: ThreadConfig { prover, job, io, ..Default::default() },
                replica: Default::default(),
                access: silverbrook_node::AccessConfig {
                    trust_loopback: true,
                    ..Default::default()
                },
                limits: Default::default(),
                storage: Default::default(),
            };
            init_data_dir(&config).unwrap();
            config
        };
        Self {
            nodes: (0..validator_count).map(|_| None).collect(),
            configs: (0..validator_count).map(create_config).collect(),
            committee: Committee::new(&genesis).unwrap(),
            http: Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap(),
            _reserved_ports: reserved_ports,
            _directory: directory,
        }
    }

    pub fn start_node(&mut self, index: usize) {
        self.nodes[index] = Some(Node::start(self.configs[index].clone()).unwrap());
    }

    pub fn take_node(&mut self, index: usize) -> Node {
        self.nodes[index].take().unwrap()
    }

    pub fn stop_node(&mut self, index: usize) {
        self.take_node(index).stop().unwrap();
    }

    pub fn wait_until_ready(&self, index: usize) {
        wait_until("readiness", || self.get(index, paths::READY).status().is_success());
    }

    pub fn get_address(&self, index: usize) -> SocketAddr {
        self.nodes[index].as_ref().unwrap().api_address()
    }

    pub fn get_url(&self, index: usize, path: &str) -> String {
        format!("http://{}{path}", self.get_address(index))
    }

    pub fn get(&self, index: usize, path: &str) -> Response {
        self.http.get(self.get_url(index, path)).send().unwrap()
    }

    pub fn get_status(&self, index: usize) -> NodeStatus {
        parse_json(self.get(index, paths::STATUS))
    }

    /// The balance, verified against the certificate.
    pub fn get_balance(&self, index: usize, account: u32, min_height: Height) -> Option<u64> {
        let path = paths::format_account_proof(AccountId(account));
        let response = self.get(index, &format!("{path}?min_height={min_height}&wait_ms=60000"));
        let Certified::<AccountProof> { certificate, value } = parse_borsh(response);
        let header = certificate.verify(&self.committee).unwrap().statement;
        assert!(header.height >= min_height);
        value.verify(header.state_root, AccountId(account)).unwrap().map(|found| found.balance.0)
    }

    pub fn sign_request(&self, member: u8, nonce: u8, operations: Vec<Operation>) -> SignedRequest {
        self.sign_with_expiry(member, nonce, operations, get_unix_ms() + 110_000)
    }

    pub fn sign_with_expiry(
        &self,
        member: u8,
        nonce: u8,
        operations: Vec<Operation>,
        expiry_ms: u64,
    ) -> SignedRequest {
        let id = RequestId::new(expiry_ms, nonce.into());
        self.sign_with_key(
            RequestKey { member: MemberIndex(member.into()), id },
            operations,
            expiry_ms,
        )
    }

    pub fn sign_with_key(
        &self,
        key: RequestKey,
        operations: Vec<Operation>,
        expiry_ms: u64,
    ) -> SignedRequest {
        let request = Request::new(key, expiry_ms, operations);
        request.sign(self.committee.genesis_root(), &create_transfer_key(key.member.0 as u8))
    }

    pub fn prepare_post(&self, index: usize, body: Vec<u8>, wait_ms: u64) -> RequestBuilder {
        let url = self.get_url(index, &format!("{}?wait_ms={wait_ms}", paths::REQUESTS));
        self.http.post(url).body(body)
    }

    pub fn submit(&self, index: usize, request: &SignedRequest) -> Response {
        self.prepare_post(index, encode(request), 60_000).send().unwrap()
    }

    /// Submits `request` and returns its verified receipt.
    pub fn save(&self, index: usize, request: &SignedRequest) -> Receipt {
        let status = parse_borsh(self.submit(index, request));
        let RequestStatus::Saved(saved) = status else { panic!("expected a receipt: {status:?}") };
        let header = saved.certificate.verify(&self.committee).unwrap().statement;
        assert!(saved.value.is_included_in(&header));
        let digest = request.request.get_signing_digest(self.committee.genesis_root());
        assert_eq!(saved.value.leaf.request_digest, digest);
        saved.value
    }
}

pub fn create_transfer(from: u32, to: u32, amount: u64) -> Operation {
    let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
    Operation::Transfer(Transfer { from, to, amount, reference: u64::MAX, linked: false })
}

pub fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn parse_borsh<T: BorshDeserialize>(response: Response) -> T {
    borsh::from_slice(&read_success(response)).unwrap()
}

pub fn parse_json<T: DeserializeOwned>(response: Response) -> T {
    serde_json::from_slice(&read_success(response)).unwrap()
}

#[track_caller]
pub fn expect_problem(response: Response, expected: ErrorCode) -> Problem {
    assert_eq!(response.status().as_u16(), expected.get_http_status(), "expected {expected:?}");
    assert_eq!(response.headers()["content-type"], "application/problem+json");
    let has_retry_header = response.headers().contains_key("retry-after");
    let problem: Problem = serde_json::from_slice(&response.bytes().unwrap()).unwrap();
    assert_eq!(problem.code, expected, "{problem}");
    assert_eq!(has_retry_header, problem.retry_after_ms.is_some());
    problem
}

/// A bound socket that does not listen. The kernel gives its port to no other socket, but a
/// validator can listen on it, across restarts too.
fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    socket
}

fn read_success(response: Response) -> Vec<u8> {
    let (status, body) = (response.status(), response.bytes().unwrap());
    assert!(status.is_success(), "{status}: {}", String::from_utf8_lossy(&body));
    body.into()
}

pub fn create_transfer_key(member: u8) -> TransferKey {
    TransferKey::from_seed(&[100 + member; 32])
}

fn create_genesis(validator_count: u8, account_count: u32) -> (GenesisDescriptor, Vec<Account>) {
    let create_account = |id| Account {
        owner: MemberIndex((id % u32::from(validator_count)) as u16),
        balance: Amount(if id < ACCOUNT_COUNT { GENESIS_BALANCE } else { 0 }),
    };
    let create_member = |index| {
        let keys = ValidatorKeys::from_seed(&[index; 32]);
        Member::new(format!("<b>Utility {index}</b>"), 1, &keys, &create_transfer_key(index))
    };
    let accounts: Vec<_> = (0..account_count).map(create_account).collect();
    let state = State::new(accounts.clone(), vec![1; validator_count.into()]).unwrap();
    let members = (0..validator_count).map(create_member).collect();
    let genesis = state
        .describe_genesis(members, silverbrook_selector::Circuit::default().get_proof_parameters());
    (genesis, accounts)
}
