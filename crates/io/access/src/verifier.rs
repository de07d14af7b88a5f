//! How an API client checks a server's certificate.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use rustls_platform_verifier::Verifier;
use silverbrook_types::Ed25519PublicKey;

use crate::certificate::find_endorser;

static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| aws_lc_rs::default_provider().into());
/// Loads the system's root certificates, which only a validator behind a TLS proxy needs.
static SYSTEM_VERIFIER: LazyLock<Result<Verifier, Error>> =
    LazyLock::new(|| Verifier::new(PROVIDER.clone()));

/// The server that a client accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpectedServer {
    /// Only a certificate that this identity key endorses.
    Validator(Ed25519PublicKey),
    /// That, or a certificate that the system's roots vouch for under the URL's host name.
    ValidatorOrProxy(Ed25519PublicKey),
    /// Any validator or proxy. The connection is not authenticated, and must carry no credential.
    Any,
}

pub fn create_client_config(expected_server: ExpectedServer) -> ClientConfig {
    ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(expected_server))
        .with_no_client_auth()
}

impl ServerCertVerifier for ExpectedServer {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match (find_endorser(certificate), *self) {
            (Some(actual), Self::Validator(expected) | Self::ValidatorOrProxy(expected))
                if actual != expected =>
            {
                Err(Error::General(format!(
                    "the server has the identity key {actual}, expected {expected}; the URL \
                     belongs to another validator or ledger"
                )))
            }
            (Some(_), _) => Ok(ServerCertVerified::assertion()),
            (None, Self::Validator(_)) => Err(Error::General(
                "the certificate is not the validator's own; if its operator runs a TLS proxy at \
                 this URL, append #proxy to the URL"
                    .to_owned(),
            )),
            (None, _) => {
                let verifier = SYSTEM_VERIFIER.as_ref().map_err(Error::clone)?;
                verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, now)
            }
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls12_signature(message, certificate, signature, algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::ValidatorKeys;

    use super::*;
    use crate::ApiCertificate;

    #[test]
    fn self_signed_certificate_needs_the_endorsement_of_the_expected_key() {
        let [keys, other_keys] = [1, 2].map(|byte| ValidatorKeys::from_seed(&[byte; 32]));
        let names = vec!["localhost".to_owned()];
        let certificates = [
            ApiCertificate::new(&keys, names.clone()).unwrap().der,
            ApiCertificate::new(&other_keys, names.clone()).unwrap().der,
            rcgen::generate_simple_self_signed(names).unwrap().cert.der().clone(),
        ];
        let list_results = |verifier: ExpectedServer| {
            certificates.each_ref().map(|certificate| {
                let (name, now) = ("localhost".try_into().unwrap(), UnixTime::now());
                verifier.verify_server_cert(certificate, &[], &name, &[], now).is_ok()
            })
        };
        for expected_server in [ExpectedServer::Validator, ExpectedServer::ValidatorOrProxy] {
            assert_eq!(
                list_results(expected_server(keys.get_identity_key())),
                [true, false, false]
            );
        }
        assert_eq!(list_results(ExpectedServer::Any), [true, true, false]);
    }
}
