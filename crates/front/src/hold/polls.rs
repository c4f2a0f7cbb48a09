//! Slows the polls of waiting wallets down while this node is short of CPU.
//!
//! Once a stall has outlasted a hold, viem asks for the head every 4 s. A minute's payments then poll
//! at several times the rate at which they were made, and would leave no time for new ones. But viem
//! waits for one answer before it counts the next 4 s. So its polls get only so many turns for each trip
//! through the request threads' queue, which delays none of them while the threads keep up.

use std::time::Duration;

use kestrel_admission::{Request, Turnstile, jsonrpc::Library};

use super::Holds;

/// The answer is then still in time for viem, which gives up after 10 s.
const LONGEST_DELAY: Duration = Duration::from_secs(7);

pub fn turnstile() -> Turnstile {
    Turnstile::new("polls", LONGEST_DELAY)
}

impl Holds {
    /// Returns when a call for the head's number may be answered. ethers makes one beside each send, so
    /// its calls never wait.
    pub async fn pace_poll(&self, request: &Request) {
        if request.patient_path.is_some()
            && request.library() == Library::Viem
            && request.has_room_to_wait()
            && let Some(turn) = self.polls.join(request)
            && let Ok(_room) = self.room.try_take(request, 1)
        {
            request.leave_turn();
            metrics::counter!("kestrel_rpc_held_calls_total").increment(1);
            turn.await;
        }
    }
}
