//! Keeps a failed call from ending the process of an ethers wallet on a WebSocket.
//!
//! ethers subscribes, and polls for receipts and heads, outside any promise that its caller holds. Over
//! HTTP it [repeats](crate::repeating) such a request, but on a WebSocket it repeats nothing. It times no
//! call there either, so this node repeats the call for it.

use std::time::Duration;

use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Library},
};
use kestrel_rpc_types::error::{is_behind, is_nonce_lost};
use tokio::time::{Instant, timeout};

use super::Holds;

/// Neither ethers nor a proxy times a call on a WebSocket.
pub const ETHERS_SOCKET_HOLD: Duration = Duration::from_secs(24 * 3_600);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl Holds {
    /// Makes a call, and for ethers on a WebSocket makes it again until this node can tell, or stops.
    pub async fn until_told<T, Asking: Future<Output = Answer<T>>>(
        &self,
        request: &Request,
        ask: impl Fn() -> Asking,
    ) -> Answer<T> {
        let will_pass = |it: &_| is_behind(it) || is_nonce_lost(it);
        let mut answer = ask().await;
        if answer.as_ref().is_err_and(will_pass)
            && request.is_on_socket()
            && request.library() == Library::Ethers
            && request.has_room_to_wait()
            && let Ok(_room) = self.room.try_take(request, 1)
        {
            request.leave_turn();
            metrics::counter!("kestrel_rpc_held_calls_total").increment(1);
            let deadline = Instant::now() + ETHERS_SOCKET_HOLD;
            while answer.as_ref().is_err_and(will_pass)
                && Instant::now() < deadline
                && Box::pin(timeout(ASK_AGAIN_AFTER, self.drain.answers_due())).await.is_err()
            {
                answer = Box::pin(ask()).await;
            }
        }
        answer
    }
}
