//! Builds epoch chains with real keys.

use std::sync::Arc;

use silverbrook_types::*;

pub struct TestChain {
    pub epochs: EpochHistory,
    /// The voting secrets by member, retired ones included.
    pub validator_keys: Vec<ValidatorKeys>,
    pub now_ms: u64,
}

pub fn derive_seed(role: &str, index: u16) -> [u8; 32] {
    Digest::compute(role, &index).0
}

pub fn derive_key(role: &str, index: u16) -> TransferKey {
    TransferKey::from_seed(&derive_seed(role, index))
}

impl TestChain {
    pub fn new(member_count: u16, has_admin_keys: bool) -> Self {
        let validator_keys: Vec<_> = (0..member_count)
            .map(|index| ValidatorKeys::from_seed(&derive_seed("validator", index)))
            .collect();
        let members = (0..).zip(&validator_keys).map(|(index, keys)| {
            Member::new(format!("m{index}"), 0, keys, &derive_key("transfer", index))
        });
        let mut genesis = GenesisDescriptor::from_members(members.collect());
        if has_admin_keys {
            genesis.admin_keys = (0..member_count)
                .map(|index| Some(derive_key("admin", index).get_public_key()))
                .collect();
        }
        Self { epochs: EpochHistory::new(genesis).unwrap(), validator_keys, now_ms: 1 << 40 }
    }

    pub fn create_reader(&self) -> EpochHistory {
        EpochHistory::new(self.epochs.genesis().clone()).unwrap()
    }

    pub fn create_purpose<'a>(&self, member_name: &'a str, authority: Authority) -> KeyPurpose<'a> {
        KeyPurpose { genesis_root: self.epochs.genesis_root(), member_name, authority }
    }

    /// An action for a change of `member` alone.
    pub fn create_rotation(&self, member: u16, role: &str) -> Action {
        self.create_rotation_by(Authority::Member(MemberIndex(member)), member, role)
    }

    pub fn create_rotation_by(&self, authority: Authority, member: u16, role: &str) -> Action {
        let name = format!("m{member}");
        let key = NewKey::new(&derive_key(role, member), self.create_purpose(&name, authority));
        Action::SetTransferKey { member: MemberIndex(member), key }
    }

    pub fn approve_change(
        &self,
        authority: Authority,
        actions: Vec<Action>,
        approvers: impl IntoIterator<Item = u16>,
    ) -> ApprovedChange {
        let sequence = self.epochs.get_latest().descriptor.get_sequence(authority).unwrap();
        let proposal =
            ChangeProposal { authority, sequence, expiry_ms: self.now_ms + 60_000, actions };
        let digest = proposal.get_signing_digest(self.epochs.genesis_root());
        let approvals = approvers.into_iter().map(|index| Approval {
            member: MemberIndex(index),
            signature: ApprovalSignature::Admin(derive_key("admin", index).sign_digest(digest)),
        });
        ApprovedChange { proposal, approvals: approvals.collect() }
    }

    /// A header of the latest epoch, `offset` heights after its start.
    pub fn create_header(&self, offset: u64) -> FinalityHeader {
        let committee = &self.epochs.get_latest().committee;
        let start = *committee.start_header();
        FinalityHeader {
            height: start.height + offset,
            epoch: committee.epoch(),
            is_seal: false,
            timestamp_ms: self.now_ms,
            ..start
        }
    }

    /// With the votes of exactly a quorum of the header's epoch.
    pub fn certify_header(&self, statement: FinalityHeader) -> FinalityCertificate {
        let committee = &self.epochs.get_epoch(statement.epoch).unwrap().committee;
        let digest = statement.get_signing_digest(committee.domain());
        let signers = || committee.validators().take(committee.quorum());
        let votes: Vec<_> = signers()
            .map(|signer| self.validator_keys[signer.as_usize()].sign_vote(digest))
            .collect();
        Certificate {
            statement,
            signers: signers().collect(),
            signature: committee.scheme().aggregate_votes(&votes).unwrap(),
        }
    }

    /// The voters certify `change` without checking it.
    pub fn certify_seal(&self, change: ApprovedChange) -> CertifiedSeal {
        let batch = Batch::from_seal(Seal {
            epoch: self.epochs.get_latest().epoch(),
            leader: ValidatorIndex(0),
            changes: vec![change],
        });
        let header = FinalityHeader {
            is_seal: true,
            batch_digest: batch.compute_digest(),
            ..self.create_header(10)
        };
        CertifiedSeal {
            certificate: self.certify_header(header),
            seal: Arc::clone(batch.seal.as_ref().unwrap()),
        }
    }

    pub fn seal_change(&mut self, change: ApprovedChange) {
        self.epochs.append_seals(&[self.certify_seal(change)]).unwrap();
        self.now_ms += limits::MIN_EPOCH_MS;
    }
}
