//! Keeps a recent aggregate proof, for the audit bundle. The replay does not depend on it.

use std::sync::Arc;
use std::time::Duration;

use silverbrook_api::paths;
use silverbrook_audit::{AuditReport, Bundle, MAX_BUNDLE_BYTES};
use silverbrook_client::{CallError, ProofError};
use silverbrook_runtime::NodeError;
use silverbrook_types::{Height, ValidatorIndex, encode};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::services::Handles;

const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) async fn refresh_aggregate(handles: Arc<Handles>) -> Result<(), NodeError> {
    let mut requests = handles.requested_aggregate.subscribe();
    for attempt in 0.. {
        let (min_height, sources) = (*requests.borrow(), handles.validators.list_sources());
        if let Some(&validator) = sources.get(attempt % sources.len().max(1)) {
            match timeout(CALL_TIMEOUT, fetch_aggregate(&handles, validator, min_height)).await {
                Ok(Ok((aggregate, report))) => {
                    store_aggregate(&handles, &aggregate, report).await?
                }
                Ok(Err(error @ CallError::Invalid(_))) => {
                    handles.validators.report_error(validator, &error);
                }
                // A validator that has no such aggregate yet still supplies batches.
                _ => {}
            }
        }
        sleep(RETRY_DELAY).await;
        if *handles.has_aggregate.borrow() {
            let height = *handles.aggregated_height.borrow();
            timeout(REFRESH_INTERVAL, requests.wait_for(|requested| *requested > height))
                .await
                .ok();
        }
    }
    Ok(())
}

async fn fetch_aggregate(
    handles: &Handles,
    validator: ValidatorIndex,
    min_height: Height,
) -> Result<(Vec<u8>, AuditReport), CallError> {
    let path = format!("{}?min_height={min_height}", paths::AUDIT_BUNDLE);
    let bytes =
        handles.validators.get_endpoint(validator).get_bytes(&path, MAX_BUNDLE_BYTES).await?;
    let epochs = handles.validators.client.epochs();
    let verified = block_in_place(|| {
        let bundle = Bundle::decode(&bytes)?;
        bundle.verify_with(epochs).map(|report| (encode(&bundle.aggregate), report))
    });
    Ok(verified.map_err(|error| ProofError::Malformed(error.to_string()))?)
}

/// Whoever reads the aggregate also reads its certificate, so it is stored only after that.
async fn store_aggregate(
    handles: &Handles,
    aggregate: &[u8],
    AuditReport { height, header_digest, .. }: AuditReport,
) -> Result<(), NodeError> {
    handles.finalized_head.subscribe().wait_for(|head| head.height >= height).await.ok();
    block_in_place(|| handles.check_header(height, header_digest))?;
    if handles.has_new_timeline() {
        return Ok(());
    }
    block_in_place(|| handles.storage.write_aggregate(height, aggregate))?;
    handles.aggregated_height.send_modify(|known| *known = height.max(*known));
    handles.progress.set_aggregated(*handles.aggregated_height.borrow());
    handles.has_aggregate.send_replace(true);
    Ok(())
}
