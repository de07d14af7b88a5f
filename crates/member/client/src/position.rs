//! The receipt of an operation, by its position in the ledger's order.

use std::ops::Range;
use std::time::Duration;

use silverbrook_api::{Certified, Cursor, ErrorCode, RequestRecord, paths};
use silverbrook_hedging::MIN_HEDGE_DELAY;
use silverbrook_types::{CallLeaf, CallReceipt, MemberIndex, Receipt, RequestKey, ValidatorIndex};

use crate::failover::{LastError, Schedule};
use crate::transport::MAX_SMALL_BODY_BYTES;
use crate::{CallError, Client, ClientError, ProofError, ProofFile, VerifiedCall, VerifiedReceipt};

impl Client {
    /// Fetches the receipt of the call of `member` that holds the operation at `position`.
    pub async fn get_call_receipt(
        &self,
        member: MemberIndex,
        position: Cursor,
        timeout: Duration,
    ) -> Result<VerifiedCall, ClientError> {
        let call = move |client: Client, validator| async move {
            client.fetch_call_receipt(validator, member, position).await.map(Some)
        };
        let schedule =
            Schedule::new(timeout, MIN_HEDGE_DELAY).with_response_limit(ProofFile::MAX_CLAIM_BYTES);
        self.call_with_failover(schedule, &LastError::default(), call).await
    }

    /// The smallest receipt that shows the operation at `position`, which is of the request `key`: that of its
    /// call, or of the whole request if that has no calls. Also returns the indices of its operations.
    pub async fn get_operation_receipt(
        &self,
        key: RequestKey,
        position: Cursor,
        timeout: Duration,
    ) -> Result<(ProofFile, Range<u32>), ClientError> {
        let call = move |client: Client, validator| async move {
            let epochs = client.epochs();
            let (file, height, start, count) = match client
                .fetch_call_receipt(validator, key.member, position)
                .await
            {
                Err(CallError::Refused(problem)) if problem.code == ErrorCode::UnknownRequest => {
                    let receipt = client.fetch_request_receipt(validator, key).await?;
                    let (height, count) = (receipt.header().height, receipt.outcomes().len());
                    (
                        ProofFile::from_receipt(epochs, &receipt),
                        height,
                        receipt.first_index(),
                        count,
                    )
                }
                call => {
                    let call = call?;
                    let CallLeaf { first_index, outcomes, .. } = &call.receipt().leaf;
                    (
                        ProofFile::from_call(epochs, &call),
                        position.height,
                        *first_index,
                        outcomes.len(),
                    )
                }
            };
            let indices = start..start + count as u32;
            if height != position.height || !indices.contains(&position.index) {
                // Under rules version 1, a correct validator may have an earlier request with that id.
                return Err(CallError::Transport(ProofError::OtherRequest.to_string()));
            }
            Ok(Some((file, indices)))
        };
        let schedule =
            Schedule::new(timeout, MIN_HEDGE_DELAY).with_response_limit(ProofFile::MAX_CLAIM_BYTES);
        self.call_with_failover(schedule, &LastError::default(), call).await
    }

    async fn fetch_call_receipt(
        &self,
        validator: ValidatorIndex,
        member: MemberIndex,
        position: Cursor,
    ) -> Result<VerifiedCall, CallError> {
        let path = paths::format_call_receipt(member, position);
        let read = self.get_endpoint(validator).get_borsh(&path, ProofFile::MAX_CLAIM_BYTES);
        let Certified::<CallReceipt> { certificate, value } = read.await?;
        let CallLeaf { request, first_index, outcomes, .. } = &value.leaf;
        let offset = position.index.checked_sub(*first_index);
        if (request.member, value.height) != (member, position.height)
            || offset.is_none_or(|offset| offset as usize >= outcomes.len())
        {
            return Err(ProofError::OtherRequest.into());
        }
        Ok(VerifiedCall::new(value, self.verify_certificate(certificate).await?)?)
    }

    /// For a request without calls. The receipt confirms the contents that `validator` reports.
    async fn fetch_request_receipt(
        &self,
        validator: ValidatorIndex,
        key: RequestKey,
    ) -> Result<VerifiedReceipt, CallError> {
        let endpoint = self.get_endpoint(validator);
        let record: RequestRecord = endpoint.get_json(&paths::format_request(key)).await?;
        let request = record.rebuild_request(key).ok_or_else(|| {
            CallError::Transport(
                "the request has no calls, and its record lacks some fields".into(),
            )
        })?;
        let Certified::<Receipt> { certificate, value } =
            endpoint.get_borsh(&paths::format_receipt(key), MAX_SMALL_BODY_BYTES).await?;
        let digest = request.get_signing_digest(self.committee().genesis_root());
        Ok(VerifiedReceipt::new(
            request,
            digest,
            value,
            self.verify_certificate(certificate).await?,
        )?)
    }
}
