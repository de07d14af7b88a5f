//! The ways in which a member's transfers become requests.

use std::pin::Pin;
use std::sync::Arc;

use silverbrook_client::{Batcher, BatcherConfig, Client, ClientError, Completion, RequestSigner};
use silverbrook_types::Operation;
use tokio::sync::Semaphore;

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
        /// One for each request in flight, shared by all members.
        permits: Arc<Semaphore>,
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
            Self::Unbatched { client, signer, config, permits } => {
                let operations = signer.check_operations(operations)?;
                let (client, signer, config) = (client.clone(), signer.clone(), *config);
                let permits = permits.clone();
                Ok(Box::pin(async move {
                    let _permit = permits.acquire().await;
                    let request = signer.sign_request(operations, config.expiry);
                    let request = request.expect("the operations and the expiry are valid");
                    // Boxed, so that a task which waits for a permit stays small.
                    Ok(Box::pin(client.submit_request(request, config.timeout)).await)
                }))
            }
        }
    }
}
