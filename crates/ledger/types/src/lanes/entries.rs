//! What a batch contributes to each chain.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountOwners, Batch, CallView, ContentDigest, Denial, ExecutedRequest, FinalizedBatch, Grant,
    GrantId, KeyDigest, Lane, LaneError, MemberIndex, Operation, Outcome, ROW_GUARD_ANNOTATION,
    Reference, Request, RequestId, RequestKey, TextReference, Transfer, Verdict,
};

/// Set in the encoded index of a [`FeedTransfer`] if a [`GrantEvent`] ends it.
const GRANT_MARKER: u32 = 1 << 31;

/// The calls of one request that have an idempotency key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyedRequest {
    pub id: RequestId,
    pub calls: Vec<KeyedCall>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyedCall {
    pub key: KeyDigest,
    pub content_digest: ContentDigest,
    /// Index within the batch of the call's first operation.
    pub first_index: u32,
    pub outcomes: Vec<Outcome>,
    pub annotation: Vec<u8>,
}

/// A transfer that the feed's member signed, that credited one of its accounts, or that one of its
/// grants permitted. Or the creation or end of a grant of which it is the owner or the grantee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedTransfer {
    /// Index within the batch.
    pub index: u32,
    pub request: RequestKey,
    /// For a creation or an end, the amount 0 from and to the grant's account.
    pub transfer: Transfer,
    pub text_reference: Option<TextReference>,
    pub outcome: Outcome,
    /// The owner of `transfer.to`, if the transfer was applied.
    pub payee: Option<MemberIndex>,
    pub grant: Option<GrantEvent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GrantEvent {
    /// The grant permitted the transfer, which may still have failed.
    Debit(GrantId),
    /// Only the signer sees it, or any member could write into the feed of an id's owner.
    DeniedDebit(GrantId),
    /// Also a renewal.
    Created(Grant),
    Ended(Grant),
}

impl GrantEvent {
    pub fn get_grant_id(self) -> GrantId {
        match self {
            Self::Debit(id) | Self::DeniedDebit(id) => id,
            Self::Created(grant) | Self::Ended(grant) => grant.id,
        }
    }
}

impl BorshSerialize for FeedTransfer {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { index, request, transfer, text_reference, outcome, payee, grant } = self;
        let index = index | grant.map_or(0, |_| GRANT_MARKER);
        (index, request, transfer, text_reference, outcome, payee).serialize(writer)?;
        grant.iter().try_for_each(|event| event.serialize(writer))
    }
}

impl BorshDeserialize for FeedTransfer {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (index, request, transfer, text_reference, outcome, payee): (u32, _, _, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let grant = (index & GRANT_MARKER != 0).then(|| GrantEvent::deserialize_reader(reader));
        let (index, grant) = (index & !GRANT_MARKER, grant.transpose()?);
        Ok(Self { index, request, transfer, text_reference, outcome, payee, grant })
    }
}

impl FeedTransfer {
    pub fn get_reference(&self) -> Reference {
        Reference::new(self.transfer.reference, self.text_reference.as_ref())
    }

    /// The feed's chain holds such a transfer, but no reader lists it.
    pub fn is_placeholder(&self) -> bool {
        self.transfer == Transfer::PLACEHOLDER && self.grant.is_none()
    }

    /// Whether a search for `reference` finds the entry. One for 0 finds none, since that is no reference.
    pub fn has_reference(&self, reference: &Reference) -> bool {
        *reference != Reference::default() && self.get_reference() == *reference
    }

    /// The member whose account the transfer debits if it applies. `None` unless it is a transfer.
    pub fn get_payer(&self) -> Option<MemberIndex> {
        match self.grant {
            None | Some(GrantEvent::DeniedDebit(_)) => Some(self.request.member),
            Some(GrantEvent::Debit(id)) => Some(id.get_owner()),
            Some(GrantEvent::Created(_) | GrantEvent::Ended(_)) => None,
        }
    }

    /// The up to three members whose feeds hold the entry.
    pub fn iterate_members(&self) -> impl Iterator<Item = MemberIndex> + use<> {
        let signer = self.request.member;
        let (owner, recipient) = match self.grant {
            None | Some(GrantEvent::DeniedDebit(_)) => (None, self.payee),
            Some(GrantEvent::Debit(id)) => (Some(id.get_owner()), self.payee),
            Some(GrantEvent::Created(grant) | GrantEvent::Ended(grant)) => {
                (Some(grant.id.get_owner()), Some(grant.terms.grantee))
            }
        };
        let recipient = recipient.filter(|&member| member != signer && Some(member) != owner);
        std::iter::once(signer).chain(owner.filter(|&owner| owner != signer)).chain(recipient)
    }
}

impl KeyedRequest {
    /// Such a request is of the lane `keys`, even if a link of the lane `rows` holds it.
    pub fn has_row_guard(&self) -> bool {
        self.calls
            .iter()
            .any(|call| call.outcomes.is_empty() && call.annotation == ROW_GUARD_ANNOTATION)
    }
}

impl ExecutedRequest<'_> {
    /// `None` unless a call has a key.
    pub fn collect_keyed_calls(self) -> Option<(Lane, KeyedRequest)> {
        let lane = self.request.extension.as_ref()?.lane;
        iterate_keyed_requests(&[self]).next().map(|(_, keyed)| (lane, keyed))
    }

    /// Takes one of `content_digests` for each call that has a key.
    fn build_keyed_request(
        self,
        content_digests: &mut impl Iterator<Item = ContentDigest>,
    ) -> Option<KeyedRequest> {
        let calls = self.request.iterate_call_views().filter_map(|(range, call)| {
            Some(KeyedCall {
                key: call.key?,
                content_digest: content_digests.next()?,
                first_index: self.first_index + range.start as u32,
                outcomes: self.outcomes.get(range)?.to_vec(),
                annotation: call.annotation.to_vec(),
            })
        });
        let keyed = KeyedRequest { id: self.request.key.id, calls: calls.collect() };
        (!keyed.calls.is_empty()).then_some(keyed)
    }
}

/// The entry of each of `requests` that has a call with a key.
pub(super) fn iterate_keyed_requests<'a>(
    requests: &[ExecutedRequest<'a>],
) -> impl Iterator<Item = (&'a Request, KeyedRequest)> {
    let calls = requests.iter().flat_map(|executed| executed.request.iterate_call_views());
    let keyed_calls = calls.map(|(_, call)| call).filter(|call| call.key.is_some());
    let mut digests = CallView::compute_content_digests(keyed_calls);
    requests.iter().filter_map(move |executed| {
        Some((executed.request, executed.build_keyed_request(&mut digests)?))
    })
}

impl Batch {
    /// The lanes whose links hold `request`, which is in this batch. Under rules version 2, the lane `rows` also
    /// holds each request with a row guard, so its readers need not read the member's other keys.
    pub fn iterate_lanes(
        &self,
        request: &Request,
    ) -> impl Iterator<Item = (MemberIndex, Lane)> + use<> {
        // `check_form` makes the salt show the rules of a batch with a row guard.
        let is_in_rows = self.get_salt().is_some() && request.has_row_guard();
        request
            .get_key_lane()
            .into_iter()
            .chain(is_in_rows.then_some((request.key.member, Lane::Rows)))
    }

    /// Calls `visit` with each entry of any feed, or only with those in the feed of `member`.
    /// `outcomes` come from [`Self::derive_outcomes`].
    pub fn visit_transfers(
        &self,
        outcomes: &[Outcome],
        owners: &AccountOwners,
        member: Option<MemberIndex>,
        mut visit: impl FnMut(FeedTransfer),
    ) -> Result<(), LaneError> {
        let payees = self.collect_payees(outcomes, owners)?;
        for ExecutedRequest { request, first_index, outcomes } in self.iterate_executed(outcomes) {
            for (offset, operation) in request.operations.iter().enumerate() {
                let index = first_index + offset as u32;
                let Some((transfer, grant)) =
                    self.describe_operation(index, operation, outcomes[offset])
                else {
                    continue;
                };
                let mut entry = FeedTransfer {
                    index,
                    request: request.key,
                    transfer,
                    text_reference: None,
                    outcome: outcomes[offset],
                    payee: payees[index as usize],
                    grant,
                };
                if member.is_none_or(|member| entry.iterate_members().any(|party| party == member))
                {
                    entry.text_reference = request.get_text_reference(offset).cloned();
                    visit(entry);
                }
            }
        }
        Ok(())
    }

    /// What a feed holds of `operation`, which is at `index`.
    #[inline]
    fn describe_operation(
        &self,
        index: u32,
        operation: &Operation,
        outcome: Outcome,
    ) -> Option<(Transfer, Option<GrantEvent>)> {
        let get_verdict = || self.get_grant_decisions()?.get_verdict(index).copied();
        match *operation {
            Operation::Transfer(transfer) => Some((transfer, None)),
            Operation::OpenAccount => None,
            Operation::DelegatedTransfer { transfer, grant_id } => match get_verdict() {
                Some(Verdict::Denied(Denial::NoGrant)) => {
                    Some((transfer, Some(GrantEvent::DeniedDebit(grant_id))))
                }
                _ => Some((transfer, Some(GrantEvent::Debit(grant_id)))),
            },
            Operation::CreateGrant { .. }
            | Operation::RenewGrant { .. }
            | Operation::EndGrant(_) => {
                // A grant on another member's account is in no feed.
                outcome.get_grant_id()?;
                let (account, event) = match get_verdict()? {
                    Verdict::Granted(grant) | Verdict::GrantedIfOwner(grant) => {
                        (grant.terms.account, GrantEvent::Created(grant))
                    }
                    Verdict::Ended(grant) => (grant.terms.account, GrantEvent::Ended(grant)),
                    Verdict::Denied(_) => return None,
                };
                let reference = operation.get_numeric_reference().unwrap_or(0);
                let transfer =
                    Transfer { from: account, to: account, reference, ..Transfer::default() };
                Some((transfer, Some(event)))
            }
        }
    }

    /// For each operation, the owner of the account that it credited.
    fn collect_payees(
        &self,
        outcomes: &[Outcome],
        owners: &AccountOwners,
    ) -> Result<Vec<Option<MemberIndex>>, LaneError> {
        let mut accounts = Vec::with_capacity(outcomes.len());
        for ExecutedRequest { request, outcomes, .. } in self.iterate_executed(outcomes) {
            accounts.extend(request.operations.iter().zip(outcomes).map(|(operation, outcome)| {
                Some(operation.get_debit().filter(|_| outcome.is_payment())?.to)
            }));
        }
        // A loop of its own lets the cache misses of the look-ups overlap.
        let mut payees = vec![None; accounts.len()];
        for (payee, account) in payees.iter_mut().zip(accounts) {
            *payee = account.map(|account| owners.get_owner(account)).transpose()?;
        }
        Ok(payees)
    }
}

impl FinalizedBatch {
    /// The entries that this height adds to the feed of `member`.
    pub fn collect_feed(
        &self,
        member: MemberIndex,
        owners: &AccountOwners,
    ) -> Result<Vec<FeedTransfer>, LaneError> {
        let mut entries = Vec::new();
        self.batch.visit_transfers(&self.derive_outcomes(), owners, Some(member), |entry| {
            entries.push(entry)
        })?;
        Ok(entries)
    }
}
