//! Names the grants that outlast a change of a transfer key, because its thief may have given them.

use std::time::Duration;

use silverbrook_api::{GrantCursor, GrantPage, GrantRecord, GrantRole};
use silverbrook_cli_support::session::Session;
use silverbrook_client::ClientError;
use silverbrook_types::limits::MAX_MEMBER_GRANTS;
use silverbrook_types::{Height, MemberIndex};

use crate::submission::AppliedChange;

const READ_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) async fn read_grants(
    session: &Session,
    owner: MemberIndex,
    min_height: Height,
) -> Result<GrantPage, ClientError> {
    let (party, start) = ((owner, GrantRole::Owner), GrantCursor::default());
    session.client.list_grants(party, start, MAX_MEMBER_GRANTS, min_height, READ_TIMEOUT).await
}

/// `earlier_page` is from before a revocation, and is used if that leaves the profile without a credential.
pub(crate) async fn warn_of_grants(
    session: &Session,
    owner: MemberIndex,
    applied: AppliedChange,
    earlier_page: Option<GrantPage>,
) {
    let seal =
        *session.client.epochs().get_epoch_at(applied.height.next()).committee.start_header();
    if seal.grant_root.is_none() {
        return;
    }
    let result = match (session.load_token_key(), earlier_page) {
        (Ok(key), _) => {
            session.client.set_access_key(key);
            read_grants(session, owner, seal.height).await.map_err(Into::into)
        }
        (Err(_), Some(mut page)) => {
            if page.height.next() < seal.height {
                tracing::warn!(
                    "a lock from after height {} is not listed here; `rotate-key` lists all",
                    page.height
                );
            }
            page.grants.retain(|record| record.grant.is_locked);
            Ok(page)
        }
        (Err(error), None) => Err(error),
    };
    match result {
        Ok(page) => page.grants.iter().for_each(warn_of_grant),
        Err(error) => {
            tracing::warn!("check the remaining grants with `grant list --role owner`: {error}")
        }
    }
}

fn warn_of_grant(GrantRecord { grant, .. }: &GrantRecord) {
    let remedy =
        if grant.is_locked { "change propose --end-grant" } else { "grant end --grant-id" };
    tracing::warn!(
        "member {} can still debit account {} until {}; if you did not grant that, run `{remedy} {}`",
        grant.grantee,
        grant.account,
        grant.expires_at,
        grant.grant_id
    );
}
