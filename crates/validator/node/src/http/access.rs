//! Who may call which route. A route needs a credential unless `classify_public_path` lists it.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use itertools::Itertools;
use parking_lot::RwLock;
use quick_cache::sync::Cache;
use silverbrook_access::{AccessToken, ApiCertificate, KeyDirectory};
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{EmptyQuery, ErrorCode, Problem, paths};
use silverbrook_http_server::{
    Application, CallClass, CallerId, CredentialCheck, Peer, TlsIdentity, get_bearer_token,
    is_addressed_to_loopback,
};
use silverbrook_read_api::RemovedMember;
use silverbrook_types::Ed25519PublicKey;

use super::operator::ASSETS;
use super::rate_limit::{Caller, VERIFICATION_COST};
use super::{Api, ApiState};
use crate::clock::get_unix_ms;
use crate::identity::Identity;
use crate::{NodeConfig, NodeError};

const MAX_VERIFIED_TOKENS: usize = 4096;

pub(crate) struct AccessControl {
    directory: KeyDirectory,
    readers: RwLock<BTreeMap<String, Ed25519PublicKey>>,
    is_loopback_trusted: bool,
    /// Only signatures are cached, so a revocation or an expiry applies to the next call.
    verified_tokens: Cache<AccessToken, ()>,
    certificate: ApiCertificate,
}

/// Returns the class of a call without a credential.
fn classify_public_path(path: &str) -> Option<CallClass> {
    let classify_asset =
        || ASSETS.iter().any(|asset| asset.0 == path).then_some(CallClass::Anonymous);
    silverbrook_read_api::classify_public_path(path).or_else(classify_asset)
}

/// Read the validator's TLS certificate
///
/// `silverbrook access certificate` fetches it and checks it against genesis.
#[utoipa::path(get, path = paths::TLS_CERTIFICATE, tag = "operations",
    responses(ProblemResponse, (status = 200, description = "The certificate", body = String,
        content_type = "application/x-pem-file")))]
pub(super) async fn get_tls_certificate(
    State(api): ApiState,
    _: Query<EmptyQuery>,
) -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/x-pem-file")], api.access.certificate.pem.clone())
}

impl AccessControl {
    pub fn new(config: &NodeConfig, identity: &Identity) -> Result<Self, NodeError> {
        let peer_address =
            config.advertise.peer_address.as_ref().or(config.peers.get(identity.index.as_usize()));
        let (peer_host, _) =
            peer_address.and_then(|address| address.rsplit_once(':')).unwrap_or(("localhost", ""));
        let listen_address =
            Some(config.api_listen.ip()).filter(|address| !address.is_unspecified());
        let names = [peer_host, "localhost", "127.0.0.1", "::1"].map(String::from).into_iter();
        let names = names.chain(listen_address.map(|address| address.to_string()));
        let names = names.chain(config.access.tls_names.iter().cloned());
        let names = names.map(|name| remove_brackets(&name).to_owned()).sorted().dedup().collect();
        let certificate = ApiCertificate::new(&identity.keys, names);
        Ok(Self {
            directory: KeyDirectory::new(&identity.epochs),
            readers: RwLock::new(config.access.readers.clone()),
            is_loopback_trusted: config.access.trust_loopback,
            verified_tokens: Cache::new(MAX_VERIFIED_TOKENS),
            certificate: certificate.map_err(|error| NodeError::Config(error.to_string()))?,
        })
    }

    pub fn set_readers(&self, readers: BTreeMap<String, Ed25519PublicKey>) {
        *self.readers.write() = readers;
    }

    pub(super) fn create_tls_identity(&self) -> Result<TlsIdentity, NodeError> {
        let ApiCertificate { der, private_key, .. } = &self.certificate;
        TlsIdentity::new(vec![der.clone()], private_key.clone_key())
            .map_err(|error| NodeError::from_system("configure TLS", error))
    }

    /// Fails unless the key of `token` is admitted. Returns its member if that was removed, and is no reader.
    fn find_restriction(&self, token: &AccessToken) -> Result<Option<RemovedMember>, Problem> {
        let is_reader = || self.readers.read().values().contains(&token.key);
        match self.directory.find_member(token.key) {
            Some(member) if !self.directory.is_removed(member) => Ok(None),
            _ if is_reader() => Ok(None),
            Some(member) => Ok(Some(RemovedMember(member))),
            None => Err(create_refusal(format!(
                "the key {} is not a member's. If it was revoked or replaced, use the key from \
                 `rotate-key`; otherwise ask this validator's operator to add it to \
                 [access.readers] in node.toml",
                token.key
            ))),
        }
    }

    /// Adds what the handler and the response of a call with the valid `token` need.
    fn restrict_call(
        self: &Arc<Self>,
        head: &mut Parts,
        token: AccessToken,
    ) -> Result<(), Problem> {
        let restriction = self.find_restriction(&token)?;
        if let Some(member) = restriction {
            member.check_path(head.uri.path())?;
            head.extensions.insert(member);
        }
        // The result of a request is due to its signer, also if a seal retires the key meanwhile.
        if head.uri.path() != paths::REQUESTS {
            let access = self.clone();
            head.extensions.insert(CredentialCheck(Arc::new(move || {
                if access.find_restriction(&token)?.is_some_and(|it| Some(it) != restriction) {
                    return Err(create_refusal("the member was removed during this call"));
                }
                token.check_expiry(get_unix_ms()).map_err(create_refusal)
            })));
        }
        Ok(())
    }
}

impl Application for Api {
    fn admit_call(&self, head: &mut Parts, peer: Peer) -> Result<CallClass, Problem> {
        let result = match classify_public_path(head.uri.path()) {
            Some(CallClass::Monitoring) => Ok(CallClass::Monitoring),
            public_class => match self.authenticate_call(head, peer) {
                Ok(Some(token)) if public_class.is_none() => {
                    self.access.restrict_call(head, token).map(|()| CallClass::Authenticated)
                }
                Ok(_) => Ok(CallClass::Authenticated),
                Err(problem) => public_class.ok_or(problem),
            },
        };
        let class = result.as_ref().copied().unwrap_or(CallClass::Anonymous);
        let caller = Caller { address: peer.address, class };
        self.limits.rate.acquire(caller, 1)?;
        if head.uri.path() == paths::CHANGES {
            head.extensions.insert(caller);
        }
        let caller_id = match class {
            // A trusted caller on loopback may have no token, and is then not held to a share.
            CallClass::Authenticated => get_bearer_token(head)
                .and_then(|token| token.parse::<AccessToken>().ok())
                .map(|token| CallerId::Key(token.key.0)),
            _ => Some(CallerId::Anonymous),
        };
        if let Some(caller_id) = caller_id {
            head.extensions.insert(caller_id);
        }
        result
    }

    fn record_response(&self, status: StatusCode) {
        self.handles.metrics.record_response(status.as_u16());
    }
}

impl Api {
    /// Returns no token for a trusted caller on loopback.
    fn authenticate_call(&self, head: &Parts, peer: Peer) -> Result<Option<AccessToken>, Problem> {
        let (access, is_loopback) = (&self.access, peer.address.is_loopback());
        if is_loopback && access.is_loopback_trusted && is_addressed_to_loopback(head) {
            return Ok(None);
        }
        if !is_loopback && !peer.is_encrypted {
            return Err(create_refusal(
                "this route needs TLS and a token: use https:// with the same port, and the token \
                 from `silverbrook access token`",
            ));
        }
        let token = get_bearer_token(head).ok_or_else(|| {
            create_refusal(
                "this route is for members and admitted readers: use a profile with a \
                 transfer_key_file or reader_key_file, or send `Authorization: Bearer TOKEN` with \
                 the token from `silverbrook access token`",
            )
        })?;
        let token: AccessToken = token.parse().map_err(create_refusal)?;
        access.find_restriction(&token)?;
        if access.verified_tokens.get(&token).is_none() {
            let caller = Caller { address: peer.address, class: CallClass::Anonymous };
            let member_count = self.handles.identity.epochs.get_latest().members.member_count();
            let key_count = member_count + access.readers.read().len();
            self.limits.token_rate.acquire_for_key(
                caller,
                VERIFICATION_COST,
                token.key,
                key_count,
            )?;
            let audience = access.directory.get_audience(self.handles.identity.index);
            let audience = audience.ok_or_else(|| create_refusal("this validator was removed"))?;
            token.verify_signature(audience).map_err(create_refusal)?;
            access.verified_tokens.insert(token, ());
        }
        if access.directory.find_member(token.key).is_some() {
            token.check_member_lifetime(get_unix_ms()).map_err(create_refusal)?;
        }
        token.check_expiry(get_unix_ms()).map(|()| Some(token)).map_err(create_refusal)
    }
}

fn create_refusal(detail: impl ToString) -> Problem {
    Problem::new(ErrorCode::Unauthorized, detail)
}

fn remove_brackets(host: &str) -> &str {
    host.trim_matches(['[', ']'])
}
