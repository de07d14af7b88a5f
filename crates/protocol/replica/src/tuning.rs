//! The parameters that the simulator can sweep. They are no keys of `node.toml`.

use serde::Deserialize;

use crate::{PacingTuning, ReplacementTuning};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    pub pacing: PacingTuning,
    pub replacement: ReplacementTuning,
}
