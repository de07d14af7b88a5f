//! The locks that `bench` holds during a run.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{bail, ensure};
use futures_util::future::try_join_all;
use itertools::Itertools;
use silverbrook_cli_support::error::InputContext;
use silverbrook_cli_support::session::Session;
use silverbrook_client::{Completion, DEFAULT_EXPIRY};
use silverbrook_types::limits::MAX_MEMBER_GRANTS;
use silverbrook_types::{Account, AccountId, Grant, GrantTerms, MemberIndex, Operation, Outcome};

/// The locks of an interrupted run expire this long after its planned end.
const EXPIRY_MARGIN: Duration = Duration::from_secs(600);
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct GrantArguments {
    /// Each member locks this many of its first accounts for the next member, which then signs their rows
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = parse_count)]
    #[arg(conflicts_with_all = ["members", "gateway", "packed_receipts"])]
    delegated_accounts: usize,
    /// Each member holds this many locks that no row uses. They stay until 10 minutes after the run
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = parse_count)]
    idle_grants: usize,
}

/// The grant on each delegated account.
#[derive(Default)]
pub struct Delegations(pub HashMap<AccountId, Grant>);

impl GrantArguments {
    /// `duration` bounds the run.
    pub async fn create_grants(
        &self,
        session: &Session,
        accounts: &[Account],
        members: RangeInclusive<u16>,
        duration: Duration,
    ) -> anyhow::Result<Delegations> {
        if self.delegated_accounts + self.idle_grants == 0 {
            return Ok(Delegations::default());
        }
        let member_count = session.client.genesis().members.len() as u16;
        let ids = (0..).map(AccountId).zip(accounts);
        let owned = ids.map(|(id, account)| (account.owner.0, id)).into_group_map();
        let create_own = async |member: u16| {
            let delegated = owned.get(&member).into_iter().flatten().take(self.delegated_accounts);
            // No ledger has these accounts.
            let idle = (1..=self.idle_grants as u32).map(|offset| AccountId(u32::MAX - offset));
            let grantee = MemberIndex((member + 1) % member_count);
            let signer = session.load_signer(Some(MemberIndex(member)))?;
            let expiry_ms = session.client.compute_expiry_ms(duration + EXPIRY_MARGIN);
            let create_terms =
                |account| GrantTerms { account, grantee, expiry_ms, is_locked: true };
            let terms = delegated.copied().chain(idle).map(create_terms).collect_vec();
            let operations =
                terms.iter().map(|&terms| Operation::CreateGrant { terms, reference: 0 });
            let outcomes =
                submit_operations(session, signer.member(), operations.collect()).await?;
            let ids = outcomes.into_iter().filter_map(Outcome::get_grant_id);
            anyhow::Ok(ids.zip(terms).map(|(id, terms)| (terms.account, Grant::new(id, terms))))
        };
        let grants = try_join_all(members.map(create_own)).await?.into_iter().flatten();
        Ok(Delegations(grants.filter(|(id, _)| (id.0 as usize) < accounts.len()).collect()))
    }
}

impl Delegations {
    pub async fn end_grants(&self, session: &Session) -> anyhow::Result<()> {
        let ends =
            self.0.values().map(|grant| (grant.terms.grantee, Operation::EndGrant(grant.id)));
        let groups = ends.into_group_map().into_iter();
        try_join_all(groups.map(|(grantee, ends)| submit_operations(session, grantee, ends)))
            .await
            .map(drop)
    }
}

/// Fails unless each of the grant operations applies.
async fn submit_operations(
    session: &Session,
    member: MemberIndex,
    operations: Vec<Operation>,
) -> anyhow::Result<Vec<Outcome>> {
    if operations.is_empty() {
        return Ok(Vec::new());
    }
    let request = session.load_signer(Some(member))?.sign_request(operations, DEFAULT_EXPIRY);
    let request = request.with_input_context("cannot sign the grants")?;
    let completion =
        session.get_member_client(member)?.submit_request(request, SUBMIT_TIMEOUT).await;
    let Completion::Saved(saved) = completion else {
        bail!("the grants of member {member} were not saved within {SUBMIT_TIMEOUT:?}");
    };
    // An idle grant is on an account that does not exist. The table holds it nevertheless.
    for outcome in saved.outcomes().iter().filter(|&&outcome| outcome != Outcome::UnknownAccount) {
        ensure!(
            outcome.get_grant_id().is_some(),
            "a grant of member {member} got {}",
            outcome.as_str()
        );
    }
    Ok(saved.outcomes().to_vec())
}

fn parse_count(text: &str) -> Result<usize, String> {
    let count = text.parse().ok().filter(|&count| count <= MAX_MEMBER_GRANTS);
    count.ok_or_else(|| format!("expected 0 to {MAX_MEMBER_GRANTS}"))
}
