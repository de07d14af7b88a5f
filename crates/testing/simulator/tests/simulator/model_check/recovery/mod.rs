//! Rules D3, D8 and D9, as `silverbrook_recovery` decides them. A ledger with every kind of change of its
//! members loses disks three times, and restores stale backups, also of replaced branches. The adversary
//! chooses the proposer, what it is told, and who approves. Each member consents to no more than its refusal names.

mod ledger;

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use silverbrook_recovery::*;
use silverbrook_types::limits::MAX_ACCOUNTS;
use silverbrook_types::*;

use self::ledger::{
    Field, Ledger, Media, NOW_MS, Snapshot, create_restarted_snapshot, list_approvers,
};

const SEED_COUNT: u64 = 200;
const DISASTER_COUNT: usize = 3;
/// All proposals are within the lead that an approver's clock allows.
const DISASTER_INTERVAL_MS: u64 = 15_000;
const HOSTILE_ATTEMPT_COUNT: usize = 6;
const RETIRED_MARGIN: u32 = 1;

/// A planted bug.
#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Production,
    KeyRecordsAreIgnored,
    ArchivesAreIgnored,
    EveryRecordCountsAsIntact,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    HeightLostWithoutConsent,
    AdmissionLostWithoutConsent,
    RetiredKeySignsRequest,
    RetiredKeyAwaitsUnfreeze,
    /// An approver's profile shows a restart after which that number was free, or retired.
    AccountNumberReused,
    /// A proposal with the greatest `--retire-accounts` that the refusals name is refused for its range.
    AdvisedRangeRefused,
    /// No consent covers a transfer key or a freeze.
    ChangeUndone(Field),
    /// The operator's guide promises a restart that undoes nothing, from a backup of the latest branch.
    NeedlessConsent,
    CooperatingMembersCannotRestart,
    // The others are no violations. They show that the executions reach each mechanism.
    KeptSeal,
    KeptRestart,
    RevocationByRestart,
    KeptArchivedHeight,
    RestartWithoutDeclaration,
    RestartOfReplacedBranch,
    ConsentToUndoneChange,
    RestartWithAdvisedRange,
}

struct Execution {
    ledger: Ledger,
    variant: Variant,
    /// The chains that members have named in their refusals.
    reported_chains: Vec<KnownChain>,
    /// The greatest `--retire-accounts` that members have named in their refusals of one proposal.
    advised_margin: Option<u32>,
    findings: BTreeSet<Finding>,
}

#[derive(Clone)]
struct Attempt {
    base: Snapshot,
    chains: Vec<KnownChain>,
    validators: Option<Vec<ValidatorIndex>>,
    /// The probability that a member takes part.
    participation: f64,
    retired_margin: u32,
}

fn list_validators(snapshot: &Snapshot) -> Vec<ValidatorIndex> {
    snapshot.epochs.get_latest().committee.validators().collect()
}

fn create_history(base: &Snapshot) -> KeptHistory {
    KeptHistory {
        finalized_epochs: base.epochs.clone(),
        kept_epochs: base.epochs.clone(),
        base: base.certificate.statement,
        branch: None,
        unfinalized_headers: Vec::new(),
    }
}

impl Execution {
    fn list_chains(&self, media: &Media) -> Vec<KnownChain> {
        let records =
            media.key_records.iter().filter(|_| self.variant != Variant::KeyRecordsAreIgnored);
        let sources = (records.map(|record| (Source::File("key-changes".into()), record)))
            .chain(media.archive.iter().map(|archive| (Source::Archives, archive)))
            .chain(media.profile.iter().map(|profile| (Source::Profile, profile)));
        sources
            .map(|(source, snapshot)| KnownChain { source, epochs: snapshot.epochs.clone() })
            .collect()
    }

    fn collect_evidence(&self, member: MemberIndex, restart: &Restart) -> Evidence {
        let media = &self.ledger.media[member.as_usize()];
        let archived_height = (media.archive.as_ref().map(Snapshot::get_height))
            .filter(|&height| !restart.proposal.keeps_header(height, None))
            .filter(|_| self.variant != Variant::ArchivesAreIgnored);
        let headers = media.profile.iter().map(|profile| KnownHeader {
            source: Source::Profile,
            height: profile.get_height(),
            digest: Some(profile.certificate.statement.compute_digest()),
        });
        let disk = DiskEvidence {
            epochs: media.disk.epochs.clone(),
            last_certificate: media.disk.certificate.clone(),
            highest_height: media.disk.get_height(),
            voting: VotingEvidence {
                signed_headers: Vec::from_iter(media.voted_header),
                ..Default::default()
            },
            has_complete_record: media.voted_header.is_some()
                || self.variant == Variant::EveryRecordCountsAsIntact,
            signed_headers: Vec::new(),
            approval_digests: Vec::new(),
        };
        Evidence {
            disk,
            chains: self.list_chains(media),
            headers: headers.collect(),
            omitted_archive_heights: archived_height
                .map(|height| (restart.digest, height))
                .into_iter()
                .collect(),
            approved_restarts: Vec::new(),
        }
    }

    /// Returns the member's consent, and whether its record is intact.
    fn request_approval(
        &mut self,
        member: MemberIndex,
        restart: &Restart,
    ) -> Option<(Consent, bool)> {
        let evidence = self.collect_evidence(member, restart);
        let mut request = ApprovalRequest {
            is_profile_state_unknown: false,
            known_account_count: 0,
            member,
            consent: Consent::default(),
            may_have_lost_approval: false,
            identity_keys: Vec::new(),
            unix_ms: NOW_MS,
        };
        loop {
            match decide_approval(restart, &evidence, &request) {
                Ok(decision) => return Some((request.consent, decision.has_intact_record)),
                Err(Refusal::LostHeights { last_height, .. }) => {
                    assert_eq!(request.consent.discard_through.replace(last_height), None);
                }
                Err(Refusal::UndoneChanges(members)) => {
                    assert_eq!(std::mem::replace(&mut request.consent.undone_members, members), []);
                }
                Err(Refusal::OmittedKeyChanges(chains)) => {
                    self.reported_chains.extend(chains);
                    return None;
                }
                Err(Refusal::ReusedAccount { count, .. }) => {
                    self.advised_margin = self.advised_margin.max(Some(count));
                    return None;
                }
                Err(Refusal::FinalizedHeight { .. }) => return None,
                Err(refusal) => panic!("unexpected refusal: {refusal}"),
            }
        }
    }

    /// Returns the restart if an approver installs it. If refusals of its range prevent that, the proposer
    /// follows their advice once.
    fn run_attempt(&mut self, attempt: Attempt) -> Option<ApprovedChange> {
        let change = self.run_proposal(attempt.clone());
        let Some(retired_margin) = self.advised_margin.take().filter(|_| change.is_none()) else {
            return change;
        };
        let change = self.run_proposal(Attempt { retired_margin, ..attempt });
        // A member that has skipped the first proposal may know a greater number.
        if self
            .advised_margin
            .take()
            .is_some_and(|margin| margin <= retired_margin || attempt.participation == 1.0)
        {
            self.findings.insert(Finding::AdvisedRangeRefused);
        }
        change.inspect(|_| _ = self.findings.insert(Finding::RestartWithAdvisedRange))
    }

    fn run_proposal(&mut self, attempt: Attempt) -> Option<ApprovedChange> {
        let Attempt { base, chains, validators, participation, retired_margin } = attempt;
        let delay_ms = self.ledger.rng.random_range(0..DISASTER_INTERVAL_MS);
        let request = DraftRequest {
            retired_margin: Some(retired_margin),
            ..self.create_request(validators, delay_ms)
        };
        let restart = match create_draft(create_history(&base), &chains, request) {
            Err(Refusal::OtherValidators { .. }) => return None,
            draft => draft.unwrap(),
        };
        let descriptor = &restart.membership.descriptor;
        let (mut consents, mut intact_count) = (BTreeMap::new(), 0);
        for member in list_approvers(descriptor) {
            if self.ledger.rng.random_bool(participation)
                && let Some((consent, is_intact)) = self.request_approval(member, &restart)
            {
                consents.insert(member, consent);
                intact_count += usize::from(is_intact);
            }
        }
        let (&member, consent) = consents.first_key_value()?;
        if consents.len() < descriptor.count_required_approvals(Authority::Quorum) {
            return None;
        }
        let evidence = self.collect_evidence(member, &restart);
        match decide_installation(&restart, evidence, intact_count, consent, NOW_MS) {
            Err(Refusal::UndeclaredValidators { .. }) => return None,
            installation => assert!(installation.unwrap().last_height <= base.get_height()),
        }
        let approvals = consents
            .keys()
            .map(|&member| self.ledger.sign_approval(descriptor, member, &restart.proposal));
        let change =
            ApprovedChange { proposal: restart.proposal.clone(), approvals: approvals.collect() };
        self.check_restart(&restart, &create_restarted_snapshot(&base, change.clone()), &consents);
        Some(change)
    }

    /// Uses only the ground truth, and the chain after the restart.
    fn check_restart(
        &mut self,
        restart: &Restart,
        restarted: &Snapshot,
        consents: &BTreeMap<MemberIndex, Consent>,
    ) {
        let (height, latest) = (restarted.get_height(), restarted.epochs.get_latest());
        let mut report = |finding, is_found| _ = is_found && self.findings.insert(finding);
        for (member, consent) in consents {
            let media = &self.ledger.media[member.as_usize()];
            let snapshots =
                || [&media.disk].into_iter().chain(&media.archive).chain(&media.profile);
            let voted_height = media.voted_header.map(|header| header.height);
            let known_height = snapshots().map(Snapshot::get_height).max().max(voted_height);
            report(
                Finding::HeightLostWithoutConsent,
                known_height > Some(height).max(consent.discard_through),
            );
            let first_free =
                |known: &Snapshot| known.epochs.get_latest().descriptor.get_retired_end();
            let known_free = media.profile.as_ref().map(first_free);
            report(
                Finding::AccountNumberReused,
                known_free >= Some(first_free(restarted))
                    && known_free < Some(AccountId(MAX_ACCOUNTS)),
            );
            for &(owner, key) in
                snapshots().chain(&media.key_records).flat_map(|known| &known.retired_keys)
            {
                let request_key = RequestKey { member: owner, id: RequestId::default() };
                let request = Request::new(request_key, 0, vec![Operation::OpenAccount]);
                let signed =
                    request.sign(restarted.epochs.genesis_root(), &self.ledger.get_key(key));
                report(Finding::RetiredKeySignsRequest, signed.verify(&latest.members).is_ok());
                let record = restarted.get_record(owner);
                report(
                    Finding::RetiredKeyAwaitsUnfreeze,
                    record.is_some_and(|it| it.transfer_key == Some(key)),
                );
            }
            for known in snapshots().chain(&media.key_records) {
                for (owner, field) in self.ledger.list_undone_changes(known, restarted) {
                    let is_accepted = consent.undone_members.contains(&owner)
                        && !matches!(field, Field::TransferKey | Field::IsFrozen);
                    report(Finding::ChangeUndone(field), !is_accepted);
                }
            }
        }
        // A declaration that omits a later member is itself a consent. One that has left holds no later height.
        let is_declared = restart.proposal.find_declared_validators();
        let at_halt = list_validators(&self.ledger.tip);
        let has_later_validator =
            at_halt.iter().any(|validator| validator.as_usize() >= latest.descriptor.members.len());
        let is_admission_waived =
            is_declared.is_some_and(|declared| declared != at_halt || !has_later_validator);
        let lost_admission =
            self.ledger.admission_heights.iter().copied().find(|&seal| seal > height);
        let greatest_consent =
            consents.values().filter_map(|consent| consent.discard_through).max();
        report(
            Finding::AdmissionLostWithoutConsent,
            !is_admission_waived && lost_admission > greatest_consent,
        );

        let kept_seals = &restart.kept_seals;
        report(Finding::KeptSeal, !kept_seals.is_empty());
        report(
            Finding::KeptRestart,
            kept_seals.iter().any(|link| link.seal.find_restart().is_some()),
        );
        let mut actions = restart.proposal.actions.iter();
        report(
            Finding::RevocationByRestart,
            actions.any(|action| matches!(action, Action::RevokeTransferKey { .. })),
        );
        report(
            Finding::KeptArchivedHeight,
            self.ledger.media.iter().all(|media| media.disk.get_height() < height),
        );
        report(Finding::RestartWithoutDeclaration, is_declared.is_none());
        let absent_seal =
            restart.history.kept_epochs.find_seal_absent_from(&self.ledger.tip.epochs);
        let undoes_changes = consents.values().any(|consent| !consent.undone_members.is_empty());
        // A member that lacks the latest restart takes the branch that it has replaced for the latest.
        let is_order_known = self.ledger.tip.restart_count <= restarted.restart_count.max(1);
        report(Finding::NeedlessConsent, undoes_changes && absent_seal.is_none() && is_order_known);
        report(Finding::ConsentToUndoneChange, undoes_changes);
        report(Finding::RestartOfReplacedBranch, absent_seal.is_some());
    }

    fn lose_disks(&mut self) {
        let Ledger { rng, replaced_backups, .. } = &mut self.ledger;
        let mut loss_probability = [0.5, 0.8, 1.0][rng.random_range(0..3)];
        if let Some(backup) = replaced_backups.choose(rng).cloned().filter(|_| rng.random()) {
            self.ledger.add_members_of(&backup);
            for media in &mut self.ledger.media {
                (media.backup, media.archive) = (backup.clone(), None);
            }
            loss_probability = 1.0;
        }
        let Ledger { rng, media, .. } = &mut self.ledger;
        for media in media {
            if rng.random_bool(loss_probability) {
                (media.disk, media.voted_header) = (media.backup.clone(), None);
            }
            if rng.random_bool(0.2) {
                media.key_records.clear();
            }
        }
    }

    /// The proposer restarts from its disk, or from its archive after an import.
    fn draw_hostile_attempt(&mut self) -> Attempt {
        let index = self.ledger.rng.random_range(0..self.ledger.media.len());
        let [imports, reads_chains, reads_reports, declares] =
            [(); 4].map(|()| self.ledger.rng.random());
        let media = &self.ledger.media[index];
        let mut chains = if reads_chains { self.list_chains(media) } else { Vec::new() };
        chains.extend(self.reported_chains.iter().filter(|_| reads_reports).cloned());
        // A later restart must be possible even after one that retires every number.
        let retired_margin = if index == 0 && imports { MAX_ACCOUNTS } else { RETIRED_MARGIN };
        Attempt {
            base: media.archive.as_ref().filter(|_| imports).unwrap_or(&media.disk).clone(),
            chains,
            validators: bool::then(declares, || list_validators(&self.ledger.tip)),
            participation: 0.9,
            retired_margin,
        }
    }

    /// All members follow the operator's guide.
    fn create_cooperative_attempt(&self) -> Attempt {
        let media = &self.ledger.media;
        let bases = media.iter().flat_map(|media| [&media.disk].into_iter().chain(&media.archive));
        let base =
            bases.max_by_key(|base| (base.get_height(), base.epochs.get_latest().epoch())).unwrap();
        let chains = Vec::from_iter(media.iter().flat_map(|media| self.list_chains(media)));
        // The declaration omits the members that the kept seals remove, and those that they admit.
        let draft =
            create_draft(create_history(base), &chains, self.create_request(None, 0)).unwrap();
        let validators = draft.membership.descriptor.iterate_validators().map(|(index, _)| index);
        Attempt {
            base: base.clone(),
            chains,
            validators: Some(validators.collect()),
            participation: 1.0,
            retired_margin: RETIRED_MARGIN,
        }
    }

    /// Its time distinguishes a proposal from an earlier restart at the same height.
    fn create_request(
        &self,
        validators: Option<Vec<ValidatorIndex>>,
        delay_ms: u64,
    ) -> DraftRequest {
        let halt_ms = NOW_MS + DISASTER_INTERVAL_MS * self.ledger.tip.restart_count as u64;
        DraftRequest {
            validators,
            validity_ms: 1,
            unix_ms: halt_ms + delay_ms,
            may_discard_heights: true,
            account_count: 1,
            quotas: Vec::new(),
            retired_margin: Some(RETIRED_MARGIN),
            known_account_count: 0,
        }
    }

    /// Continues from the first restart that is installed. Returns whether there is one.
    fn run_disaster(&mut self) -> bool {
        (0..self.ledger.rng.random_range(2..8)).for_each(|_| self.ledger.add_height());
        self.lose_disks();
        self.reported_chains.clear();
        let mut attempts = Vec::new();
        for index in 0..=HOSTILE_ATTEMPT_COUNT {
            let is_hostile = index < HOSTILE_ATTEMPT_COUNT;
            let attempt = if is_hostile {
                self.draw_hostile_attempt()
            } else {
                self.create_cooperative_attempt()
            };
            let base = attempt.base.clone();
            match self.run_attempt(attempt) {
                Some(change) => attempts.push((base, change)),
                None if is_hostile => {}
                None => _ = self.findings.insert(Finding::CooperatingMembersCannotRestart),
            }
        }
        let first = attempts.into_iter().next();
        first.map(|(base, change)| self.ledger.resume_after(&base, change)).is_some()
    }
}

fn run_execution(variant: Variant, seed: u64) -> BTreeSet<Finding> {
    let ledger = Ledger::new(StdRng::seed_from_u64(seed), 4);
    let mut execution = Execution {
        ledger,
        variant,
        reported_chains: Vec::new(),
        advised_margin: None,
        findings: BTreeSet::new(),
    };
    (0..DISASTER_COUNT).all(|_| execution.run_disaster());
    execution.findings
}

#[test]
fn restart_keeps_or_names_every_known_height_and_revives_no_retired_key() {
    use Finding::*;
    let executions = (0..SEED_COUNT).into_par_iter().map(|seed| {
        let findings = run_execution(Variant::Production, seed);
        assert!(findings.iter().all(|&finding| finding >= KeptSeal), "seed {seed}: {findings:?}");
        findings
    });
    let expected = [
        KeptSeal,
        KeptRestart,
        RevocationByRestart,
        KeptArchivedHeight,
        RestartWithoutDeclaration,
        RestartOfReplacedBranch,
        ConsentToUndoneChange,
        RestartWithAdvisedRange,
    ];
    assert_eq!(executions.flatten().collect::<BTreeSet<_>>(), expected.into());
}

#[test]
fn each_planted_bug_of_a_restart_is_detected() {
    for (variant, expected) in [
        (Variant::KeyRecordsAreIgnored, Finding::RetiredKeySignsRequest),
        (Variant::ArchivesAreIgnored, Finding::HeightLostWithoutConsent),
        (Variant::EveryRecordCountsAsIntact, Finding::AdmissionLostWithoutConsent),
    ] {
        let is_found = |seed| run_execution(variant, seed).contains(&expected);
        assert!((0..SEED_COUNT).into_par_iter().any(is_found), "no execution shows {expected:?}");
    }
}
