//! Commitments, which keep the last contributor from choosing the leader order.
//!
//! The order follows from the genesis root, and so from every contribution and the accounts. A member
//! that has seen all the others' nonces could try its own until its accomplices lead first. So each
//! publishes a digest of its declaration and the accounts before any contribution is disclosed.

use serde::{Deserialize, Serialize};
use silverbrook_cli_support::error::{InputError, ensure_input};
use silverbrook_types::{Account, Digest, MemberIndex};

use crate::contribution::Declaration;

/// A smaller ledger has at most two faulty validators, so every order has short runs of them.
pub const MIN_COMMITTING_MEMBERS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Commitment {
    pub index: MemberIndex,
    pub commitment: Digest,
}

impl Commitment {
    /// The declaration's random nonce hides it.
    pub fn new(declaration: &Declaration, accounts_digest: Digest) -> Self {
        let value = (declaration.compute_digest(), accounts_digest);
        Self { index: declaration.index, commitment: Digest::compute("genesis commitment", &value) }
    }
}

pub fn compute_accounts_digest(accounts: &[Account]) -> Digest {
    Digest::compute("genesis accounts commitment", &accounts)
}

/// Checks that each member has committed to exactly its declaration and to `accounts`.
pub fn check_commitments(
    declarations: &[Declaration],
    accounts: &[Account],
    commitments: &[Commitment],
) -> Result<(), InputError> {
    if commitments.is_empty() {
        ensure_input!(
            declarations.len() < MIN_COMMITTING_MEMBERS,
            "a ledger of {MIN_COMMITTING_MEMBERS} or more members needs --commitments, or the last \
             contributor could choose the first leaders. Exchange the output of `genesis commit` \
             before any contribution. To rebuild a launched ledger's genesis, give its --genesis-root"
        );
        return Ok(());
    }
    let accounts_digest = compute_accounts_digest(accounts);
    for declaration in declarations {
        let label = declaration.get_label();
        let own: Vec<_> = commitments.iter().filter(|it| it.index == declaration.index).collect();
        ensure_input!(own.len() == 1, "{label} has {} commitments, expected 1", own.len());
        ensure_input!(
            *own[0] == Commitment::new(declaration, accounts_digest),
            "{label} committed to another contribution or other accounts; to change either, every \
             member starts again with `genesis contribute`"
        );
    }
    ensure_input!(
        commitments.len() == declarations.len(),
        "found {} commitments and {} contributions; to omit a member, every member starts again \
         with `genesis contribute`",
        commitments.len(),
        declarations.len()
    );
    Ok(())
}
