//! Authenticates both ends of a call to a validator's API with the keys that the ledger already has.
//!
//! A validator's identity key endorses its self-signed TLS certificate. A caller's key signs a bearer
//! token, which also passes through a TLS proxy and suits any HTTP client.
//!
//! Invariants: a token is valid at one validator of one ledger, so its recipient cannot use it
//! elsewhere; [`KeyDirectory`] is the only source of members' keys.

mod certificate;
mod directory;
mod token;
mod verifier;

pub use certificate::{ApiCertificate, CertificateError, find_endorser, is_endorsed_pem};
pub use directory::KeyDirectory;
pub use token::{AccessKey, AccessToken, Audience, MAX_MEMBER_TOKEN_DAYS, TokenError};
pub use verifier::{ExpectedServer, create_client_config};
