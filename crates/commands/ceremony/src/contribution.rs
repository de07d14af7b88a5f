//! A member's signed public keys and addresses, and the checks on a whole set of them.

use std::collections::HashMap;

use borsh::BorshSerialize;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_client::parse_api_url;
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{
    AdminKey, BlsSignature, Digest, Ed25519PublicKey, Ed25519Signature, FormatVersion, Member,
    MemberIndex, TransferKey, ValidatorKeys, ValidatorSigner, parse_peer_address,
};

const MAX_TEXT_BYTES: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contribution {
    pub format_version: FormatVersion,
    pub declaration: Declaration,
    /// Proof of possession of the voting key.
    pub possession_proof: BlsSignature,
    pub identity_signature: Ed25519Signature,
    pub transfer_signature: Ed25519Signature,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admin_signature: Option<Ed25519Signature>,
}

#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Declaration {
    /// The number that the accounts CSV uses for this member.
    pub index: MemberIndex,
    pub member: Member,
    pub api_url: String,
    pub peer_address: String,
    /// Random, and new in each contribution. Absent from those of release 1.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub launch_nonce: Option<Digest>,
    /// Absent from the contributions of releases without epochs.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admin_key: Option<Ed25519PublicKey>,
    /// The ledger gets the least one of all declarations. Absent means 1, as in earlier releases.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules_version: Option<u16>,
}

/// Verifies each contribution and their consistency, and returns them in index order.
pub fn check_contributions(
    mut contributions: Vec<Contribution>,
) -> Result<Vec<Contribution>, InputError> {
    let count = contributions.len();
    ensure_input!(
        (1..=MAX_MEMBERS).contains(&count),
        "found {count} contributions, expected 1 to {MAX_MEMBERS}"
    );
    contributions.sort_by_key(|contribution| contribution.declaration.index);
    let results: Vec<_> = contributions.par_iter().map(Contribution::verify).collect();
    results.into_iter().collect::<Result<(), _>>()?;

    let mut first_users: HashMap<Vec<u8>, (&Declaration, &str)> = HashMap::new();
    for (expected_index, Contribution { declaration, .. }) in contributions.iter().enumerate() {
        let Declaration { index, member, api_url, peer_address, .. } = declaration;
        for (field, value) in [
            ("index", format!("index {index}").into_bytes()),
            ("name", format!("name {}", member.name.to_lowercase()).into_bytes()),
            ("transfer key", member.transfer_key.0.to_vec()),
            ("identity key", member.identity_key.0.to_vec()),
            ("voting key", member.voting_key.0.to_vec()),
            ("API URL", api_url.clone().into_bytes()),
            ("peer address", peer_address.clone().into_bytes()),
        ]
        .into_iter()
        .chain(declaration.admin_key.map(|key| ("admin key", key.0.to_vec())))
        {
            if let Some((other, other_field)) = first_users.insert(value, (declaration, field)) {
                let (label, other_label) = (declaration.get_label(), other.get_label());
                return Err(InputError(format!(
                    "the {field} of {label} equals the {other_field} of {other_label}"
                )));
            }
        }
        ensure_input!(
            index.as_usize() == expected_index,
            "no contribution has index {expected_index}, but {} follows; indices must be dense from 0",
            declaration.get_label()
        );
    }
    Ok(contributions)
}

impl Contribution {
    pub fn new(declaration: Declaration, keys: &ValidatorKeys, transfer_key: &TransferKey) -> Self {
        let digest = declaration.compute_digest();
        Self {
            format_version: FormatVersion,
            declaration,
            possession_proof: keys.prove_possession(),
            identity_signature: keys.sign_identity(digest),
            transfer_signature: transfer_key.sign_digest(digest),
            admin_signature: None,
        }
    }

    /// `key` is the declaration's admin key.
    pub fn with_admin_signature(self, key: &AdminKey) -> Self {
        Self { admin_signature: Some(key.sign_digest(self.declaration.compute_digest())), ..self }
    }

    pub fn verify(&self) -> Result<(), InputError> {
        self.check_fields().with_input_context(self.declaration.get_label())
    }

    fn check_fields(&self) -> Result<(), InputError> {
        let Declaration { index, member, api_url, peer_address, .. } = &self.declaration;
        ensure_input!(index.as_usize() < MAX_MEMBERS, "the index must be below {MAX_MEMBERS}");
        for (field, text) in
            [("name", &member.name), ("API URL", api_url), ("peer address", peer_address)]
        {
            ensure_input!(
                (1..=MAX_TEXT_BYTES).contains(&text.len()) && !text.contains(char::is_control),
                "the {field} must be 1 to {MAX_TEXT_BYTES} bytes without control characters"
            );
        }
        parse_api_url(api_url).with_input_context("the API URL")?;
        ensure_input!(
            parse_peer_address(peer_address).is_some(),
            "the peer address is {peer_address:?}, expected HOST:PORT"
        );
        let digest = self.declaration.compute_digest();
        let admin_signature = self.admin_signature.unwrap_or_default();
        for (field, key, signature) in [
            ("identity key", member.identity_key, &self.identity_signature),
            ("transfer key", member.transfer_key, &self.transfer_signature),
        ]
        .into_iter()
        .chain(self.declaration.admin_key.map(|key| ("admin key", key, &admin_signature)))
        {
            ensure_input!(
                key.has_prime_order(),
                "the {field} is not an Ed25519 point of prime order; anyone can sign for a small-order key"
            );
            ensure_input!(
                key.verify_signature(digest, signature),
                "the signature by the {field} is invalid; the file was changed after it was signed"
            );
        }
        ensure_input!(
            member.voting_key.verify_possession(&self.possession_proof),
            "the proof of possession of the voting key is invalid"
        );
        Ok(())
    }
}

impl Declaration {
    pub(crate) fn compute_digest(&self) -> Digest {
        const DOMAIN: &str = "genesis contribution";
        match self.launch_nonce {
            nonce if let Some(version) = self.rules_version => {
                Digest::compute(DOMAIN, &(FormatVersion, self, nonce, self.admin_key, version))
            }
            nonce if let Some(key) = self.admin_key => {
                Digest::compute(DOMAIN, &(FormatVersion, self, nonce, key))
            }
            Some(nonce) => Digest::compute(DOMAIN, &(FormatVersion, self, nonce)),
            None => Digest::compute(DOMAIN, &(FormatVersion, self)),
        }
    }

    pub(crate) fn get_label(&self) -> String {
        format!("member {} ({:?})", self.index, self.member.name)
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::{Account, Amount, Committee};

    use super::*;
    use crate::assembly::assemble_descriptor;
    use crate::commitment::{Commitment, check_commitments, compute_accounts_digest};

    fn create_contribution(
        index: u16,
        validator_seed: u8,
        transfer_seed: u8,
        edit: fn(&mut Declaration),
    ) -> Contribution {
        let keys = ValidatorKeys::from_seed(&[validator_seed; 32]);
        let transfer_key = TransferKey::from_seed(&[transfer_seed; 32]);
        let mut declaration = Declaration {
            index: MemberIndex(index),
            member: Member::new(
                format!("m{validator_seed}{transfer_seed}"),
                0,
                &keys,
                &transfer_key,
            ),
            api_url: format!("http://127.0.0.1:1{validator_seed}{transfer_seed}"),
            peer_address: format!("127.0.0.1:2{validator_seed}{transfer_seed}"),
            launch_nonce: Some(Digest([validator_seed; 32])),
            admin_key: None,
            rules_version: None,
        };
        edit(&mut declaration);
        Contribution::new(declaration, &keys, &transfer_key)
    }

    #[test]
    fn order_of_contributions_is_irrelevant() {
        let contributions = [1, 0].map(|i| create_contribution(i, i as u8, i as u8, |_| {}));
        let checked = check_contributions(contributions.to_vec()).unwrap();
        assert_eq!(checked[0].declaration.member.name, "m00");
    }

    #[test]
    fn ledger_gets_the_least_rules_version_that_a_member_has_signed() {
        let mut contribution = create_contribution(0, 0, 0, |it| it.rules_version = Some(2));
        assert!(contribution.verify().is_ok());
        let admin_key = Some(contribution.declaration.member.transfer_key);
        let latest = Declaration { admin_key, ..contribution.declaration.clone() };
        let earlier = Declaration { rules_version: None, ..latest.clone() };
        let accounts = [Account { owner: MemberIndex(0), balance: Amount(1) }];
        for (second, expected) in [(latest.clone(), 2), (earlier, 1)] {
            let genesis = assemble_descriptor(&[latest.clone(), second], &accounts).unwrap();
            assert_eq!(genesis.rules_version, expected);
        }
        contribution.declaration.rules_version = None;
        assert!(contribution.verify().is_err());
    }

    #[test]
    fn last_contributor_cannot_choose_the_first_leaders() {
        const FIRST_ACCOMPLICE: usize = 7;
        let mut declarations = Vec::from_iter(
            (0..10).map(|i| create_contribution(i.into(), i, i, |_| {}).declaration),
        );
        let accounts = [Account { owner: MemberIndex(0), balance: Amount(1) }];
        let digest = compute_accounts_digest(&accounts);
        let commitments = Vec::from_iter(declarations.iter().map(|it| Commitment::new(it, digest)));
        assert!(check_commitments(&declarations, &accounts, &commitments).is_ok());
        let other_accounts = [Account { balance: Amount(2), ..accounts[0] }];
        assert!(check_commitments(&declarations, &other_accounts, &commitments).is_err());
        assert!(check_commitments(&declarations[..9], &accounts, &commitments).is_err());

        // One order in 120 starts with the last three members.
        let is_found = (0..3_000_u32).any(|attempt| {
            declarations[9].launch_nonce = Some(Digest::compute("attempt", &attempt));
            let genesis = assemble_descriptor(&declarations, &accounts).unwrap();
            let leaders = Committee::new(&genesis).unwrap().compute_leader_order();
            leaders[..3].iter().all(|leader| leader.as_usize() >= FIRST_ACCOMPLICE)
        });
        assert!(is_found);
        let repeated = [&commitments[..], &[Commitment::new(&declarations[9], digest)]].concat();
        for (commitments, expected) in [
            (&commitments[..], "committed to another contribution"),
            (&commitments[..9], "has 0 commitments"),
            (&repeated, "has 2 commitments"),
            (&[], "needs --commitments"),
        ] {
            let result = check_commitments(&declarations, &accounts, commitments);
            let message = result.expect_err("the accomplices lead first").0;
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    #[ignore = "known failure: under 10 members, `assemble` needs no commitments"]
    fn last_of_seven_contributors_cannot_choose_the_first_leaders() {
        const FIRST_ACCOMPLICE: usize = 5;
        let mut declarations =
            Vec::from_iter((0..7).map(|i| create_contribution(i.into(), i, i, |_| {}).declaration));
        let accounts = [Account { owner: MemberIndex(0), balance: Amount(1) }];
        // One order in 21 starts with the last two members.
        let is_found = (0..1_000_u32).any(|attempt| {
            declarations[6].launch_nonce = Some(Digest::compute("attempt", &attempt));
            let genesis = assemble_descriptor(&declarations, &accounts).unwrap();
            let leaders = Committee::new(&genesis).unwrap().compute_leader_order();
            leaders[..2].iter().all(|leader| leader.as_usize() >= FIRST_ACCOMPLICE)
        });
        let is_accepted = check_commitments(&declarations, &accounts, &[]).is_ok();
        assert!(!(is_found && is_accepted), "a nonce that makes members 5 and 6 lead is accepted");
    }

    #[test]
    fn bad_contribution_is_refused_naming_the_member() {
        let first = create_contribution(0, 0, 0, |_| {});
        let valid = create_contribution(1, 1, 1, |_| {});
        let mut altered = valid.clone();
        altered.declaration.member.account_quota = 9;
        let mut without_nonce = valid.clone();
        without_nonce.declaration.launch_nonce = None;
        // ZIP-215 accepts this signature of any message by the neutral element.
        let mut small_order = create_contribution(1, 1, 1, |d| {
            d.member.transfer_key = Ed25519PublicKey(std::array::from_fn(|i| u8::from(i == 0)));
        });
        small_order.transfer_signature =
            Ed25519Signature(std::array::from_fn(|i| u8::from(i == 0)));
        for (second, expected) in [
            (
                create_contribution(1, 1, 0, |_| {}),
                r#"transfer key of member 1 ("m10") equals the transfer key of member 0"#,
            ),
            (create_contribution(1, 0, 1, |_| {}), r#"identity key of member 1 ("m01") equals"#),
            (create_contribution(0, 1, 1, |_| {}), r#"index of member 0 ("m11") equals"#),
            (create_contribution(2, 1, 1, |_| {}), "no contribution has index 1"),
            (
                Contribution { possession_proof: first.possession_proof, ..valid },
                r#"member 1 ("m11"): the proof of possession"#,
            ),
            (without_nonce, r#"member 1 ("m11"): the signature by the identity key"#),
            (altered, r#"member 1 ("m11"): the signature by the identity key"#),
            (
                small_order,
                r#"member 1 ("m11"): the transfer key is not an Ed25519 point of prime order"#,
            ),
        ] {
            let message = check_contributions(vec![first.clone(), second]).unwrap_err().0;
            assert!(message.contains(expected), "{message}");
        }
    }
}
