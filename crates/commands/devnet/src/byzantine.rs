//! The flags that make validators misbehave. Compiled only with the `adversary` feature.

use itertools::Itertools;
use silverbrook_cli_support::cluster_directory::ValidatorEntry;
use silverbrook_cli_support::error::ensure_input;
use silverbrook_node::adversary::{Kind, Parameters};

use crate::generate::FirstLeaders;

#[derive(clap::Args)]
#[command(next_help_heading = "Adversaries")]
pub struct DevnetAdversaries {
    /// The COUNT highest-numbered validators misbehave. `node --help` describes each KIND
    #[arg(long, value_name = "KIND:COUNT", value_parser = parse_kind_and_count)]
    byzantine: Option<(Kind, usize)>,
    /// They stay honest for this long after their processes start
    #[arg(long, value_name = "SECONDS", requires = "byzantine", default_value_t = 0)]
    byzantine_after: u32,
    /// The strategy of `colluding`. Omitted parameters are 0, which is honest
    #[arg(long, value_name = "NAME=NUMBER,...", default_value_t = Parameters::get_worst())]
    collusion: Parameters,
    /// A new ledger gets a genesis in which exactly this many first leaders misbehave, of any KIND [default: 1 with `colluding`, otherwise random]
    #[arg(long, value_name = "COUNT")]
    colluding_leaders: Option<usize>,
}

impl DevnetAdversaries {
    pub fn get_first_leaders(&self) -> Option<FirstLeaders> {
        let (kind, candidate_count) = self.byzantine?;
        let count = self.colluding_leaders.or((kind == Kind::Colluding).then_some(1))?;
        Some(FirstLeaders { count: count.min(candidate_count), candidate_count })
    }

    /// Adds the flags to the commands of the validators that misbehave.
    pub fn extend_commands(
        &self,
        mut validators: Vec<ValidatorEntry>,
    ) -> anyhow::Result<Vec<ValidatorEntry>> {
        let Some((kind, count)) = self.byzantine else { return Ok(validators) };
        let limit = validators.len();
        ensure_input!(
            count <= limit,
            "--byzantine names {count} validators, but there are {limit}"
        );
        for entry in validators.iter_mut().rev().take(count) {
            let delay_flag = format!("--byzantine-after={}", self.byzantine_after);
            entry.command.extend([format!("--byzantine={kind}"), delay_flag]);
            if kind == Kind::Colluding {
                entry.command.push(format!("--colluders={}-{}", limit - count, limit - 1));
                entry.command.push(format!("--collusion={}", self.collusion));
            }
        }
        Ok(validators)
    }
}

fn parse_kind_and_count(text: &str) -> Result<(Kind, usize), String> {
    let (kind, count) = text.split_once(':').ok_or("expected KIND:COUNT, such as mixed:5")?;
    let kind = Kind::parse_name(kind).map_err(|_| {
        let names = Kind::list_values().map(|value| value.get_name().to_owned()).join(", ");
        format!("KIND is {kind}, expected one of {names}")
    })?;
    Ok((kind, count.parse().map_err(|_| format!("COUNT is {count}, expected a whole number"))?))
}
