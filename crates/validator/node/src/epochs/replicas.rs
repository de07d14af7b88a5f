//! Builds the replica of each epoch.

use std::sync::Arc;

use silverbrook_replica::{Context, ProofSystem, Replica, Time};
use silverbrook_storage::{StorageError, VotingBan};
use silverbrook_types::{EpochState, FinalityHeader, RecoveredState, ValidatorIndex};

use super::rules::configure_replica;
use crate::identity::Identity;
use crate::{NodeConfig, NodeError};

pub(crate) struct ReplicaFactory {
    pub config: Arc<NodeConfig>,
    pub identity: Arc<Identity>,
    pub proof_system: Arc<dyn ProofSystem>,
    /// The member has approved a restart that may end the earlier epochs.
    pub voting_ban: VotingBan,
}

impl ReplicaFactory {
    /// The epoch that orders the height after `last`. Returns `None` if the chain does not reach it yet,
    /// or if this validator cannot vote in it.
    pub fn find_epoch(&self, last: &FinalityHeader) -> Option<Arc<EpochState>> {
        let state = self.identity.epochs.get_epoch_at(last.height.next());
        let min_epoch = if last.is_seal { last.epoch.next() } else { last.epoch };
        // A replica does not know where a restart has ended its epoch, and would finalize beyond it.
        let next = self.identity.epochs.get_epoch(state.epoch().next());
        (state.epoch() >= min_epoch
            && !self.voting_ban.applies_to(state.epoch(), last.height)
            && self.identity.can_sign_in(&state)
            && !next.is_ok_and(|next| next.follows_restart()))
        .then_some(state)
    }

    pub fn recover_replica(
        &self,
        now: Time,
        recovered: RecoveredState,
    ) -> Result<Option<(Replica, Context)>, NodeError> {
        let genesis = FinalityHeader::genesis(self.identity.epochs.ledger());
        let last =
            recovered.finalized.as_ref().map_or(&genesis, |certificate| &certificate.statement);
        if let Ok(next) = self.identity.epochs.get_epoch(last.epoch.next())
            && let restart_height = next.committee.start_header().height
            && restart_height < last.height
        {
            return Err(
                StorageError::DiscardedHeight { height: last.height, restart_height }.into()
            );
        } else if self.voting_ban.applies_to(self.identity.epochs.get_latest().epoch(), last.height)
        {
            tracing::warn!(
                "the member has approved a restart, so this validator votes only after it, or once the others have saved a later height"
            );
        }
        let Some(state) = self.find_epoch(last) else { return Ok(None) };
        let (context, config) = (
            self.create_context(&state),
            configure_replica(&self.config.replica, &state.descriptor)?,
        );
        let replica = Replica::new(context.clone(), config, recovered, rand::random(), now);
        Ok(Some((replica.map_err(convert_recovery_error)?, context)))
    }

    /// `next` is the epoch after that of `sealed`.
    pub fn continue_replica(
        &self,
        now: Time,
        sealed: &mut Replica,
        next: &EpochState,
    ) -> Result<(Replica, Context), NodeError> {
        let (context, config) =
            (self.create_context(next), configure_replica(&self.config.replica, &next.descriptor)?);
        let replica = sealed.start_next_epoch(now, context.clone(), config);
        Ok((replica.map_err(convert_recovery_error)?, context))
    }

    fn create_context(&self, state: &EpochState) -> Context {
        Context {
            committee: state.committee.clone(),
            members: state.members.clone(),
            index: self.identity.index,
            signer: self.identity.keys.clone(),
            proof_system: self.proof_system.clone(),
            prover_thread_count: self
                .config
                .threads
                .get_prover_count()
                .try_into()
                .unwrap_or(u16::MAX),
        }
    }
}

/// The validators of `earlier` that have another key, or none, in `later`.
pub(crate) fn list_retired_validators(
    earlier: &EpochState,
    later: &EpochState,
) -> Vec<ValidatorIndex> {
    let retired = earlier.descriptor.iterate_validators().filter(|&(validator, key)| {
        later.descriptor.members[validator.as_usize()].validator_key.as_ref() != Some(key)
    });
    retired.map(|(validator, _)| validator).collect()
}

fn convert_recovery_error(error: silverbrook_replica::RecoveryError) -> NodeError {
    NodeError::Recovery(error.to_string())
}
