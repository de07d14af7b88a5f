//! The TLS options of `gateway` and `mirror`, and the URL that follows from them.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde_json::json;
use silverbrook_gateway::TlsFiles;

use crate::files::print_json;

#[derive(clap::Args)]
pub struct TlsArguments {
    /// Certificate chain, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// Private key of the certificate, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
}

impl TlsArguments {
    pub fn get_files(&self) -> Option<TlsFiles> {
        let paths = self.tls_certificate.clone().zip(self.tls_key.clone());
        paths.map(|(certificate, key)| TlsFiles { certificate, key })
    }

    /// Prints in the background, because a closed or blocked standard output must not stop the service.
    pub fn print_url(&self, address: SocketAddr) {
        let scheme = if self.tls_key.is_some() { "https" } else { "http" };
        let result = json!({ "url": format!("{scheme}://{address}") });
        tokio::task::spawn_blocking(move || print_json(&result));
    }
}
