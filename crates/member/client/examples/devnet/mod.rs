//! Connects the examples to a devnet directory.

use std::error::Error;
use std::path::Path;

use hex::FromHex;
use silverbrook_client::{Client, RequestSigner};
use silverbrook_types::TransferKey;

pub type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

pub fn create_client(directory: &Path) -> Result<Client> {
    let genesis = serde_json::from_slice(&std::fs::read(directory.join("genesis.json"))?)?;
    let manifest: serde_json::Value =
        serde_json::from_slice(&std::fs::read(directory.join("cluster.json"))?)?;
    let validators = manifest["validators"].as_array().into_iter().flatten();
    let urls: Vec<_> =
        validators.filter_map(|validator| Some(validator["api_url"].as_str()?.into())).collect();
    Ok(Client::new(genesis, &urls)?)
}

pub fn load_signer(client: &Client, directory: &Path, member: u16) -> Result<RequestSigner> {
    let text = std::fs::read_to_string(directory.join(format!("validator-{member}/transfer.key")))?;
    let seed = FromHex::from_hex(text.lines().nth(1).ok_or("the key file has no second line")?)?;
    Ok(RequestSigner::new(client, TransferKey::from_seed(&seed))?)
}
