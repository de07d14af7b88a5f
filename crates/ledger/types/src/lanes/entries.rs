//! What a batch contributes to each chain.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountOwners, Batch, CallView, ContentDigest, ExecutedRequest, FinalizedBatch, KeyDigest,
    Lane, LaneError, MemberIndex, Outcome, Reference, RequestId, RequestKey, TextReference,
    Transfer,
};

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

/// A transfer that the feed's member signed, or that credited one of its accounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedTransfer {
    /// Index within the batch.
    pub index: u32,
    pub request: RequestKey,
    pub transfer: Transfer,
    pub text_reference: Option<TextReference>,
    pub outcome: Outcome,
    /// The owner of `transfer.to`, if the transfer was applied.
    pub payee: Option<MemberIndex>,
}

impl FeedTransfer {
    pub fn get_reference(&self) -> Reference {
        Reference::new(self.transfer.reference, self.text_reference.as_ref())
    }

    /// The feed's chain holds such a transfer, but no reader lists it.
    pub fn is_placeholder(&self) -> bool {
        crate::Operation::Transfer(self.transfer).is_placeholder()
    }

    /// The one or two members whose feeds hold the transfer.
    pub fn iterate_members(&self) -> impl Iterator<Item = MemberIndex> + use<> {
        let signer = self.request.member;
        std::iter::once(signer).chain(self.payee.filter(|&payee| payee != signer))
    }
}

impl ExecutedRequest<'_> {
    /// `None` unless a call has a key.
    pub fn collect_keyed_calls(self) -> Option<(Lane, KeyedRequest)> {
        iterate_keyed_requests(&[self]).next().map(|(_, lane, keyed)| (lane, keyed))
    }

    /// Takes one of `content_digests` for each call that has a key.
    fn build_keyed_request(
        self,
        content_digests: &mut impl Iterator<Item = ContentDigest>,
    ) -> Option<(MemberIndex, Lane, KeyedRequest)> {
        let lane = self.request.extension.as_ref()?.lane;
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
        (!keyed.calls.is_empty()).then_some((self.request.key.member, lane, keyed))
    }
}

/// The entry of each of `requests` that has a call with a key.
pub(super) fn iterate_keyed_requests(
    requests: &[ExecutedRequest],
) -> impl Iterator<Item = (MemberIndex, Lane, KeyedRequest)> {
    let calls = requests.iter().flat_map(|executed| executed.request.iterate_call_views());
    let keyed_calls = calls.map(|(_, call)| call).filter(|call| call.key.is_some());
    let mut digests = CallView::compute_content_digests(keyed_calls);
    requests.iter().filter_map(move |executed| executed.build_keyed_request(&mut digests))
}

impl Batch {
    /// Calls `visit` with each transfer, rejected ones included, or only with those in the feed of
    /// `member`.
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
                let payee = payees[first_index as usize + offset];
                if member.is_none_or(|member| member == request.key.member || Some(member) == payee)
                    && let Some(&transfer) = operation.as_transfer()
                {
                    visit(FeedTransfer {
                        index: first_index + offset as u32,
                        request: request.key,
                        transfer,
                        text_reference: request.get_text_reference(offset).cloned(),
                        outcome: outcomes[offset],
                        payee,
                    });
                }
            }
        }
        Ok(())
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
                Some(operation.as_transfer().filter(|_| outcome.is_payment())?.to)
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
        self.batch
            .visit_transfers(&self.outcomes, owners, Some(member), |entry| entries.push(entry))?;
        Ok(entries)
    }
}
