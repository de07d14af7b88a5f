//! A ledger that produces real proofs, and the tools of a dishonest prover. Panics on any error.

use std::collections::BTreeSet;

use p3_field::PrimeCharacteristicRing;
use rayon::prelude::*;
use silverbrook_stark::Val;
use silverbrook_stark::hash::split_genesis_root;
use silverbrook_state::State;
use silverbrook_tables::{LeafColumns, OperationColumns, SizeClass, join_pieces};
use silverbrook_types::{
    Account, AccountId, Amount, Committee, Digest, FinalityCertificate, FinalityHeader,
    GenesisDescriptor, GenesisRoot, Height, Member, MemberIndex, MemberOperation, RowOperation,
    Signable, StateRoot, Transfer, ValidatorIndex, ValidatorKeys, ValidatorSigner,
};

use crate::builder::{Builder, Circuit};
use crate::{
    AggregationError, GenesisPlan, KeySet, RangeProof, RangeStatement, Slot, StepWitness,
    build_step,
};

/// Changes the row and the leaf of a transfer from account 0 to account 1.
pub type Forgery = fn(&mut OperationColumns<Val>, &mut LeafColumns<Val>);

/// Adds a credit to the stored leaf only, which unbalances the memory bus.
pub const MINT_IN_LEAF: Forgery = |_, leaf| leaf.final_slots[1].committed[0] += Val::ONE;

/// Credits one more than it debits, which violates one constraint and balances every bus.
pub const MINT_IN_TRANSFER: Forgery = |row, leaf| {
    row.to.result[0][0] += Val::ONE;
    row.to.new_committed = row.to.result.map(join_pieces);
    leaf.final_slots[1].committed = row.to.new_committed;
    leaf.final_slots[1].tentative = row.to.new_committed;
};

/// The provers of one circuit.
pub trait TestProver: Sized {
    type Batch;

    fn new(state: &State) -> Self;

    fn get_key_set() -> &'static KeySet;

    fn prove_genesis_unit(plan: &GenesisPlan, index: usize)
    -> Result<RangeProof, AggregationError>;

    /// Executes and proves a batch of `class` at the height of `ledger`.
    fn prove_batch(ledger: &mut TestLedger<Self>, class: SizeClass) -> Self::Batch;
}

#[derive(Clone)]
pub struct TestLedger<P> {
    pub descriptor: GenesisDescriptor,
    pub genesis_accounts: Vec<Account>,
    pub state: State,
    /// The height of the last batch.
    pub height: Height,
    pub prover: P,
}

impl<P: TestProver> TestLedger<P> {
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
        let descriptor = state.describe_genesis(members, P::get_key_set().get_proof_parameters());
        Self {
            descriptor,
            genesis_accounts: accounts,
            prover: P::new(&state),
            state,
            height: Height(0),
        }
    }

    /// Returns a certificate that the first `signer_count` members signed.
    pub fn certify(
        &self,
        height: Height,
        state_root: StateRoot,
        signer_count: u16,
    ) -> FinalityCertificate {
        let genesis_header =
            FinalityHeader::genesis(silverbrook_types::LedgerId::new(&self.descriptor));
        let statement =
            FinalityHeader { height, state_root, timestamp_ms: 100 * height.0, ..genesis_header };
        self.certify_header(statement, signer_count)
    }

    pub fn certify_header(
        &self,
        statement: FinalityHeader,
        signer_count: u16,
    ) -> FinalityCertificate {
        let committee = Committee::new(&self.descriptor).expect("the descriptor is valid");
        create_certificate(&committee, statement, signer_count)
    }

    pub fn prove_genesis(&self) -> RangeProof {
        let plan =
            GenesisPlan::new(&self.descriptor, &self.genesis_accounts).expect("the accounts match");
        let prove_unit = |index| P::prove_genesis_unit(&plan, index).expect("the unit exists");
        let units: Vec<_> = (0..plan.get_unit_count()).map(prove_unit).collect();
        P::get_key_set().aggregate(&units).expect("units are adjacent")
    }

    /// Transfers one credit from account 0 to account 1, in a batch of class `class_index`.
    pub fn prove_next_batch(&mut self, class_index: usize) -> P::Batch {
        self.height = self.height.next();
        P::prove_batch(self, SizeClass::ALL[class_index])
    }
}

impl KeySet {
    /// Builds a step with exactly `slots`, whether or not that is a layout.
    pub fn build_chain(
        &self,
        builder: Builder,
        genesis_root: GenesisRoot,
        slots: &[&dyn Slot],
        order: &[usize],
    ) -> Circuit {
        let witness = StepWitness {
            genesis_root: split_genesis_root(&genesis_root),
            key_set_root: self.get_root(),
            slots: slots.to_vec(),
            order: order.to_vec(),
        };
        build_step(builder, &witness)
    }

    pub fn assert_statement(&self, circuit: &Circuit, statement: RangeStatement) {
        assert_eq!(circuit.get_failed_checks(), [""; 0]);
        assert_eq!(Ok(circuit.get_public_block()), statement.compute_public_block(self.get_root()));
    }

    /// [`Self::assert_statement`] for the whole step that proves `child` alone, unused slots included.
    pub fn assert_layout_statement(&self, child: &dyn Slot, statement: RangeStatement) {
        let (_, witness) = self.assign_slots(&statement.genesis_root, &[child]);
        self.assert_statement(&build_step(Builder::new(), &witness), statement);
    }

    /// [`Self::prove_step`] by an aggregator that ignores failed checks.
    pub fn forge_step(&self, statement: RangeStatement, children: &[&dyn Slot]) -> RangeProof {
        let (layout_index, witness) = self.assign_slots(&statement.genesis_root, children);
        let proof = self.prove_circuit(layout_index, build_step(Builder::new(), &witness));
        RangeProof { statement, proof: proof.expect("the wiring does not depend on the witness") }
    }
}

/// Returns a certificate that the first `signer_count` members of a [`TestLedger`] signed.
pub fn create_certificate(
    committee: &Committee,
    statement: FinalityHeader,
    signer_count: u16,
) -> FinalityCertificate {
    let message = statement.get_signing_digest(committee.domain());
    let votes: Vec<_> =
        (0..signer_count).map(|index| create_keys(index).sign_vote(message)).collect();
    FinalityCertificate {
        statement,
        signers: (0..signer_count).map(ValidatorIndex).collect(),
        signature: committee.scheme().aggregate_votes(&votes).expect("there is a signer"),
    }
}

/// Returns a transfer of member 0.
pub fn create_transfer(from: u32, to: u32, amount: u64) -> MemberOperation {
    let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
    let transfer = Transfer { from, to, amount, ..Default::default() };
    MemberOperation { member: MemberIndex(0), operation: RowOperation::Transfer(transfer) }
}

/// Returns those of `hint_indices` that can be incremented without failing a check.
pub fn find_free_hints(
    hint_indices: impl Iterator<Item = usize>,
    build: impl Fn(Builder) -> Circuit + Sync,
) -> Vec<usize> {
    let is_free = |&index: &usize| build(mutate_hint(index)).get_failed_checks().is_empty();
    hint_indices.collect::<Vec<_>>().into_par_iter().filter(is_free).collect()
}

/// Returns every check that fails when one of `hint_indices` is incremented.
pub fn collect_failed_checks(
    hint_indices: impl Iterator<Item = usize>,
    build: impl Fn(Builder) -> Circuit + Sync,
) -> BTreeSet<&'static str> {
    let indices = hint_indices.collect::<Vec<_>>().into_par_iter();
    indices.flat_map_iter(|index| build(mutate_hint(index)).get_failed_checks()).collect()
}

/// Returns a builder that adds 1 to hint `index`.
pub fn mutate_hint(index: usize) -> Builder {
    let mut builder = Builder::new();
    builder.mutated_hint = Some(index);
    builder
}

/// The identity key is also the member's transfer key.
pub fn create_keys(member_index: u16) -> ValidatorKeys {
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
