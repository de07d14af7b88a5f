//! Mutual TLS 1.3 authentication with raw Ed25519 public keys (RFC 7250) of the latest epoch.
//!
//! The ALPN protocol name holds the genesis root, and both sides sign the transcript that contains
//! it. The identity key otherwise signs only 32-byte digests, which no TLS signature input equals.

use std::collections::HashMap;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use parking_lot::RwLock;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{Acceptor, AlwaysResolvesServerRawPublicKeys};
use rustls::sign::CertifiedKey;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName,
    Error, PeerIncompatible, ServerConfig, SignatureScheme,
};
use silverbrook_types::ValidatorIndex;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use crate::{NetworkConfig, NetworkError, PeerConfig};

/// The version of the handshake, the chunks, the messages in them and the rules for a valid batch.
const PROTOCOL_VERSION: u16 = 7;
/// The DER encodings of an Ed25519 secret and public key, up to the 32 key bytes (RFC 8410).
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// Without a buffer, rustls makes one system call per 4 KiB.
const READ_BUFFER_BYTES: usize = 32 << 10;

pub(crate) type Stream = TlsStream<BufReader<TcpStream>>;

pub(crate) struct Authenticator {
    connector: TlsConnector,
    server: Arc<ServerConfig>,
    keys: Arc<PinnedKeys>,
    /// `silverbrook/VERSION/GENESIS_ROOT`.
    protocol: String,
}

#[derive(Debug)]
struct PinnedKeys {
    validators: RwLock<HashMap<Vec<u8>, ValidatorIndex>>,
    provider: Arc<CryptoProvider>,
}

impl Authenticator {
    pub fn new(config: &NetworkConfig) -> Result<Self, NetworkError> {
        Self::with_version(config, PROTOCOL_VERSION)
    }

    fn with_version(config: &NetworkConfig, version: u16) -> Result<Self, NetworkError> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..aws_lc_rs::default_provider()
        });
        let keys = PinnedKeys { validators: RwLock::default(), provider: provider.clone() };
        keys.set_peers(&config.peers);
        let keys = Arc::new(keys);

        let secret =
            PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, &config.identity_secret].concat());
        let signing_key = provider.key_provider.load_private_key(secret.into())?;
        let public_key = signing_key.public_key().map(|key| key.to_vec());
        let public_key = public_key
            .filter(|key| keys.validators.read().get(key) == Some(&config.index))
            .ok_or(NetworkError::IdentityKey(config.index))?;
        let identity = Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key));
        let protocol = format!("silverbrook/{version}/{}", config.genesis_root);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(keys.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                identity.clone(),
            )));
        client.alpn_protocols = vec![protocol.clone().into_bytes()];
        client.resumption = Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(keys.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.alpn_protocols = vec![protocol.clone().into_bytes()];
        server.send_tls13_tickets = 0;
        Ok(Self { connector: Arc::new(client).into(), server: Arc::new(server), keys, protocol })
    }

    pub fn set_peers(&self, peers: &[Option<PeerConfig>]) {
        self.keys.set_peers(peers);
    }

    /// Fails if the key with which `stream` was authenticated has since been retired.
    pub fn find_peer(&self, stream: &Stream) -> io::Result<ValidatorIndex> {
        let key = stream.get_ref().1.peer_certificates().and_then(|keys| keys.first());
        let key = key.ok_or_else(|| io::Error::other("the peer presented no key"))?;
        self.keys.find_validator(key).map_err(io::Error::other)
    }

    pub async fn connect(&self, socket: TcpStream) -> io::Result<(ValidatorIndex, Stream)> {
        // The key identifies the server. An address as its name omits the name extension.
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        let stream = self.connector.connect(name, socket).await;
        self.identify_peer(stream.map_err(|error| self.explain_mismatch(error, "another"))?.into())
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<(ValidatorIndex, Stream)> {
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let offered = start.client_hello().alpn().and_then(|mut names| names.next());
        let offered = offered.unwrap_or_default().escape_ascii().to_string();
        let stream = start.into_stream(self.server.clone()).await;
        self.identify_peer(stream.map_err(|error| self.explain_mismatch(error, &offered))?.into())
    }

    /// Replaces the error of a failed protocol negotiation, which names neither side's protocol.
    fn explain_mismatch(&self, error: io::Error, peer_protocol: &str) -> io::Error {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(
                Error::NoApplicationProtocol
                | Error::AlertReceived(AlertDescription::NoApplicationProtocol),
            ) => io::Error::other(format!(
                "the format version or genesis root differs: this validator uses the \
                 protocol {}, and the peer uses {peer_protocol}",
                self.protocol
            )),
            _ => error,
        }
    }

    fn identify_peer(&self, stream: Stream) -> io::Result<(ValidatorIndex, Stream)> {
        let (_, session) = stream.get_ref();
        if session.alpn_protocol() != Some(self.protocol.as_bytes()) {
            return Err(io::Error::other("the peer did not name this ledger's genesis root"));
        }
        Ok((self.find_peer(&stream)?, stream))
    }
}

impl PinnedKeys {
    fn set_peers(&self, peers: &[Option<PeerConfig>]) {
        let validators = peers.iter().zip(0..).filter_map(|(peer, index)| {
            Some((
                [PUBLIC_KEY_PREFIX, &peer.as_ref()?.identity_key.0].concat(),
                ValidatorIndex(index),
            ))
        });
        *self.validators.write() = validators.collect();
    }

    fn find_validator(&self, key: &CertificateDer) -> Result<ValidatorIndex, Error> {
        let validator = self.validators.read().get(key.as_ref()).copied();
        validator.ok_or(CertificateError::UnknownIssuer.into())
    }
}

/// The methods that rustls's client and server verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKeys {
    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _intermediates: &[CertificateDer],
        _name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.find_validator(key).map(|_| ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for PinnedKeys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _intermediates: &[CertificateDer],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.find_validator(key).map(|_| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}

#[cfg(test)]
mod tests {
    use silverbrook_types::{GenesisRoot, ValidatorKeys};
    use tokio::net::TcpListener;

    use super::*;
    use crate::DEFAULT_SILENCE_TIMEOUT;

    #[tokio::test]
    async fn peer_of_an_unknown_version_is_refused_by_name() {
        let keys = ValidatorKeys::from_seed(&[1; 32]);
        let config = NetworkConfig {
            genesis_root: GenesisRoot([1; 32]),
            index: ValidatorIndex(0),
            identity_secret: keys.get_identity_secret(),
            peers: vec![Some(PeerConfig { address: None, identity_key: keys.get_identity_key() })],
            public_handler: Arc::new(|_, _| Vec::new()),
            silence_timeout: DEFAULT_SILENCE_TIMEOUT,
        };
        let server = Authenticator::new(&config).unwrap();
        let client = Authenticator::with_version(&config, 77).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let outbound = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (inbound, _) = listener.accept().await.unwrap();
        let (accepted, connected) = tokio::join!(server.accept(inbound), client.connect(outbound));
        let message = accepted.unwrap_err().to_string();
        assert!(message.contains("the peer uses silverbrook/77/0101"), "{message}");
        let message = connected.unwrap_err().to_string();
        assert!(message.contains("uses the protocol silverbrook/77/0101"), "{message}");
    }
}
