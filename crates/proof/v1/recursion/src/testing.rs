//! A ledger that produces real batch proofs, for tests and benchmarks. Panics on any error.

use silverbrook_circuit::{OperationsDigest, SizeClass};
use silverbrook_executor::execute_batch;
use silverbrook_prover::MemoryTraces;
use silverbrook_state::State;
use silverbrook_types::{
    Account, AccountId, Amount, Committee, Digest, FinalityCertificate, FinalityHeader,
    GenesisDescriptor, Height, Member, MemberIndex, MemberOperation, Operation, Signable,
    StateRoot, Transfer, Transition, ValidatorIndex, ValidatorKeys, ValidatorSigner,
};

use crate::{Child, GenesisPlan, RangeProof, aggregate, get_proof_parameters};

#[derive(Clone)]
pub struct TestLedger {
    pub descriptor: GenesisDescriptor,
    pub genesis_accounts: Vec<Account>,
    pub state: State,
    /// The height of the last batch.
    pub height: Height,
}

#[derive(Clone)]
pub struct ProvedBatch {
    pub transition: Transition,
    pub operations_digest: OperationsDigest,
    pub proof: Vec<u8>,
}

impl TestLedger {
    /// Member 0 owns every account. Balances differ and use all three limbs.
    pub fn new(account_count: u32, member_count: u16) -> Self {
        let members: Vec<_> = (0..member_count).map(create_member).collect();
        let create_account = |index: u32| Account {
            owner: MemberIndex(0),
            balance: Amount(
                1 + (u64::MAX / 2 - u64::from(index) * 0x0001_0203_0405)
                    / u64::from(account_count + 1),
            ),
        };
        let accounts: Vec<_> = (0..account_count).map(create_account).collect();
        let quotas = members.iter().map(|member| member.account_quota).collect();
        let state = State::new(accounts.clone(), quotas).expect("the accounts are valid");
        let descriptor = state.describe_genesis(members, get_proof_parameters());
        Self { descriptor, genesis_accounts: accounts, state, height: Height(0) }
    }

    /// Returns a certificate that the first `signer_count` members signed.
    pub fn certify(
        &self,
        height: Height,
        state_root: StateRoot,
        signer_count: u16,
    ) -> FinalityCertificate {
        let committee = Committee::new(&self.descriptor).expect("the descriptor is valid");
        let genesis_header = FinalityCertificate::genesis(&committee).statement;
        let statement =
            FinalityHeader { height, state_root, timestamp_ms: 100 * height.0, ..genesis_header };
        let message = statement.get_signing_digest(committee.domain());
        let votes: Vec<_> =
            (0..signer_count).map(|index| create_keys(index).sign_vote(message)).collect();
        FinalityCertificate {
            statement,
            signers: (0..signer_count).map(ValidatorIndex).collect(),
            signature: committee.scheme().aggregate_votes(&votes).expect("there is a signer"),
        }
    }

    pub fn prove_genesis(&self) -> RangeProof {
        let plan =
            GenesisPlan::new(&self.descriptor, &self.genesis_accounts).expect("the accounts match");
        let prove_unit = |index| plan.prove_unit(index).expect("the unit exists");
        let units: Vec<_> = (0..plan.get_unit_count()).map(prove_unit).collect();
        aggregate(&units.iter().map(Child::Range).collect::<Vec<_>>()).expect("units are adjacent")
    }

    /// Transfers one credit from account 0 to account 1, and proves that in class `class_index`.
    pub fn prove_next_batch(&mut self, class_index: usize) -> ProvedBatch {
        self.height = self.height.next();
        let transfer = Transfer { to: AccountId(1), amount: Amount(1), ..Default::default() };
        let operations =
            [MemberOperation { member: MemberIndex(0), operation: Operation::Transfer(transfer) }];
        let genesis_root = self.descriptor.compute_root();
        let (witness, _) = execute_batch(&mut self.state, genesis_root, self.height, &operations)
            .expect("the batch is well formed");
        let traces = MemoryTraces::generate(&witness, SizeClass::ALL[class_index])
            .complete(&witness.transition, &witness.siblings);
        ProvedBatch {
            transition: traces.transition,
            operations_digest: traces.operations_digest,
            proof: traces.prove(),
        }
    }
}

impl ProvedBatch {
    pub fn as_child(&self) -> Child<'_> {
        Child::Batch {
            transition: &self.transition,
            operations_digest: &self.operations_digest,
            proof: &self.proof,
        }
    }
}

fn create_keys(member_index: u16) -> ValidatorKeys {
    ValidatorKeys::from_seed(&Digest::compute("test seed", &member_index).0)
}

fn create_member(index: u16) -> Member {
    let keys = create_keys(index);
    Member {
        name: format!("member {index}"),
        transfer_key: keys.get_identity_key(),
        identity_key: keys.get_identity_key(),
        voting_key: keys.get_voting_key(),
        account_quota: 10,
    }
}
