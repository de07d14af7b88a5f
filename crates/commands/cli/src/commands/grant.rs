//! `grant`: lets another member debit an account, and reads who may debit what.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use serde_json::json;
use silverbrook_api::{GrantCursor, GrantRecord, GrantRole};
use silverbrook_client::{ClientError, LaneReader, RequestSigner, Rfc3339Time, VerifiedPage};
use silverbrook_types::limits::{MAX_MEMBER_GRANTS, MAX_PAGE_ENTRIES};
use silverbrook_types::{
    AccountId, Call, Denial, GrantEvent, GrantId, GrantKey, GrantTerms, Height, Lane, LaneStart,
    MemberIndex, Operation, Outcome, Reference,
};

use super::transfer::SubmissionArguments;
use crate::arguments::parse_seconds;
use crate::error::{InputContext, InputError};
use crate::files::print_json;
use crate::session::{LedgerArguments, Session};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Let another member debit an account, up to its whole balance
    Create {
        /// An account of the signing member, which with --cluster is its owner by default
        #[arg(long, value_name = "ID")]
        account: AccountId,
        /// The member that may debit it
        #[arg(long, value_name = "INDEX")]
        grantee: MemberIndex,
        #[command(flatten)]
        terms: TermArguments,
    },
    /// Extend a grant or add the lock. It keeps its id
    Renew {
        /// The id from `grant create` or `grant list`
        #[arg(long, value_name = "HEX")]
        grant_id: GrantId,
        #[command(flatten)]
        terms: TermArguments,
    },
    /// End a grant as its grantee, or as the owner of an unlocked one
    End {
        #[command(flatten)]
        ledger: LedgerArguments,
        /// The id from `grant create` or `grant list`
        #[arg(long, value_name = "HEX")]
        grant_id: GrantId,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// List a member's live grants with their verified balances
    List {
        #[command(flatten)]
        read: ReadArguments,
        /// `owner` for the grants that the member has given, `grantee` for those that it has received
        #[arg(long)]
        role: GrantRole,
        /// The member whose grants are listed [default: the profile's own]
        #[arg(long, value_name = "INDEX")]
        member: Option<MemberIndex>,
    },
    /// Read one live grant with its verified balance
    Show {
        #[command(flatten)]
        read: ReadArguments,
        /// The id from `grant create` or `grant list`
        #[arg(long, value_name = "HEX")]
        grant_id: GrantId,
    },
}

#[derive(clap::Args)]
pub struct TermArguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// At most 400 days ahead
    #[arg(long, value_name = "RFC3339")]
    expires_at: Rfc3339Time,
    /// Until the grant expires or the grantee ends it, the owner can neither debit the account nor end the grant
    #[arg(long)]
    lock: bool,
    /// Your own identifier, which the feeds of both members show
    #[arg(long, value_name = "TEXT", default_value = "0")]
    reference: Reference,
    #[command(flatten)]
    submission: SubmissionArguments,
}

#[derive(clap::Args)]
pub struct ReadArguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// Read a finalized height of at least this
    #[arg(long, value_name = "H", default_value = "0")]
    min_height: Height,
    /// Fail after this long
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create { account, grantee, terms } => {
                let (session, SubmissionArguments { member, timeout, .. }) =
                    (terms.ledger.open_session()?, &terms.submission);
                let signer = session.load_debit_signer(*member, account, *timeout).await?;
                session.refresh_epochs();
                let grant = terms.create_terms(&session, account, grantee);
                terms.submit_grant(&session, &signer, grant, None).await
            }
            Self::Renew { grant_id, terms } => {
                let (session, SubmissionArguments { member, timeout, .. }) =
                    (terms.ledger.open_session()?, &terms.submission);
                let member = member.or(terms.ledger.cluster.as_ref().map(|_| grant_id.get_owner()));
                let signer = session.wait_for_signer(member, *timeout)?;
                terms.renew_grant(&session, &signer, grant_id).await
            }
            Self::End { ledger, grant_id, submission } => {
                let session = ledger.open_session()?;
                let signer = session.wait_for_signer(submission.member, submission.timeout)?;
                let call =
                    Call { operations: vec![Operation::EndGrant(grant_id)], ..Call::default() };
                submission.submit_call(&session, &signer, call).await
            }
            Self::List { read: ReadArguments { ledger, min_height, timeout }, role, member } => {
                let session = ledger.open_session()?;
                let party = (session.resolve_member(member)?, role);
                let (mut grants, mut cursor) = (Vec::new(), GrantCursor::default());
                loop {
                    let read = session.client.list_grants(
                        party,
                        cursor,
                        MAX_PAGE_ENTRIES,
                        min_height,
                        timeout,
                    );
                    let page = read.await?;
                    grants.extend(page.grants);
                    match page.next_cursor {
                        Some(next_cursor) => cursor = next_cursor,
                        None => {
                            return print_json(&json!({ "height": page.height, "grants": grants }));
                        }
                    }
                }
            }
            Self::Show { read: ReadArguments { ledger, min_height, timeout }, grant_id } => {
                print_json(
                    &read_grant(&ledger.open_session()?, grant_id, min_height, timeout).await?,
                )
            }
        }
    }
}

impl TermArguments {
    /// A rerun repeats the saved call, whatever has become of the grant.
    async fn renew_grant(
        &self,
        session: &Session,
        signer: &RequestSigner,
        grant_id: GrantId,
    ) -> anyhow::Result<()> {
        let timeout = self.submission.timeout;
        let record = self.submission.find_saved_record(session, signer).await?;
        session.refresh_epochs();
        let Some(record) = record else {
            let grant = read_grant(session, grant_id, Height(0), timeout).await?.grant;
            let mut terms = self.create_terms(session, grant.account, grant.grantee);
            terms.is_locked |= grant.is_locked;
            self.submit_grant(session, signer, terms, Some(grant_id)).await?;
            return match self.create_call(session, terms, Some(grant_id)).operations[0] {
                Operation::RenewGrant { .. } => Ok(()),
                _ => self.check_same_grant(session, grant_id, grant.account).await,
            };
        };
        let is_renewed = record.outcomes == [Outcome::Granted(grant_id)];
        let start = if is_renewed { record.height } else { Height(1) };
        let (account, grantee) = find_parties(session, grant_id, start, timeout).await?;
        let mut terms = self.create_terms(session, account, grantee);
        // The saved call has the lock that the grant had then.
        let call = self.create_call(session, terms, Some(grant_id));
        terms.is_locked |=
            !session.client.is_same_grant_call(&call, record.height, record.content_digest);
        self.submit_grant(session, signer, terms, Some(grant_id)).await?;
        match record.outcomes[..] {
            [Outcome::Granted(new_id)] if !is_renewed => Err(describe_new_grant(grant_id, new_id)),
            _ => Ok(()),
        }
    }

    fn create_terms(
        &self,
        session: &Session,
        account: AccountId,
        grantee: MemberIndex,
    ) -> GrantTerms {
        let expiry_ms = session.client.convert_grant_expiry(self.expires_at);
        GrantTerms { account, grantee, expiry_ms, is_locked: self.lock }
    }

    fn create_call(
        &self,
        session: &Session,
        terms: GrantTerms,
        renewed_id: Option<GrantId>,
    ) -> Call {
        let rules_version = session.client.epochs().get_latest().descriptor.rules_version;
        let renewal =
            (renewed_id.map(|grant_id| Operation::RenewGrant { grant_id, terms, reference: 0 }))
                .filter(|renewal| renewal.get_rules_version() <= rules_version);
        let mut call = Call::default();
        call.push_operation(
            renewal.unwrap_or(Operation::CreateGrant { terms, reference: 0 }),
            self.reference.clone(),
        );
        call
    }

    async fn submit_grant(
        &self,
        session: &Session,
        signer: &RequestSigner,
        terms: GrantTerms,
        renewed_id: Option<GrantId>,
    ) -> anyhow::Result<()> {
        let call = self.create_call(session, terms, renewed_id);
        signer.check_rules(&call).with_input_context("cannot sign")?;
        let timeout = self.submission.timeout;
        let check_parties = || session.client.check_grant_parties(signer.member(), terms, timeout);
        let mut result = check_parties().await;
        // The account may have been opened above the height that was read.
        if matches!(result, Err(ClientError::Refused(_))) {
            signer.confirm_height(timeout).await?;
            result = check_parties().await;
        }
        match result {
            Err(ClientError::Refused(problem)) => bail!(InputError(problem.detail)),
            result => result?,
        }
        self.submission.submit_call(session, signer, call).await
    }

    /// Rules version 2 has no renewal, so the command creates a grant if the old one has ended meanwhile.
    async fn check_same_grant(
        &self,
        session: &Session,
        grant_id: GrantId,
        account: AccountId,
    ) -> anyhow::Result<()> {
        let (owner, timeout) = (grant_id.get_owner(), self.submission.timeout);
        let cursor = GrantCursor(GrantKey { owner, account });
        let page =
            session.client.list_grants((owner, GrantRole::Owner), cursor, 1, Height(0), timeout);
        match page.await?.grants.first().map(|record| record.grant) {
            Some(grant) if grant.account == account && grant.grant_id != grant_id => {
                Err(describe_new_grant(grant_id, grant.grant_id))
            }
            _ => Ok(()),
        }
    }
}

fn describe_new_grant(grant_id: GrantId, new_id: GrantId) -> anyhow::Error {
    anyhow!(
        "grant {grant_id} ended before the renewal, which created the new grant {new_id}; end it, or ask \
         its grantee to end it if it is a lock. Rules version 3 prevents this"
    )
}

/// The account and the grantee of a grant that is live, or was created or renewed at `start` or later.
pub async fn find_parties(
    session: &Session,
    grant_id: GrantId,
    start: Height,
    timeout: Duration,
) -> anyhow::Result<(AccountId, MemberIndex)> {
    if let Some(record) = session.client.get_grant(grant_id, Height(0), timeout).await? {
        return Ok((record.grant.account, record.grant.grantee));
    }
    let owner = session.resolve_member(Some(grant_id.get_owner()))?;
    let client = session.get_member_client(owner)?;
    let reader = LaneReader::new(&client, owner, Lane::Keys).with_timeout(timeout);
    let mut after = start.previous();
    loop {
        let VerifiedPage { page, header } =
            reader.read_feed_page(LaneStart { after, since_ms: 0 }, None).await?;
        for link in &page.links {
            for entry in &link.entries {
                if let Some(GrantEvent::Created(grant)) = entry.grant
                    && grant.id == grant_id
                {
                    return Ok((grant.terms.account, grant.terms.grantee));
                }
            }
        }
        ensure!(!page.is_caught_up, "grant {grant_id} is unknown");
        after = header.height;
    }
}

pub async fn read_grant(
    session: &Session,
    grant_id: GrantId,
    min_height: Height,
    timeout: Duration,
) -> anyhow::Result<GrantRecord> {
    let record = session.client.get_grant(grant_id, min_height, timeout).await?;
    record.with_context(|| format!("grant {grant_id} is unknown, ended or expired"))
}

/// `None` unless the ledger rejected the creation, renewal or end of a grant.
pub fn explain_denial(outcome: Outcome) -> Option<String> {
    let denial = match outcome {
        Outcome::Denied(denial) => denial,
        Outcome::NotOwner | Outcome::UnknownAccount => {
            return Some("the signer does not own the account".to_owned());
        }
        _ => return None,
    };
    Some(match denial {
        Denial::RetiredAccount | Denial::DepositsSuspended => return None,
        Denial::NoGrant => "the member has no live grant with this id".to_owned(),
        Denial::AccountLocked => "only its grantee can end a locked grant".to_owned(),
        Denial::GrantExists => {
            "the account has a grant to another member, or one that this would shorten or unlock"
                .to_owned()
        }
        Denial::GrantLimitExceeded => format!("the member has {MAX_MEMBER_GRANTS} live grants"),
        Denial::InvalidExpiry => "the expiry has passed, or is more than 400 days ahead".to_owned(),
    })
}
