//! Release 1 put no key on the ledger, but its transfers are there. Without that release's own
//! database, a call whose transfers it may have paid is treated like a key in pruned history.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_api::{Cursor, FeedQuery, TransferFields};
use silverbrook_client::{ClientError, HistoryReader, LaneReader};
use silverbrook_types::limits::{MAX_EXPIRY_MS, MAX_PAGE_ENTRIES};
use silverbrook_types::{Call, Height, LaneStart, Operation, Reference, Transfer, ValidatorIndex};

use crate::{Result, State, SubmitterError};

/// Describes the member's transfers from before its first key, which the cache then holds.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeylessHistory {
    last_transfer_ms: Option<u64>,
    /// Transfers before this time may be missing.
    pruned_before_ms: Option<u64>,
}

/// The operations that release 1 signed for `call`, or `None` if it would have refused it. It read
/// every reference as a number, so `007` was 7.
pub fn convert_to_release1(call: &Call) -> Option<Vec<Operation>> {
    let convert =
        |(index, operation): (usize, &Operation)| match (operation, call.get_reference(index)) {
            (&Operation::Transfer(transfer), Some(Reference::Text(text))) => {
                Some(Operation::Transfer(Transfer {
                    reference: text.as_str().parse().ok()?,
                    ..transfer
                }))
            }
            _ => Some(*operation),
        };
    call.operations.iter().enumerate().map(convert).collect()
}

/// The latest time at which release 1 may have paid `call`, or any call if it is `None`.
pub(crate) fn find_last_use_ms(state: &State, call: Option<&Call>) -> Result<Option<u64>> {
    let Some(history) = state.keyless_history.get() else { return Ok(None) };
    let Some(call) = call else {
        return Ok(history.pruned_before_ms.max(history.last_transfer_ms));
    };
    let Some(operations) = convert_to_release1(call) else { return Ok(None) };
    let mut last_use_ms = history.last_transfer_ms;
    for operation in &operations {
        last_use_ms = last_use_ms.min(state.cache.read_keyless_use_ms(operation)?);
    }
    Ok(last_use_ms.max(history.pruned_before_ms))
}

/// Indexes the member's transfers below the first link of its lane. That includes the ones that a
/// gateway of release 1 sent after the validators were upgraded.
pub(crate) async fn index_keyless_history(state: &State, lane: &LaneReader) -> Result<()> {
    if state.client.genesis().launch_nonce.is_some() || state.config.has_release1_keys {
        return Ok(());
    }
    let history = match state.cache.read_keyless_history()? {
        Some(history) => history,
        None => read_keyless_history(state, lane).await?,
    };
    _ = state.keyless_history.set(history);
    Ok(())
}

async fn read_keyless_history(state: &State, lane: &LaneReader) -> Result<KeylessHistory> {
    let (member, mut history) = (state.signer.member(), KeylessHistory::default());
    let reader =
        HistoryReader::new(&state.client, Some(ValidatorIndex(member.0)), Duration::from_secs(10));
    let read_transfers = async {
        let first_page = lane.read_page(LaneStart::default(), Duration::ZERO).await?;
        let first_key_height = first_page.page.links.first().map(|link| link.height);
        let to_height =
            Some(first_key_height.map_or(first_page.header.height, |height| height.previous()));
        let mut query =
            FeedQuery { to_height, limit: Some(MAX_PAGE_ENTRIES), ..FeedQuery::default() };
        // Without a cursor, a feed may start after pruned history.
        query.cursor = Some(Cursor { height: Height(1), index: 0 });
        loop {
            let page = reader.read_feed(member, &query).await?;
            for entry in page.entries.iter().filter(|entry| entry.is_outgoing) {
                let TransferFields { from, to, amount, ref reference, linked } =
                    entry.record.transfer;
                let Ok(reference) = reference.parse() else { continue };
                let operation =
                    Operation::Transfer(Transfer { from, to, amount, reference, linked });
                state.cache.write_keyless_use(&operation, entry.record.timestamp_ms)?;
                history.last_transfer_ms = Some(entry.record.timestamp_ms);
            }
            if page.is_caught_up {
                return Result::Ok(first_key_height.is_some());
            }
            query.cursor = Some(page.next_cursor);
        }
    };
    match read_transfers.await {
        Ok(true) => state.cache.write_keyless_history(history)?,
        // In the other cases a later start may find more, so it reads the history again.
        Ok(false) => {}
        Err(SubmitterError::Client(ClientError::Pruned(_))) => {
            // A validator prunes no batch that may hold an unexpired request.
            let now_ms = lane.read_ledger_time_ms().await?;
            history.pruned_before_ms = Some(now_ms.saturating_sub(MAX_EXPIRY_MS));
        }
        Err(error) => return Err(error),
    }
    Ok(history)
}
