//! The repairs for which a validator needs its keys or its replica.

mod lost_proofs;

use std::sync::Arc;
use std::time::Duration;

use silverbrook_storage::Storage;

use crate::driver_handle::DriverHandle;
use crate::identity::Identity;
use crate::supervisor::{Priority, Supervisor};
use crate::{NodeConfig, NodeError};

const FIRST_HEIGHT_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Handles {
    pub config: Arc<NodeConfig>,
    pub identity: Arc<Identity>,
    pub supervisor: Supervisor,
    pub storage: Storage,
    pub driver: DriverHandle,
}

pub(crate) fn start_repairs(handles: &Arc<Handles>) -> Result<(), NodeError> {
    let shared = handles.clone();
    handles.supervisor.spawn_thread("first_height", Priority::Serving, move || {
        request_height_after_restart(&shared);
        Ok(())
    })?;
    let shared = handles.clone();
    handles.supervisor.spawn_thread("proof_check", Priority::Serving, move || {
        lost_proofs::replace_lost_proofs(&shared);
        Ok(())
    })
}

/// Until a height follows a restart, no certificate or aggregate shows that the ledger has resumed.
fn request_height_after_restart(Handles { identity, storage, driver, supervisor, .. }: &Handles) {
    let latest = identity.epochs.get_latest();
    while latest.follows_restart()
        && storage.get_finalized_height() <= latest.committee.start_header().height
        && !supervisor.is_stopping()
    {
        driver.request_heartbeat();
        supervisor.get_stop_receiver().recv_timeout(FIRST_HEIGHT_INTERVAL).ok();
    }
}
