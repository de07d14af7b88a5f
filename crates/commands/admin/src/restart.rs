//! Restarts a ledger whose validators have lost too many voting records to recover by themselves.

use std::path::Path;
use std::sync::Arc;

use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_client::get_unix_time_ms;
use silverbrook_node::{NodeConfig, fetch_peer_epochs, read_genesis};
use silverbrook_storage::{self as storage, Options, Recovered, Storage};
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{
    Action, ApprovedChange, Authority, CertifiedSeal, EpochDescriptor, EpochHistory, EpochState,
    FinalityCertificate, FinalityHeader, Height, Seal, TimeRepair, encode,
};

use crate::change_file::{ChangeFile, ValidityArguments};
use crate::submission::AppliedChange;

/// Bounds how far a proposer with a slow clock can move the ledger's time ahead: by half of this.
const MAX_REPAIR_AGE_MS: u64 = 7 * 24 * 3_600_000;

/// What one validator's disk shows.
struct StoredLedger {
    config: NodeConfig,
    epochs: EpochHistory,
    last_certificate: FinalityCertificate,
}

pub(crate) fn propose_restart(
    config_path: &Path,
    validity: ValidityArguments,
) -> anyhow::Result<(ChangeFile, Arc<EpochState>)> {
    let StoredLedger { epochs, last_certificate, .. } = StoredLedger::read(config_path)?;
    let (header, latest) = (last_certificate.statement, epochs.get_latest());
    let actions = vec![Action::Restart {
        height: header.height,
        header_digest: header.compute_digest(),
        time_repair: plan_time_repair(&latest, &header),
    }];
    let now_ms = compute_restart_timestamp_ms(&latest, &header);
    let change =
        ChangeFile::with_start_time(&latest, Authority::Quorum, actions, validity, now_ms)?;
    Ok((
        ChangeFile {
            restart_proof: encode(&(epochs.list_all_seals(), last_certificate)),
            ..change
        },
        latest,
    ))
}

/// Precedes the member's approval, and ends its validator's voting in the present epoch. Refuses a
/// restart that would lose a height which the member knows to be saved, or that has already happened.
pub(crate) async fn prepare_restart(
    change: &ChangeFile,
    config_path: &Path,
    verified_height: Height,
) -> anyhow::Result<()> {
    let stored = StoredLedger::read(config_path)?;
    fetch_peer_epochs(&stored.config, &stored.epochs).await;
    let (sealed, certificate) = stored.verify_restart(change)?;
    let height = certificate.statement.height;
    ensure_input!(
        verified_height <= height,
        "the restart is after height {height}, but this profile has verified height {verified_height}; \
         find a validator or a backup that has that height"
    );
    check_time_repair(change, plan_time_repair(&sealed, &certificate.statement))?;
    let (storage, _) = stored.open_storage()?;
    // The validator may have run until the lock was taken.
    StoredLedger::read(config_path)?.verify_restart(change)?;
    Ok(storage.record_restart_approval(sealed.epoch().next())?)
}

pub(crate) fn install_restart(
    change: &ChangeFile,
    config_path: &Path,
    collect_approvals: impl FnOnce(&EpochDescriptor) -> Result<ApprovedChange, InputError>,
) -> anyhow::Result<AppliedChange> {
    let stored = StoredLedger::read(config_path)?;
    let epochs = &stored.epochs;
    let applied = match AppliedChange::find(epochs, &change.proposal) {
        Some(applied) => applied,
        None => {
            let (sealed, certificate) = stored.verify_restart(change)?;
            let (epoch, height) = (sealed.epoch(), certificate.statement.height);
            let changes = vec![collect_approvals(&sealed.descriptor)?];
            let seal = Arc::new(Seal { epoch, changes, ..Seal::default() });
            epochs
                .append_seals(&[CertifiedSeal { certificate, seal }])
                .with_input_context("the restart is invalid")?;
            AppliedChange { epoch: epoch.next(), height }
        }
    };
    let (storage, recovered) = stored.open_storage()?;
    storage.write_epochs(epochs)?;
    if !storage.start_restarted_epoch(applied.epoch, recovered.state.safety)? {
        tracing::warn!(
            "this data_dir gets no new voting record: only one that approved the restart does, once. \
             Without an intact record, the validator votes once a quorum of the others runs"
        );
    }
    tracing::info!(
        "start the validator with `silverbrook node --config {}`",
        config_path.display()
    );
    Ok(applied)
}

/// The timestamp from which a ledger that halted at `header` would continue now.
fn compute_restart_timestamp_ms(latest: &EpochState, header: &FinalityHeader) -> u64 {
    latest.descriptor.clock.to_timestamp_ms(get_unix_time_ms()).max(header.timestamp_ms)
}

/// Returns `None` unless `header` is ahead of this host's clock.
fn plan_time_repair(latest: &EpochState, header: &FinalityHeader) -> Option<TimeRepair> {
    let (unix_ms, timestamp_ms) = (get_unix_time_ms(), header.timestamp_ms);
    (timestamp_ms > latest.descriptor.clock.to_timestamp_ms(unix_ms) + MAX_CLOCK_DRIFT_MS)
        .then_some(TimeRepair { unix_ms, timestamp_ms })
}

/// Compares the repair in `change`, if it has one, with the one that this host would propose.
fn check_time_repair(change: &ChangeFile, own: Option<TimeRepair>) -> Result<(), InputError> {
    for action in &change.proposal.actions {
        let Action::Restart { time_repair: Some(proposed), .. } = action else { continue };
        ensure_input!(
            own.is_some_and(|own| {
                own.timestamp_ms == proposed.timestamp_ms
                    && proposed.unix_ms <= own.unix_ms + MAX_CLOCK_DRIFT_MS
                    && own.unix_ms.saturating_sub(proposed.unix_ms) <= MAX_REPAIR_AGE_MS
            }),
            "time_repair does not match this host's clock: expected the last header's timestamp_ms, \
             still in the future, and a unix_ms within the past 7 days; check the clocks, and \
             propose the restart again"
        );
    }
    Ok(())
}

impl StoredLedger {
    fn read(config_path: &Path) -> anyhow::Result<Self> {
        let config =
            NodeConfig::load(config_path).with_input_context("the validator's configuration")?;
        let epochs = read_genesis(&config).with_input_context(config_path.display())?;
        let last_certificate = storage::read_last_certificate(&config.data_dir, &epochs)?;
        Ok(Self { config, epochs, last_certificate })
    }

    /// Fails while the validator runs.
    fn open_storage(&self) -> storage::Result<(Storage, Recovered)> {
        Storage::open(&self.config.data_dir, self.epochs.genesis_root(), Options::default())
    }

    /// Returns the epoch that the restart ends, and the certificate of its last height.
    fn verify_restart(
        &self,
        change: &ChangeFile,
    ) -> Result<(Arc<EpochState>, FinalityCertificate), InputError> {
        change.check_ledger(self.epochs.genesis_root())?;
        let (seals, certificate): (Vec<CertifiedSeal>, FinalityCertificate) =
            borsh::from_slice(&change.restart_proof).with_input_context("restart_proof")?;
        let (header, own_height) = (certificate.statement, self.last_certificate.statement.height);
        ensure_input!(
            own_height <= header.height,
            "the restart is after height {}, but {} has finalized height {own_height}; propose a restart \
             from this validator instead",
            header.height,
            self.config.data_dir.display()
        );
        ensure_input!(
            change.proposal.find_restart() == Some((header.height, header.compute_digest())),
            "restart_proof is of another header than the change names"
        );
        self.epochs.append_seals(&seals).with_input_context("restart_proof")?;
        ensure_input!(
            AppliedChange::find(&self.epochs, &change.proposal).is_none(),
            "the ledger has already restarted; start the validator, which recovers from its peers"
        );
        let latest = self.epochs.get_latest();
        let now_ms = compute_restart_timestamp_ms(&latest, &header);
        (latest.descriptor.apply_proposal(&change.proposal, now_ms))
            .with_input_context("the ledger would refuse this restart")?;
        let certificate =
            certificate.verify(&latest.committee).with_input_context("restart_proof")?;
        Ok((latest, certificate.into_inner()))
    }
}
