//! Finds out whether validators accept the member's key after a restart (rule D11).
//!
//! The client's copy of the restart may lack an approval that the validators have, because it is from
//! before a late approval, or from a faulty validator. So a saved request overrides it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::{Result, State, SubmitterError};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

impl State {
    pub(crate) fn check_key_is_confirmed(&self) -> Result<()> {
        let latest = self.client.epochs().get_latest();
        if *self.accepting_timeline.lock() == Some(latest.timeline) {
            return Ok(());
        }
        let confirmation = latest.members.check_key_is_confirmed(self.signer.member());
        confirmation.map_err(SubmitterError::UnconfirmedKey)
    }
}

pub(crate) async fn probe_key(state: Arc<State>) -> Result<()> {
    loop {
        sleep(PROBE_INTERVAL).await;
        let timeline = state.client.epochs().get_timeline();
        if state.check_key_is_confirmed().is_err() && state.signer.save_placeholder().await {
            *state.accepting_timeline.lock() = Some(timeline);
        }
    }
}
