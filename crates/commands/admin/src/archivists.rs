//! Refuses to release an archivist unless the others hold all heights, which no validator may still have.

use std::collections::BTreeMap;

use anyhow::ensure;
use itertools::Itertools;
use silverbrook_api::NodeStatus;
use silverbrook_sync::{MIN_ARCHIVISTS, count_required_holders};
use silverbrook_types::{EpochDescriptor, ValidatorIndex};

/// Whether `next` lacks an archivist of `latest`, also because its member is removed.
pub(crate) fn releases_archivist(latest: &EpochDescriptor, next: &EpochDescriptor) -> bool {
    let remaining = next.list_archivists();
    latest.list_archivists().iter().any(|archivist| !remaining.contains(archivist))
}

/// Requires as many holders as pruning does, so that a third of `archivists` may still lie or fail.
pub(crate) fn check_archives(
    archivists: &[ValidatorIndex],
    statuses: &BTreeMap<ValidatorIndex, NodeStatus>,
) -> anyhow::Result<()> {
    let describe_defect = |archivist: &ValidatorIndex| {
        let defect = match statuses.get(archivist).map(|status| status.archives) {
            Some(Some(archives)) if archives.has_all_heights => return None,
            Some(Some(archives)) => format!("lacks heights after {}", archives.verified_height),
            Some(None) => "has no verified archives now".to_owned(),
            None => "is unreachable".to_owned(),
        };
        Some(format!("; archivist {archivist} {defect}"))
    };
    let defects = archivists.iter().filter_map(describe_defect).collect_vec();
    let holder_count = archivists.len() - defects.len();
    let required_count = count_required_holders(archivists.len()).unwrap_or(MIN_ARCHIVISTS);
    ensure!(
        holder_count >= required_count,
        "the change releases an archivist and could lose pruned history, so it was not sent: \
         {required_count} remaining archivists must hold all heights, but only {holder_count} of {} do{}. \
         First add an archivist in a change of its own, and let it copy another's archives. \
         Or give --accept-history-loss",
        archivists.len(),
        defects.concat()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use silverbrook_api::ArchiveStatus;
    use silverbrook_types::Height;

    use super::*;

    #[test]
    fn more_than_two_thirds_of_at_least_three_archivists_must_hold_all_heights() {
        let check = |holders: &[Option<bool>], archivist_count| {
            let create_status = |has_all_heights: Option<bool>| NodeStatus {
                archives: has_all_heights.map(|has_all_heights| ArchiveStatus {
                    verified_height: Height(7),
                    has_all_heights,
                }),
                ..NodeStatus::default()
            };
            let statuses =
                (0..).map(ValidatorIndex).zip(holders.iter().copied().map(create_status));
            let archivists = (0..archivist_count).map(ValidatorIndex).collect_vec();
            check_archives(&archivists, &statuses.collect()).map_err(|error| error.to_string())
        };
        let [holder, incomplete] = [Some(true), Some(false)];
        assert_eq!(check(&[holder; 3], 3), Ok(()));
        assert_eq!(check(&[incomplete, holder, holder, holder], 4), Ok(()));
        for (holders, archivist_count, expected) in [
            (&[holder; 4][..], 0, "only 0 of 0"),
            (&[holder; 4], 2, "only 2 of 2"),
            (&[holder; 4], 6, "5 remaining archivists"),
            (&[holder, holder], 3, "archivist 2 is unreachable"),
            (&[holder, None, holder], 3, "archivist 1 has no verified archives"),
            (&[incomplete, holder, holder], 3, "archivist 0 lacks heights after 7"),
        ] {
            let message = check(holders, archivist_count).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
