//! Puts the sends of a client that repeats a large backlog through its [line](kestrel_admission::Resends).

use std::time::{Duration, Instant};

use alloy_primitives::Bytes;
use kestrel_admission::{Checked, End, Full, Request, Room, Turn};
use kestrel_crypto::keccak_each;
use kestrel_protocol::TxHash;
use kestrel_rpc_types::{
    case::{Case, GROUP, Verdict},
    error::{Error, Result, Shed},
};
use tokio::time::sleep_until;

use super::{Admission, CROWDED, is_crowded, units_of};

const IN_LINE: &str = "this client's older sends must come first";
/// Shedding a large backlog once a second can take most of a core. So a request with over a group of sends
/// that wait in line is answered only after this, which is before clients give up on it. The older sends, which
/// only the gate has shed, then come more often than these.
const SLOW_ANSWER: Duration = Duration::from_millis(1_500);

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
        let answers = self.send_in_groups(request, raws, arrived, None).await;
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
        let turns = self.gaps.turns(request.client, &hashes);
        let (mut due, mut early) = (Vec::new(), Vec::new());
        for (index, turn) in turns.iter().enumerate() {
            match turn {
                Turn::Early(place) => early.push(*place),
                _ => due.push(index),
            }
        }
        let due_hashes = Vec::from_iter(due.iter().map(|index| hashes[*index]));
        let room = self.room();
        let old =
            self.resends.call(request.client, &due_hashes, !room.is_gate_full && room.in_time > 0);
        let called = due.iter().rposition(|index| turns[*index] == Turn::Called);
        // Another user at the client's address does not wait in its line.
        if is_crowded(request, raws) {
            due.truncate(old.min(room.in_time).max(called.map_or(0, |last| last + 1)));
        }
        let due_raws = Vec::from_iter(due.iter().map(|index| raws[*index].clone()));
        let judged = self.send_in_groups(request, &due_raws, arrived, Some(&early)).await;
        let full =
            judged.iter().find_map(what_was_full).or((old > due.len()).then_some(Full::Ahead));
        let mut judged = due.iter().zip(judged).peekable();
        let answer = |(index, (hash, turn)): (usize, (&TxHash, &Turn))| match (
            judged.next_if(|it| *it.0 == index),
            turn,
        ) {
            (Some((_, answer)), _) => answer,
            (None, Turn::Early(_)) => Err(Error::Overloaded(*hash, Shed::Early)),
            (None, _) => Err(Error::Overloaded(*hash, Shed::NoRoom(IN_LINE.into()))),
        };
        let answers = Vec::from_iter(hashes.iter().zip(&turns).enumerate().map(answer));
        if let shed @ [_, ..] = &shed_among(&answers)[..] {
            self.resends.note_shed(request.client, shed, full);
        }
        if raws.len() - due.len() > GROUP {
            sleep_until((arrived + SLOW_ANSWER).into()).await;
        }
        if full.is_some() || due.len() < raws.len() {
            request.note_shed(units_of(raws));
        }
        answers
    }

    /// Tells the line what has become of some sends, which may call their senders' later ones.
    pub(super) fn note_checked<'a>(
        &self,
        request: &Request,
        cases: impl Iterator<Item = &'a Case>,
    ) {
        let checked = |Case { tx, verdict, .. }: &Case| {
            let end = match verdict {
                Verdict::Accepted => End::Accepted,
                Verdict::Shed(Shed::Early) => End::Early,
                Verdict::Shed(_) => End::Shed,
                Verdict::Known(_) | Verdict::Rejected(_) => End::Answered,
                _ => return None,
            };
            let (hash, place) = (tx.record.hash, (tx.record.sender, tx.record.nonce));
            Some(Checked { hash, place, unrun_from: tx.sealed_nonce, end })
        };
        self.gaps.note(request.client, cases.filter_map(checked), self.room());
    }

    fn room(&self) -> Room {
        let has_room = self.backend.room().is_ok_and(|ahead| self.gate.has_spare_room(ahead));
        let in_time = self.backend.room_in_time().map(|it| it.saturating_sub(self.gate.inside()));
        Room { in_time: in_time.unwrap_or(usize::MAX), is_gate_full: !has_room }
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
