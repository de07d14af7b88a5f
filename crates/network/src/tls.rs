//! Mutual TLS 1.3 authentication with raw Ed25519 public keys (RFC 7250) from genesis.
//!
//! The ALPN protocol name holds the genesis root, and both sides sign the transcript that contains
//! it. The identity key otherwise signs only 32-byte digests, which no TLS signature input equals.

use std::collections::HashMap;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use silverbrook_types::ValidatorIndex;
use silverbrook_types::limits::{EPOCH, FORMAT_VERSION};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{NetworkConfig, NetworkError};

/// The DER encodings of an Ed25519 secret and public key, up to the 32 key bytes (RFC 8410).
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// Without a buffer, rustls makes one system call per 4 KiB.
const READ_BUFFER_BYTES: usize = 32 << 10;

pub(crate) type Stream = TlsStream<BufReader<TcpStream>>;

pub(crate) struct Authenticator {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    keys: Arc<PinnedKeys>,
    protocol: Vec<u8>,
}

#[derive(Debug)]
struct PinnedKeys {
    validators: HashMap<Vec<u8>, ValidatorIndex>,
    provider: Arc<CryptoProvider>,
}

impl Authenticator {
    pub fn new(config: &NetworkConfig) -> Result<Self, NetworkError> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..aws_lc_rs::default_provider()
        });
        let validators = config.peers.iter().zip(0..).map(|(peer, index)| {
            ([PUBLIC_KEY_PREFIX, &peer.identity_key.0].concat(), ValidatorIndex(index))
        });
        let keys = PinnedKeys { validators: validators.collect(), provider: provider.clone() };
        let keys = Arc::new(keys);

        let secret =
            PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, &config.identity_secret].concat());
        let signing_key = provider.key_provider.load_private_key(secret.into())?;
        let public_key = signing_key.public_key().map(|key| key.to_vec());
        let public_key = public_key
            .filter(|key| keys.validators.get(key) == Some(&config.index))
            .ok_or(NetworkError::IdentityKey(config.index))?;
        let identity = Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key));
        let protocol = format!("silverbrook/{FORMAT_VERSION}/{EPOCH}/{}", config.genesis_root);
        let protocol = protocol.into_bytes();

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(keys.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                identity.clone(),
            )));
        client.alpn_protocols = vec![protocol.clone()];
        client.resumption = Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(keys.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.alpn_protocols = vec![protocol.clone()];
        server.send_tls13_tickets = 0;
        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        Ok(Self { connector, acceptor, keys, protocol })
    }

    pub async fn connect(&self, socket: TcpStream) -> io::Result<(ValidatorIndex, Stream)> {
        // The key identifies the server. An address as its name omits the name extension.
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        self.identify_peer(self.connector.connect(name, socket).await?.into())
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<(ValidatorIndex, Stream)> {
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        self.identify_peer(self.acceptor.accept(socket).await?.into())
    }

    fn identify_peer(&self, stream: Stream) -> io::Result<(ValidatorIndex, Stream)> {
        let (_, session) = stream.get_ref();
        if session.alpn_protocol() != Some(&self.protocol) {
            return Err(io::Error::other("the peer did not name this ledger's genesis root"));
        }
        let key = session.peer_certificates().and_then(|keys| keys.first());
        let key = key.ok_or_else(|| io::Error::other("the peer presented no key"))?;
        Ok((self.keys.find_validator(key).map_err(io::Error::other)?, stream))
    }
}

impl PinnedKeys {
    fn find_validator(&self, key: &CertificateDer) -> Result<ValidatorIndex, Error> {
        let validator = self.validators.get(key.as_ref()).copied();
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
