//! A server's certificate, and whether callers must use it.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{Error, ServerConfig};

pub enum Encryption {
    None,
    Required(TlsIdentity),
    /// One port serves TLS and cleartext. The application decides what a cleartext call may do.
    Optional(TlsIdentity),
}

/// Clones share one certificate.
#[derive(Clone)]
pub struct TlsIdentity(Arc<RwLock<TlsAcceptor>>);

impl TlsIdentity {
    pub fn new(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Error> {
        let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Self(Arc::new(RwLock::new(Arc::new(config).into()))))
    }

    /// New connections get the certificate of `other`.
    pub fn replace_with(&self, other: &Self) {
        let acceptor = other.get_acceptor();
        *self.0.write() = acceptor;
    }

    pub(crate) fn get_acceptor(&self) -> TlsAcceptor {
        self.0.read().clone()
    }

    pub fn from_pem_files(chain_path: &Path, key_path: &Path) -> io::Result<Self> {
        let chain = CertificateDer::pem_file_iter(chain_path).and_then(Iterator::collect);
        let key = PrivateKeyDer::from_pem_file(key_path).map_err(io::Error::other)?;
        Self::new(chain.map_err(io::Error::other)?, key).map_err(io::Error::other)
    }
}
