//! Rule D3: a restart discards no height of which the member has evidence, unless the member consents.

use std::fmt;

use itertools::Itertools;
use silverbrook_types::Height;

use crate::membership::list_omitted_seals;
use crate::restart::has_restart;
use crate::{Evidence, KnownHeader, Refusal, Restart, Source};

/// The greatest height that a restart omits of one piece of evidence.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
#[display("{cause} height {height}")]
pub struct Loss {
    pub height: Height,
    pub cause: LossCause,
}

#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
pub enum LossCause {
    #[display("this validator has voted for a possibly saved batch at")]
    Vote,
    #[display("data_dir holds data of")]
    StoredData,
    #[display("{_0} has {}", if *_0 == Source::Peer { "finalized" } else { "verified" })]
    Header(Source),
    #[display("{_0} has verified what may be another batch at")]
    ReplacedHeader(Source),
    #[display("{_0} has verified a seal, which the restart omits, at")]
    Seal(Source),
    #[display("the proposal keeps only the key changes of the seal at")]
    KeptSeal,
    #[display(
        "the profile shows no verified height. If a gateway has used it, give its XDG_STATE_HOME with \
         --gateway-state, because it may have verified"
    )]
    UnknownProfileState,
    #[display("archive_dir holds")]
    Archive,
    #[display(
        "an earlier restart, of which the member has no record, omits what archive_dir holds at"
    )]
    ArchiveOfEarlierRestart,
    #[display("the member has approved a restart after")]
    ApprovedRestart,
    #[display("an earlier approval has signed, and may have saved, another batch at")]
    SignedHeader,
    #[display("with another data_dir, this validator may have voted under an earlier restart from")]
    VotesOfLostDirectory,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses(pub Vec<Loss>);

impl fmt::Display for Losses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().format(", and ").fmt(formatter)
    }
}

/// Refuses a restart that is invalid at the timestamp `now_ms`, is superseded, or loses a height without
/// consent. `known_losses` are further ones. Returns the losses that `discard_through` accepts.
pub(crate) fn check_losses(
    restart: &Restart,
    evidence: &Evidence,
    known_losses: impl IntoIterator<Item = Loss>,
    discard_through: Option<Height>,
    now_ms: u64,
) -> Result<Losses, Refusal> {
    check_finalized_height(restart, evidence)?;
    let last_approved = evidence.approved_restarts.last();
    let own_approval = last_approved.filter(|last| last.digest == restart.digest);
    let header = restart.history.get_last_header();
    // Others may have installed the approved restart in time.
    restart.derive_descriptor(own_approval.map_or(now_ms, |_| header.timestamp_ms))?;
    if let Some((last, earlier)) = evidence.approved_restarts.split_last()
        && earlier.iter().any(|approved| approved.digest == restart.digest)
    {
        return Err(Refusal::Superseded { digest: last.digest, height: last.height });
    }
    let losses = itertools::chain!(
        list_disk_losses(restart, evidence),
        evidence.headers.iter().filter_map(|known| find_header_loss(restart, known)),
        list_seal_losses(restart, evidence),
        list_archive_losses(restart, evidence),
        known_losses,
    );
    let mut losses = losses.collect_vec();
    losses.sort_by_key(|loss| std::cmp::Reverse(loss.height));
    let losses = Losses(losses.into_iter().unique_by(|loss| loss.cause.to_string()).collect());
    let earlier_consent = own_approval.and_then(|approved| approved.approval?.discard_through);
    match losses.0.first().map(|loss| loss.height) {
        Some(last_height) if Some(last_height) > discard_through.max(earlier_consent) => {
            Err(Refusal::LostHeights { height: header.height, last_height, losses })
        }
        _ => Ok(losses),
    }
}

/// No consent discards a height from which this validator could restart the ledger, unless only the
/// approvals of a superseded restart have certified it.
fn check_finalized_height(restart: &Restart, evidence: &Evidence) -> Result<(), Refusal> {
    let (history, disk) = (&restart.history, &evidence.disk);
    let (own, base) = (disk.last_certificate.statement, history.base);
    let is_kept = own == base
        || history.unfinalized_headers.contains(&own)
        || (own.height < base.height
            && history.finalized_epochs.verify_certificate(disk.last_certificate.clone()).is_ok());
    let is_superseded =
        disk.find_superseded_base(history).is_some_and(|height| height <= base.height)
            && (disk.epochs.list_restarts().iter())
                .filter_map(|link| link.seal.find_binding_restart())
                .any(|stored| stored.list_certified_headers().contains(&own.compute_digest()));
    let (height, finalized_height) = (history.get_last_header().height, own.height);
    (is_kept || is_superseded)
        .then_some(())
        .ok_or(Refusal::FinalizedHeight { height, finalized_height })
}

fn list_disk_losses(restart: &Restart, evidence: &Evidence) -> impl Iterator<Item = Loss> {
    let (history, disk) = (&restart.history, &evidence.disk);
    let is_omitted = |height: &Height| *height > history.get_last_header().height;
    let voted_height = disk.voting.find_omitted_height(
        history.finalized_epochs.get_latest().epoch(),
        history.base.get_batch_ref(),
        history.branch.as_ref(),
    );
    let last_approved = evidence.approved_restarts.last();
    let with_lost_directory = last_approved.filter(|last| {
        last.digest != restart.digest
            && !has_restart(&history.kept_epochs, last.digest)
            && !disk.approval_digests.contains(&last.digest)
    });
    let heights = [
        (voted_height, LossCause::Vote),
        (Some(disk.highest_height).filter(is_omitted), LossCause::StoredData),
        (last_approved.map(|last| last.height).filter(is_omitted), LossCause::ApprovedRestart),
        (history.find_replaced_height(&disk.signed_headers), LossCause::SignedHeader),
        (with_lost_directory.map(|last| last.height.next()), LossCause::VotesOfLostDirectory),
    ];
    heights.into_iter().filter_map(|(height, cause)| Some(Loss { height: height?, cause }))
}

fn find_header_loss(restart: &Restart, known: &KnownHeader) -> Option<Loss> {
    let KnownHeader { ref source, height, digest } = *known;
    let cause = match height <= restart.history.get_last_header().height {
        true => LossCause::ReplacedHeader(source.clone()),
        false => LossCause::Header(source.clone()),
    };
    (!restart.proposal.keeps_header(height, digest)).then_some(Loss { height, cause })
}

/// The seals of the archives do not count, because their heights do.
fn list_seal_losses(restart: &Restart, evidence: &Evidence) -> impl Iterator<Item = Loss> {
    let chains =
        evidence.list_chains().into_iter().filter(|chain| chain.source != Source::Archives);
    chains.filter_map(|chain| {
        let last = list_omitted_seals(&restart.history, &chain.epochs).pop()?;
        Some(Loss { height: last.header().height, cause: LossCause::Seal(chain.source) })
    })
}

/// An earlier restart that `restart` keeps counts too, unless the member has approved or stored it.
fn list_archive_losses(restart: &Restart, evidence: &Evidence) -> impl Iterator<Item = Loss> {
    evidence.omitted_archive_heights.iter().filter_map(|(&digest, &height)| {
        if digest == restart.digest {
            return Some(Loss { height, cause: LossCause::Archive });
        }
        let is_known = has_restart(&evidence.disk.epochs, digest)
            || evidence.approved_restarts.iter().any(|approved| approved.digest == digest);
        (!is_known).then_some(Loss { height, cause: LossCause::ArchiveOfEarlierRestart })
    })
}
