//! Builds the genesis descriptor from verified declarations.

use itertools::Itertools;
use silverbrook_cli_support::error::{InputError, ensure_input};
use silverbrook_cli_support::genesis_directory::{Circuit, create_descriptor};
use silverbrook_types::limits::RULES_VERSION;
use silverbrook_types::{Account, Digest, GenesisDescriptor};

use crate::contribution::Declaration;

pub const DEFAULT_ACCOUNT_QUOTA: u32 = 100_000;
/// Any number of members may share this quota without `--max-total-quota`.
const MIN_DEFAULT_TOTAL_QUOTA: u64 = 10_000_000;
const MAX_LISTED_QUOTAS: usize = 3;

/// `declarations` are in index order. Those of release 1 have no nonce, and keep their root.
pub fn assemble_descriptor(
    declarations: &[Declaration],
    accounts: &[Account],
) -> Result<GenesisDescriptor, InputError> {
    let members = declarations.iter().map(|declaration| declaration.member.clone()).collect();
    let nonces =
        declarations.iter().filter_map(|declaration| declaration.launch_nonce).collect_vec();
    let launch_nonce = (!nonces.is_empty()).then(|| Digest::compute("launch nonce", &nonces));
    let mut admin_keys = declarations.iter().map(|declaration| declaration.admin_key).collect_vec();
    if admin_keys.iter().all(Option::is_none) {
        admin_keys.clear();
    }
    // Contributions of releases 1 and 2 have no admin keys, and still yield the same genesis root.
    let circuit = if admin_keys.is_empty() { Circuit::V1 } else { Circuit::default() };
    let rules_version = declarations.iter().map(get_rules_version).min();
    Ok(GenesisDescriptor {
        launch_nonce,
        admin_keys,
        ..create_descriptor(circuit, rules_version, members, accounts)?
    })
}

/// The ledger gets the least version, so one member could otherwise select weaker rules for all.
pub fn check_rules_version(
    declarations: &[Declaration],
    expected: Option<u16>,
) -> Result<(), InputError> {
    let expected =
        expected.or(declarations.iter().map(get_rules_version).max()).unwrap_or(RULES_VERSION);
    let oldest = declarations.iter().min_set_by_key(|it| get_rules_version(it));
    let actual = oldest.first().map_or(expected, |it| get_rules_version(it));
    ensure_input!(
        actual == expected,
        "the ledger would get rules version {actual} from the contributions of {}, expected version \
         {expected}. Ask for new contributions, or give --rules-version {actual} if every member accepts it",
        oldest.iter().map(|declaration| declaration.get_label()).join(", ")
    );
    if actual < RULES_VERSION {
        tracing::warn!("the ledger gets rules version {actual}, but the latest is {RULES_VERSION}");
    }
    Ok(())
}

/// The contributions of releases 1 to 4 have no version.
fn get_rules_version(declaration: &Declaration) -> u16 {
    declaration.rules_version.unwrap_or(1)
}

/// Returns the sum of the quotas. A member declares its own quota, but every validator provides the
/// memory for it, so a sum above the default limit needs the consent of each member that assembles.
pub fn check_total_quota(
    declarations: &[Declaration],
    max_total_quota: Option<u64>,
) -> Result<u64, InputError> {
    let default_total = declarations.len() as u64 * u64::from(DEFAULT_ACCOUNT_QUOTA);
    let limit = max_total_quota.unwrap_or(default_total.max(MIN_DEFAULT_TOTAL_QUOTA));
    let total =
        declarations.iter().map(|declaration| u64::from(declaration.member.account_quota)).sum();
    ensure_input!(
        total <= limit,
        "the account quotas sum to {total}, but the limit is {limit}; the largest are {}. Ask for a \
         contribution with a lower --account-quota, or give --max-total-quota {total} if every \
         validator has the memory for that many accounts",
        describe_largest_quotas(declarations)
    );
    Ok(total)
}

pub fn describe_largest_quotas(declarations: &[Declaration]) -> String {
    declarations
        .iter()
        .sorted_by_key(|declaration| std::cmp::Reverse(declaration.member.account_quota))
        .take(MAX_LISTED_QUOTAS)
        .map(|declaration| {
            format!("{} of {}", declaration.member.account_quota, declaration.get_label())
        })
        .join(", ")
}
