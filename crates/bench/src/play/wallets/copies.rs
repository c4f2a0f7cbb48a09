//! The copies of a send: which may still be accepted, and whether its wallet sends another.

use alloy_primitives::B256;

use super::{Task, Wallets};
use crate::{
    client::{Failure, Heard, RpcError},
    history::{History, Time, Tx, TxId},
    play::{backoff, stock::StockSend},
};

impl Wallets {
    /// Notes the end of a copy.
    pub(super) fn count_copy(&mut self, history: &mut History, heard: &Heard<B256>, now: Time) {
        let (Heard::Answer { call, .. } | Heard::Nothing { call, .. }) = *heard else { return };
        let (tx, tracked) = (&mut history.txs[call as usize], &mut self.tracked[call as usize]);
        tracked.under_way = tracked.under_way.saturating_sub(1);
        match heard {
            Heard::Answer { result: Err(error), .. } if error.is_shed() => {
                tx.times_shed = tx.times_shed.saturating_add(1);
            }
            Heard::Nothing { doubt, .. } => {
                tracked.has_lost_a_copy |= doubt;
                if std::mem::take(&mut tracked.is_giving_up) {
                    self.pause(history, call, now);
                }
            }
            _ => {}
        }
    }

    /// Whether this copy was turned away unjudged, and that is not yet its wallet's answer. Even a wallet that
    /// gives up shed sends cannot do so while another copy may have been accepted, since that has its nonce.
    pub(super) fn awaits_more(&mut self, history: &History, heard: &Heard<B256>) -> bool {
        let Heard::Answer { call: id, at, result: Err(error), .. } = heard else { return false };
        let tracked = &mut self.tracked[*id as usize];
        if !error.is_shed() && error.code != RpcError::BUSY {
            return false;
        }
        if tracked.resends_shed && error.is_shed() || tracked.has_lost_a_copy {
            self.pause(history, *id, *at);
            return true;
        }
        tracked.is_giving_up = tracked.under_way > 0;
        tracked.is_giving_up
    }

    /// Sends the same bytes again after a pause.
    fn pause(&mut self, history: &History, id: TxId, shed: Time) {
        let (tx, tracked) = (history.tx(id), &mut self.tracked[id as usize]);
        // Several copies of one send may be shed, and one may be after another was accepted.
        if tx.answer.is_none() && !std::mem::replace(&mut tracked.is_pausing, true) {
            let pause = backoff::pause(self.clients, tx.sender, tx.times_shed);
            self.timers.set(shed + pause, Task::SendShed { tx: id, shed });
        }
    }

    /// The generator settles each send that got no definite answer, unless its wallet repeats it.
    pub(super) fn receive_stock(&mut self, history: &mut History, now: Time) -> Vec<Heard<B256>> {
        let mut sends = Vec::new();
        let Some(stock) = &mut self.stock else { return sends };
        stock.read(history, now);
        for StockSend { tx: call, node, at, answer, is_repeated } in stock.receive(history) {
            // Each copy of a stock wallet's is counted as it ends.
            let is_shed_again =
                is_repeated && matches!(&answer, Err(Failure::Rpc(it)) if it.is_shed());
            let under_way = &mut self.tracked[call as usize].under_way;
            *under_way = under_way.saturating_add((!is_shed_again).into());
            let result = match answer {
                Ok(hash) => Ok(hash),
                Err(_) if is_shed_again => {
                    let Tx { copies, times_shed, .. } = &mut history.txs[call as usize];
                    (*copies, *times_shed) =
                        (copies.saturating_add(1), times_shed.saturating_add(1));
                    history.resent_after_shed.insert(call, at);
                    continue;
                }
                Err(Failure::Rpc(error)) if !is_repeated && self.sends.is_definite(&error) => {
                    Err(error)
                }
                Err(failure) => {
                    if is_repeated {
                        let copies = &mut history.txs[call as usize].copies;
                        *copies = copies.saturating_add(1);
                    } else {
                        self.sends.push(call, Some(node));
                    }
                    sends.push(Heard::Nothing { call, doubt: !matches!(failure, Failure::Unsent) });
                    continue;
                }
            };
            sends.push(Heard::Answer { call, node, asked: at, at, result });
        }
        sends
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::{
        client::Endpoints,
        history::{Clock, Payment},
        workload::Clients,
    };

    /// The nonce of a wallet's second payment, once two copies of its first have left and these have come back.
    fn next_nonce(heard: impl IntoIterator<Item = Heard<B256>>) -> u64 {
        let rpc = Endpoints::new(reqwest::Client::new(), &["http://127.0.0.1:1".into()]).unwrap();
        let mut history = History { nonces: vec![0], ..History::default() };
        let (rpc, rng) = (Arc::new(rpc), SmallRng::seed_from_u64(1));
        let mut wallets = Wallets::new((&rpc, Clock::start()), Clients::Impatient, &history, rng);
        let (payment, times) = ((0, Payment::Native { to: 0 }), (Time::MIN, Time::MIN));
        wallets.pay(&mut history, payment, times, false);
        wallets.tracked[0].under_way = 2;
        wallets.hear_of_sends(&mut history, Vec::from_iter(heard), Time::MIN);
        wallets.pay(&mut history, payment, times, false);
        history.txs[1].nonce
    }

    #[tokio::test]
    async fn a_shed_sends_nonce_is_signed_again_only_when_no_copy_is_in_doubt() {
        let shed = || {
            let result = Err(RpcError::turned_away().into());
            Heard::Answer { call: 0, node: 0, asked: Time::MIN, at: Time::MIN, result }
        };
        let nothing = |doubt| Heard::Nothing { call: 0, doubt };
        assert_eq!(next_nonce([nothing(true), shed()]), 1);
        assert_eq!(next_nonce([Heard::Overdue { call: 0 }, shed()]), 1);
        assert_eq!(next_nonce([shed(), nothing(true)]), 1);
        assert_eq!(next_nonce([Heard::Overdue { call: 0 }, shed(), shed()]), 0);
        assert_eq!(next_nonce([nothing(false), shed()]), 0);
    }
}
