//! Searches a member's earlier payments at its own validator, which is trusted for them.

use std::collections::BTreeMap;
use std::time::Duration;

use silverbrook_api::{MAX_PAYMENT_QUERIES, PaymentMatches, PaymentSearch, paths};
use silverbrook_types::{Height, MemberIndex, ValidatorIndex, encode};

use crate::downloads::run_with_timeout;
use crate::{CallError, Client, ClientError, ProofError};

/// Enough if every query has all its matches.
const MAX_RESPONSE_BYTES: usize = 16 << 20;

impl Client {
    /// `search` may have any number of queries, and `timeout` applies to each call. Fails at once if the
    /// member's validator cannot answer. The answer reaches the verified height, and the verified feed has
    /// the same payments.
    pub async fn find_payments(
        &self,
        member: MemberIndex,
        search: &PaymentSearch,
        timeout: Duration,
    ) -> Result<PaymentMatches, ClientError> {
        let (validator, path) = (ValidatorIndex(member.0), paths::format_payment_search(member));
        let fail = |error: CallError| ClientError::Validator(validator, error);
        let (mut height, mut gap, mut matches) = (None::<Height>, None, BTreeMap::new());
        let (after, min_height) = (search.after, search.min_height.max(self.get_verified_height()));
        for queries in search.queries.chunks(MAX_PAYMENT_QUERIES) {
            let body = encode(&PaymentSearch { after, min_height, queries: queries.to_vec() });
            let call =
                self.get_endpoint(validator).post_read(&path, body.into(), MAX_RESPONSE_BYTES);
            let result = run_with_timeout(timeout, call).await;
            let found: PaymentMatches =
                result.ok_or(ClientError::Timeout { timeout, last_error: None })?.map_err(fail)?;
            if found.height < min_height {
                return Err(fail(
                    ProofError::Stale { actual: found.height, minimum: min_height }.into(),
                ));
            }
            (height, gap) = (height.into_iter().chain([found.height]).min(), gap.max(found.gap));
            matches
                .extend(found.matches.into_iter().map(|it| ((it.height, it.transfer.index), it)));
        }
        let height = height.unwrap_or(min_height);
        let matches = matches.into_values().filter(|found| found.height <= height).collect();
        Ok(PaymentMatches { height, gap, matches })
    }
}
