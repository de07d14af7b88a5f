//! A validator's self-signed TLS certificate, whose key its identity key endorses.
//!
//! Browsers accept no Ed25519 certificate, so the TLS key is a P-256 key. The certificate is a
//! function of the validator's seed and names. A copy that a browser, curl or Prometheus trusts
//! therefore stays valid across restarts and the loss of a disk.

use p256::ecdsa::signature::Signer;
use p256::ecdsa::{DerSignature, SigningKey};
use p256::pkcs8::EncodePrivateKey;
use rcgen::{
    CertificateParams, DnType, ExtendedKeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData,
    SanType, SerialNumber, SignatureAlgorithm,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};
use silverbrook_types::{Digest, Ed25519PublicKey, ValidatorKeys, ValidatorSigner};
use webpki::EndEntityCert;

/// Starts a subject alternative name that continues with `IDENTITY_KEY:SIGNATURE`.
const ENDORSEMENT_PREFIX: &str = "urn:silverbrook:identity:";
const ENDORSEMENT_DOMAIN: &str = "silverbrook API key endorsement 1";

pub struct ApiCertificate {
    pub der: CertificateDer<'static>,
    pub pem: String,
    pub private_key: PrivateKeyDer<'static>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot create a TLS certificate for the names {names:?}: {reason}")]
pub struct CertificateError {
    names: Vec<String>,
    reason: rcgen::Error,
}

/// Unlike rcgen's own keys, it signs deterministically (RFC 6979).
struct TlsKey {
    secret: SigningKey,
    public_point: Box<[u8]>,
}

impl ApiCertificate {
    /// `names` are the host names and IP addresses that clients other than Silverbrook's check.
    pub fn new(keys: &ValidatorKeys, names: Vec<String>) -> Result<Self, CertificateError> {
        let tls_key = TlsKey::from_validator_keys(keys);
        let endorsement = create_endorsement(keys, &tls_key);
        Self::with_endorsement(&tls_key, endorsement, &names)
            .map_err(|reason| CertificateError { names, reason })
    }

    fn with_endorsement(
        tls_key: &TlsKey,
        endorsement: String,
        names: &[String],
    ) -> Result<Self, rcgen::Error> {
        // A trust store tells certificates apart by their subjects and serial numbers.
        let id = &Digest::compute("silverbrook API certificate id", &(&endorsement, names)).0[..16];
        let mut parameters = CertificateParams::new(names)?;
        parameters.serial_number = Some(SerialNumber::from_slice(id));
        let subject = format!("Silverbrook validator {}", hex::encode(id));
        parameters.distinguished_name.push(DnType::CommonName, subject);
        parameters.subject_alt_names.push(SanType::URI(endorsement.try_into()?));
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let certificate = parameters.self_signed(tls_key)?;
        let document = tls_key.secret.to_pkcs8_der().expect("a P-256 key has a PKCS #8 encoding");
        let private_key = PrivatePkcs8KeyDer::from(document.as_bytes().to_vec()).into();
        Ok(Self { der: certificate.der().clone(), pem: certificate.pem(), private_key })
    }
}

/// Whether `pem` is one certificate that `identity_key` endorses, and holds no other section.
pub fn is_endorsed_pem(pem: &[u8], identity_key: Ed25519PublicKey) -> bool {
    let endorser = CertificateDer::from_pem_slice(pem).ok().and_then(|der| find_endorser(&der));
    endorser == Some(identity_key) && String::from_utf8_lossy(pem).matches("-BEGIN").count() == 1
}

/// The identity key that has endorsed the public key of `certificate`, if any has.
pub fn find_endorser(certificate: &CertificateDer) -> Option<Ed25519PublicKey> {
    let certificate = EndEntityCert::try_from(certificate).ok()?;
    let mut names = certificate.valid_uri_names();
    let (key, signature) =
        names.find_map(|name| name.strip_prefix(ENDORSEMENT_PREFIX))?.split_once(':')?;
    let key: Ed25519PublicKey = key.parse().ok()?;
    let digest = compute_endorsement_digest(&certificate.subject_public_key_info());
    key.verify_signature(digest, &signature.parse().ok()?).then_some(key)
}

fn create_endorsement(keys: &ValidatorKeys, tls_key: &TlsKey) -> String {
    let digest = compute_endorsement_digest(&tls_key.subject_public_key_info());
    format!("{ENDORSEMENT_PREFIX}{}:{}", keys.get_identity_key(), keys.sign_identity(digest))
}

fn compute_endorsement_digest(subject_public_key_info: &[u8]) -> Digest {
    Digest::compute(ENDORSEMENT_DOMAIN, &subject_public_key_info)
}

impl TlsKey {
    fn from_validator_keys(keys: &ValidatorKeys) -> Self {
        let mut scalar = keys.get_identity_secret();
        loop {
            scalar = blake3::derive_key("silverbrook API TLS key", &scalar);
            // One value in 2^32 is not below the group order.
            if let Ok(secret) = SigningKey::from_slice(&scalar) {
                return Self { public_point: secret.verifying_key().to_sec1_bytes(), secret };
            }
        }
    }
}

impl PublicKeyData for TlsKey {
    fn der_bytes(&self) -> &[u8] {
        &self.public_point
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ECDSA_P256_SHA256
    }
}

impl rcgen::SigningKey for TlsKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: DerSignature = self.secret.sign(message);
        Ok(signature.as_bytes().to_vec())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn certificate_is_reproducible_and_names_its_validator() {
        let keys = ValidatorKeys::from_seed(&[1; 32]);
        let create = || ApiCertificate::new(&keys, vec!["localhost".into(), "::1".into()]).unwrap();
        assert_eq!(create().pem, create().pem);
        assert_eq!(find_endorser(&create().der), Some(keys.get_identity_key()));
    }

    #[test]
    fn pem_is_endorsed_only_alone_and_for_its_own_validator() {
        let [keys, other_keys] = [1, 2].map(|byte| ValidatorKeys::from_seed(&[byte; 32]));
        let [own, other] =
            [&keys, &other_keys].map(|keys| ApiCertificate::new(keys, vec![]).unwrap().pem);
        let results = [&own, &other, &format!("{own}{other}")]
            .map(|pem| is_endorsed_pem(pem.as_bytes(), keys.get_identity_key()));
        assert_eq!(results, [true, false, false]);
    }

    #[test]
    fn endorsement_does_not_transfer_to_another_tls_key() {
        let [keys, other_keys] = [1, 2].map(|byte| ValidatorKeys::from_seed(&[byte; 32]));
        let endorsement = create_endorsement(&keys, &TlsKey::from_validator_keys(&keys));
        let other_tls_key = TlsKey::from_validator_keys(&other_keys);
        let forged = ApiCertificate::with_endorsement(&other_tls_key, endorsement, &[]).unwrap();
        assert_eq!(find_endorser(&forged.der), None);
    }
}
