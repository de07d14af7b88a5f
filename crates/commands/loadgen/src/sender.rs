//! The ways in which a member's transfers become requests.

use std::pin::Pin;
use std::sync::Arc;

use silverbrook_client::{
    Batcher, BatcherConfig, Client, ClientError, Completion, RequestSigner, SendWindow,
};
use silverbrook_types::Operation;

/// Bound on the transfers of one member and millisecond that enter the batcher together.
const MAX_GROUP_LENGTH: usize = 64;

/// After an error, nothing was sent.
type PendingResult = Pin<Box<dyn Future<Output = Result<Completion, ClientError>> + Send>>;

pub enum MemberSender {
    Batched(Batcher),
    /// Signs each transfer as a request of its own.
    Unbatched {
        client: Client,
        signer: Arc<RequestSigner>,
        config: BatcherConfig,
        window: SendWindow,
    },
}

impl MemberSender {
    pub fn get_max_group_length(&self) -> usize {
        match self {
            Self::Batched(_) => MAX_GROUP_LENGTH,
            Self::Unbatched { .. } => 1,
        }
    }

    /// Does not block. An unbatched request is signed by the task that awaits the result.
    pub fn send_operations(
        &self,
        operations: Vec<Operation>,
    ) -> Result<PendingResult, ClientError> {
        match self {
            Self::Batched(batcher) => {
                Ok(Box::pin(batcher.enqueue_operations(operations)?.wait_for_completion()))
            }
            Self::Unbatched { client, signer, config, window } => {
                let operations = signer.check_operations(operations)?;
                let (client, signer, config) = (client.clone(), signer.clone(), *config);
                let queued = window.enqueue_request(&operations)?;
                Ok(Box::pin(async move {
                    let permit = queued.wait_for_permit(config.max_queue_delay).await?;
                    let request = signer.sign_request(operations, config.expiry);
                    let request = request.expect("the operations and the expiry are valid");
                    // Boxed, so that a task which waits for a permit stays small.
                    let completion = Box::pin(client.submit_request(request, config.timeout)).await;
                    permit.record_result(matches!(completion, Completion::Saved(_)));
                    Ok(completion)
                }))
            }
        }
    }
}
