//! Files of epoch chains, from which a restart takes the key changes that every `data_dir` has lost.

use std::path::{Path, PathBuf};

use itertools::Itertools;
use silverbrook_cli_support::epoch_cache::EpochCache;
use silverbrook_cli_support::error::{InputContext, InputError};
use silverbrook_cli_support::files::{read_file, write_file};
use silverbrook_cli_support::session::Session;
use silverbrook_cli_support::state_directory::assign_owner;
use silverbrook_recovery::{KnownChain, Source};
use silverbrook_types::{
    Action, BinaryFormat, CertifiedSeal, ChangeProposal, Epoch, EpochHistory, MemberIndex,
};

use crate::approved_numbers::{Admission, check_same_member};
use crate::submission::AppliedChange;

/// Holds a vector of chains from genesis. There are several only after a restart has discarded a seal.
const FORMAT: BinaryFormat =
    BinaryFormat { name: "a file of seals", magic: b"silverbrook seals\n" };

/// If the applied `proposal` changes a member, stores the chain through its seal in that member's
/// directory, and beside each of `key_paths`. Only warns of a failure, because the change is in force.
pub(crate) fn record_sealed_change(
    session: &Session,
    proposal: &ChangeProposal,
    key_paths: &[&Path],
) {
    let Some(applied) = AppliedChange::find(session.client.epochs(), proposal) else { return };
    let epochs = session.client.epochs().copy_through(applied.epoch);
    let member_count = epochs.get_latest().descriptor.members.len();
    let admissions =
        proposal.actions.iter().filter(|action| matches!(action, Action::AddMember(_)));
    let admitted = (0..member_count as u16).rev().take(admissions.count()).map(MemberIndex);
    let members = proposal.actions.iter().filter_map(Action::get_member).chain(admitted);
    let key_paths = key_paths.iter().filter(|path| path.is_file());
    let directories = (members.map(|member| session.get_member_directory(member)))
        .chain(key_paths.map(|path| get_parent(path)));
    let state = &session.state_directory;
    let directories = directories.map(|directory| {
        if directory == state.profile_directory { state.get_path().to_owned() } else { directory }
    });
    for directory in directories.unique().filter(|directory| directory.join(".").is_dir()) {
        record_chain(&directory, &epochs);
    }
}

/// Adds `epochs` to the record in `directory`. Only warns of a failure.
pub(crate) fn record_chain(directory: &Path, epochs: &EpochHistory) {
    let path = get_record_path(directory, epochs);
    let write_record = || {
        let stored = path.exists().then(|| read_chains(&path, epochs)).transpose()?;
        let stored = stored.into_iter().flatten().map(|chain| chain.epochs);
        write_chains(&path, stored.chain([epochs.clone()])).map(|()| _ = assign_owner(&path))
    };
    if let Err(error) = write_record() {
        tracing::warn!("cannot record the change for a later restart of the ledger: {error:#}");
    }
}

/// Fails if `actions` give an index to a new member that a discarded admission had given to another. A
/// repeated grant to that index would reach the wrong member. Returns the discarded admissions of these members.
pub(crate) fn check_new_indexes(
    session: &Session,
    actions: &[Action],
) -> Result<Vec<Admission>, InputError> {
    let mut admissions = Vec::new();
    let epochs = session.client.epochs();
    let new_members = actions.iter().filter_map(|action| match action {
        Action::AddMember(member) => Some(&member.name),
        _ => None,
    });
    for (name, index) in new_members.zip(epochs.get_latest().descriptor.members.len()..) {
        let member = MemberIndex(index as u16);
        let mut directories = session.state_directory.list_paths();
        directories.push(session.get_member_directory(member));
        let mut chains = read_directory_chains(directories, epochs)?
            .into_iter()
            .map(|chain| chain.epochs)
            .collect_vec();
        for link in epochs.list_restarts() {
            let branch = epochs.copy_through(link.seal.epoch);
            _ = branch.append_trusted_seals(&link.decode_kept_seals().unwrap_or_default());
            chains.push(branch);
        }
        for latest in chains.iter().map(EpochHistory::get_latest) {
            let earlier = latest.descriptor.get_member(member).map_or(name, |record| &record.name);
            check_same_member(member, name, earlier)?;
        }
        for chain in &chains {
            let mut states = (0..).map_while(|epoch| chain.get_epoch(Epoch(epoch)).ok());
            let first = states.find(|state| state.descriptor.members.len() > index);
            let timeline = first.map(|state| state.timeline.to_string());
            admissions.extend(timeline.map(|timeline| Admission {
                index: member,
                name: name.clone(),
                timeline,
            }));
        }
    }
    Ok(admissions)
}

/// The records and epoch caches in `directories`. `ledger` is any chain of the ledger.
pub(crate) fn read_directory_chains(
    directories: impl IntoIterator<Item = PathBuf>,
    ledger: &EpochHistory,
) -> Result<Vec<KnownChain>, InputError> {
    let mut chains = Vec::new();
    for directory in directories.into_iter().unique() {
        let path = get_record_path(&directory, ledger);
        if path.exists() {
            chains.extend(read_chains(&path, ledger).with_input_context(
                "a record of key changes is unusable; restore it from a backup, or move it away",
            )?);
        }
        let epochs = ledger.copy_through(Epoch(0));
        EpochCache::load(&directory, &epochs);
        chains.push(KnownChain {
            source: Source::File(EpochCache::get_path(&directory, ledger)),
            epochs,
        });
    }
    Ok(chains)
}

/// Verifies the chains in the file `path`.
pub(crate) fn read_chains(
    path: &Path,
    ledger: &EpochHistory,
) -> Result<Vec<KnownChain>, InputError> {
    let chains: Vec<Vec<CertifiedSeal>> =
        FORMAT.decode_file(&read_file(path)?).with_input_context(path.display())?;
    let verify_chain = |seals: Vec<_>| {
        let epochs = ledger.copy_through(Epoch(0));
        epochs.append_seals(&seals).with_input_context(path.display())?;
        Ok(KnownChain { source: Source::File(path.to_owned()), epochs })
    };
    chains.into_iter().map(verify_chain).collect()
}

/// Leaves out each chain that another one continues.
pub(crate) fn write_chains(
    path: &Path,
    chains: impl Iterator<Item = EpochHistory>,
) -> anyhow::Result<()> {
    let mut longest: Vec<EpochHistory> = Vec::new();
    for chain in chains.sorted_by_key(|chain| chain.get_latest().epoch()).rev() {
        if longest.iter().all(|other| chain.find_seal_absent_from(other).is_some()) {
            longest.push(chain);
        }
    }
    write_file(
        path,
        FORMAT.encode_file(&longest.iter().map(EpochHistory::list_all_seals).collect_vec()),
    )
}

pub(crate) fn get_parent(path: &Path) -> PathBuf {
    path.parent().unwrap_or(path).to_owned()
}

fn get_record_path(directory: &Path, ledger: &EpochHistory) -> PathBuf {
    directory.join(format!("key-changes-{:.16}", ledger.genesis_root().to_string()))
}
