//! The flags that make a validator misbehave. Compiled only with the `adversary` feature.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use silverbrook_cli_support::arguments::parse_index_range;
use silverbrook_cli_support::keys::{KeyKind, TRANSFER_KEY_FILE, read_key_file};
use silverbrook_node::adversary::{Coalition, Kind, Parameters, schedule_attack};
use silverbrook_types::{TransferKey, ValidatorIndex};

#[derive(clap::Args)]
#[command(next_help_heading = "Adversaries")]
pub struct NodeAdversary {
    /// Misbehave. Use it only on a test network
    #[arg(long, value_name = "KIND", value_parser = PossibleValuesParser::new(Kind::list_values()).try_map(|name| Kind::parse_name(&name)))]
    byzantine: Option<Kind>,
    /// Stay honest for this long
    #[arg(long, value_name = "SECONDS", requires = "byzantine", default_value_t = 0)]
    byzantine_after: u32,
    /// The validators that misbehave
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_index_range, required_if_eq("byzantine", "colluding"))]
    colluders: Option<RangeInclusive<u16>>,
    /// The strategy of `colluding`. Omitted parameters are 0, which is honest
    #[arg(long, value_name = "NAME=NUMBER,...", default_value_t = Parameters::get_worst())]
    collusion: Parameters,
}

impl NodeAdversary {
    /// The member's transfer key is beside `config_path`, where `init` and `devnet` write it.
    pub fn schedule_attack(&self, config_path: &Path) -> anyhow::Result<()> {
        let Some(kind) = self.byzantine else { return Ok(()) };
        let key_path = config_path.with_file_name(TRANSFER_KEY_FILE);
        let key = TransferKey::from_seed(&read_key_file(&key_path, KeyKind::Transfer)?);
        let coalition = Coalition {
            validators: self.colluders.clone().into_iter().flatten().map(ValidatorIndex).collect(),
            parameters: self.collusion,
            sign_request: Arc::new(move |request, genesis_root| request.sign(genesis_root, &key)),
            last_request_unix_ms: u64::MAX,
        };
        schedule_attack(kind, Duration::from_secs(self.byzantine_after.into()), coalition);
        Ok(())
    }
}
