//! Admission of a write, before its body is parsed.

use std::time::Duration;

use lockstep_cluster::WriteHead;

use crate::Api;
use crate::request::Request;
use crate::response::ApiResult;

/// Bounds the CPU time that clients take which repeat a refused write at once.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);

/// A small body is received first. A slow client then occupies no capacity, and a refusal keeps its
/// connection open. `--max-concurrent-uploads` limits the pending writes with larger bodies.
pub(crate) async fn admit_write(api: &Api, request: &mut Request) -> ApiResult<()> {
    let is_received = request.body.prefetch_small_body().await?;
    let head = WriteHead {
        index_uid: &request.index_uid,
        idempotency_key: request.get_idempotency_key()?,
        authorizing_key_uid: request.credential.get_key_uid(),
    };
    match api.node.write_admission().admit_write(head).await {
        Ok(permit) => {
            request.write_permit = is_received.then_some(permit);
            Ok(())
        }
        Err(error) => {
            if is_received {
                request.body.mark_finished();
            }
            tokio::time::sleep(REFUSAL_DELAY).await;
            Err(error)
        }
    }
}
