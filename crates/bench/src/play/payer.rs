//! One payment by a stock wallet: what its program does around [`viem`]'s actions.
//!
//! It asks for its nonce and gas as viem does, and the checker reads the answer. But it signs with the
//! generator's own, since arrivals are open loop and a sender may have several under way.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U128, hex, keccak256};
use kestrel_protocol::TxHash;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::{
    stock::{Common, StockNews, StockSend},
    viem::{self, Waiting},
    wallets::Signed,
};
use crate::{
    client::{Answered, Failure, RECEIPT, RpcError, StockClient},
    history::{Receipt, Step, StockPayment, Time, TxId},
    workload::StockClientKind,
};

/// How long the programs of the wallet guide wait before they send, or ask for a receipt, again.
pub const GUIDES_PAUSE: Duration = Duration::from_secs(1);
/// What the manual tells users of `sendTransactionSync` to set, for the call and for the transport.
const SYNC_TIMEOUT: Duration = Duration::from_secs(55);
const SYNC_PATIENCE: Duration = Duration::from_secs(60);

pub struct Payer {
    common: Arc<Common>,
    client: StockClient,
    payment: StockPayment,
    /// Whether it sends the same bytes until it has a clear answer.
    resends: bool,
    signed: mpsc::Sender<Signed>,
}

/// What a send leaves to do.
enum Sent {
    Nothing,
    /// Wait for the receipt.
    Accepted,
    /// viem goes on waiting by itself, for so long.
    NotYetFinal(Duration),
}

impl Payer {
    pub fn new(common: Arc<Common>, tx: TxId, resends: bool, signed: mpsc::Sender<Signed>) -> Self {
        let client =
            StockClient::wallet(common.balancer.clone(), common.clock, common.settings.url);
        Self { common, client, payment: StockPayment::new(tx), resends, signed }
    }

    /// `signer` is the development wallet's number and address.
    pub async fn run(mut self, (wallet, from): (u32, Address), tx: Box<TxEip1559>) {
        self.client = self.client.with_token(self.common.tokens.wallets(wallet));
        let reads = self.common.settings.reads_per_payment;
        self.read_balance(from, reads / 2).await;
        let prepared = viem::prepare(&self.client, from, &tx, &mut self.payment.filled).await;
        let mut raw = Vec::new();
        self.common.signer.sign(wallet.into(), &tx, &mut raw);
        let hash = keccak256(&raw);
        self.signed.send(vec![(self.payment.tx, hash)]).ok();
        match prepared {
            Ok(()) => self.pay(format!(r#""{}""#, hex::encode_prefixed(raw)), hash).await,
            Err(failure) => self.give_up(&failure),
        }
        if self.payment.receipt.is_some() {
            self.read_balance(from, reads - reads / 2).await;
        }
        let (traffic, mishaps) = self.client.finish();
        self.common.tell(StockNews::Paid(StockPayment { traffic, ..self.payment }, mishaps));
    }

    async fn read_balance(&self, of: Address, times: u32) {
        for _ in 0..times {
            self.client
                .read::<U128>("eth_getBalance", &format!(r#""{of:#x}","latest""#))
                .await
                .ok();
        }
    }

    /// viem has nothing to sign. If a node said that the payment itself would fail, the generator sends
    /// it all the same, so that the chain's own reason is recorded and checked.
    fn give_up(&mut self, failure: &Failure) {
        self.payment.threw = Some(Step::Prepare);
        let answer = match failure {
            Failure::Rpc(error) if error.is_verdict() || viem::is_revert(error) => Failure::Unsent,
            _ => Failure::Rpc(RpcError::turned_away().into()),
        };
        self.report(self.common.clock.now(), Err(answer), false);
    }

    async fn pay(&mut self, raw: String, hash: TxHash) {
        let waiting = match self.send(&raw, hash).await {
            Sent::Nothing => return,
            Sent::Accepted => Waiting::USUAL,
            Sent::NotYetFinal(left) => Waiting { timeout: left, checks_replacement: false },
        };
        let hash = format!(r#""{hash}""#);
        if Box::pin(viem::wait(&self.client, &hash, waiting, &mut self.payment)).await.is_some() {
            return;
        }
        // The guide says that only a receipt ends the wait.
        self.payment.threw.get_or_insert(Step::Wait);
        while !self
            .client
            .read(RECEIPT, &hash)
            .await
            .is_ok_and(|it| viem::record(&mut self.payment, it))
        {
            sleep(GUIDES_PAUSE).await;
        }
    }

    /// viem never repeats a send, so only the program around it can. The run's end bounds its tries.
    async fn send(&mut self, raw: &str, hash: TxHash) -> Sent {
        loop {
            let (answer, sent) = match self.common.settings.client {
                StockClientKind::Viem => {
                    let answer = self.client.call("eth_sendRawTransaction", raw).await;
                    (answer.map(|it| it.result), Sent::Accepted)
                }
                StockClientKind::ViemSync => self.send_and_wait(raw, hash).await,
            };
            let now = self.common.clock.now();
            let Err(failure) = &answer else {
                // A synchronous answer does not say when it was accepted.
                self.report(
                    if matches!(sent, Sent::Accepted) { now } else { Time::MAX },
                    answer,
                    false,
                );
                return sent;
            };
            self.payment.threw.get_or_insert(Step::Send);
            let (is_accepted, is_clear) = match failure {
                Failure::Rpc(error) => (error.was_accepted_before(), error.is_verdict()),
                _ => (false, false),
            };
            let is_repeated = self.resends && !is_accepted && !is_clear;
            self.report(now, answer, is_repeated);
            if !is_repeated {
                return if is_accepted { Sent::Accepted } else { Sent::Nothing };
            }
            sleep(GUIDES_PAUSE).await;
        }
    }

    async fn send_and_wait(
        &mut self,
        raw: &str,
        hash: TxHash,
    ) -> (Result<Option<B256>, Failure>, Sent) {
        let (method, began) = ("eth_sendRawTransactionSync", Instant::now());
        let params = format!("{raw},{}", SYNC_TIMEOUT.as_millis());
        match self.client.call_within::<Receipt>(SYNC_PATIENCE, method, &params).await {
            Ok(Answered { result, at, .. }) => {
                self.payment.receipt = result.map(|receipt| (at, receipt));
                (Ok(result.map(|_| hash)), Sent::Nothing)
            }
            Err(Failure::Rpc(error)) if error.code == RpcError::NOT_FINAL => {
                let left = SYNC_TIMEOUT.saturating_sub(began.elapsed());
                (Ok(B256::deserialize(&error.data).ok()), Sent::NotYetFinal(left))
            }
            Err(failure) => (Err(failure), Sent::Nothing),
        }
    }

    fn report(&self, at: Time, answer: Result<Option<B256>, Failure>, is_repeated: bool) {
        let (tx, node) = (self.payment.tx, self.client.node());
        self.common.tell(StockNews::Sent(StockSend { tx, node, at, answer, is_repeated }));
    }
}
