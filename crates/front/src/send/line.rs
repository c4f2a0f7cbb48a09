//! Puts the sends of a client that repeats a large backlog through its [line](kestrel_admission::Resends).

use std::time::{Duration, Instant};

use alloy_primitives::Bytes;
use kestrel_admission::{Called, Full, Request};
use kestrel_crypto::keccak_each;
use kestrel_protocol::TxHash;
use kestrel_rpc_types::{
    case::GROUP,
    error::{Error, Result, Shed},
};
use tokio::time::sleep_until;

use super::{Admission, CROWDED, is_crowded, units_of};

const IN_LINE: &str = "this client's older sends must come first";
/// Shedding a large backlog once a second can take most of a core. So a request with over a group of sends
/// that wait in line is answered only after this, which is before clients give up on it. The older sends, which
/// only the gate has shed, then come more often than these.
const SLOW_ANSWER: Duration = Duration::from_millis(1_500);

/// What is known of the nonces that are missing before a request's sends.
#[derive(Clone, Copy)]
pub enum Gaps {
    Unknown,
    /// They wait in the client's line, so a send that is taken behind one would only be refused.
    Lasting,
    /// The line has called them too, so they come with the client's next resends.
    Closing,
}

impl Admission {
    pub(super) async fn send_in_line(
        &self,
        request: &Request,
        raws: &[Bytes],
        arrived: Instant,
    ) -> Vec<Result<TxHash>> {
        if self.resends.has_line(request.client) {
            return Box::pin(self.send_oldest(request, raws, arrived)).await;
        }
        let answers = self.send_in_groups(request, raws, arrived, Gaps::Unknown).await;
        if let shed @ [_, ..] = &shed_among(&answers)[..] {
            self.resends.note_shed(request.client, shed, None);
        }
        answers
    }

    async fn send_oldest(
        &self,
        request: &Request,
        raws: &[Bytes],
        arrived: Instant,
    ) -> Vec<Result<TxHash>> {
        let hashes = keccak_each(raws);
        let has_room = self.backend.room().is_ok_and(|ahead| self.gate.has_spare_room(ahead));
        let Called { count, has_resend } = self.resends.call(request.client, &hashes, has_room);
        let gaps = match (has_resend, count < raws.len()) {
            (true, _) => Gaps::Closing,
            (false, true) => Gaps::Lasting,
            (false, false) => Gaps::Unknown,
        };
        // Another user at the client's address does not wait in its line.
        let count = if is_crowded(request, raws) { count } else { raws.len() };
        let mut answers = self.send_in_groups(request, &raws[..count], arrived, gaps).await;
        let full = answers.iter().find_map(what_was_full);
        let waits = |hash: &TxHash| Err(Error::Overloaded(*hash, Shed::NoRoom(IN_LINE.into())));
        answers.extend(hashes[count..].iter().map(waits));
        if let shed @ [_, ..] = &shed_among(&answers)[..] {
            self.resends.note_shed(request.client, shed, full);
        }
        if raws.len() - count > GROUP {
            sleep_until((arrived + SLOW_ANSWER).into()).await;
        }
        if full.is_some() || count < raws.len() {
            request.note_shed(units_of(raws));
        }
        answers
    }
}

/// Other sends are shed only because their caller is crowded. If those stopped its line, or kept it
/// crowded, one that has to be rejected would do so for good.
fn what_was_full(answer: &Result<TxHash>) -> Option<Full> {
    let Err(Error::Overloaded(_, Shed::NoRoom(why))) = answer else { return None };
    Some(if why == CROWDED { Full::Gate } else { Full::Ahead })
}

fn shed_among(answers: &[Result<TxHash>]) -> Vec<TxHash> {
    let shed = |answer: &Result<TxHash>| match answer {
        Err(Error::Overloaded(hash, _)) => Some(*hash),
        _ => None,
    };
    answers.iter().filter_map(shed).collect()
}
