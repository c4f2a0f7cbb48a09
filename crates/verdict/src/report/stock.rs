//! Which kind of wallet a run used, and what its stock clients saw.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::Spread;
use crate::{
    history::{Found, History, Payment, Step, Time, Traffic},
    workload::{StockWallets, Workload},
};

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct WalletFigures {
    /// Transactions that the generator sent in its own batches.
    pub batched: usize,
    /// Those that stock wallets sent.
    pub stock: usize,
    #[serde(flatten)]
    pub kind: StockWallets,
    pub calls_per_payment: f64,
    pub bytes_per_payment: f64,
    /// The most that any one payment downloaded.
    pub most_bytes: u64,
    pub threw: Thrown,
    /// Of stock wallets and readers together.
    pub failed_calls: usize,
    /// From a payment's scheduled time until its wallet has connected, filled it and had it accepted.
    pub prepare_and_send: Spread,
    pub balance_reads: Spread,
    pub receipt_reads: Spread,
}

/// For how many payments viem threw, by the step at which it first did.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Thrown {
    pub prepare: usize,
    pub send: usize,
    pub wait: usize,
}

impl WalletFigures {
    pub fn new(workload: &Workload, history: &History) -> Self {
        let total = |part: fn(&Traffic) -> u64| -> u64 {
            history.stock_payments.iter().map(|payment| part(&payment.traffic)).sum()
        };
        let mean = |part| total(part) as f64 / history.stock_payments.len().max(1) as f64;
        let reads = |are_of_balances: bool| {
            let reads = history.reads.iter();
            let wanted =
                reads.filter(|it| matches!(it.found, Found::Balance(..)) == are_of_balances);
            wanted.map(|read| read.answered - read.scheduled).collect()
        };
        let sent = history.stock_payments.iter().map(|it| history.tx(it.tx));
        let accepted = sent
            .filter_map(|tx| Some(tx.accepted_at().filter(|at| *at < Time::MAX)? - tx.scheduled));
        let [prepare, send, wait] = [Step::Prepare, Step::Send, Step::Wait]
            .map(|step| history.stock_payments.iter().filter(|it| it.threw == Some(step)).count());
        let paid = history.txs.iter().filter(|tx| tx.payment != Payment::Deployment).count();
        Self {
            threw: Thrown { prepare, send, wait },
            most_bytes: history.stock_payments.iter().map(|it| it.traffic.bytes).max().unwrap_or(0),
            prepare_and_send: accepted.collect(),
            batched: paid - history.stock_payments_begun,
            stock: history.stock_payments_begun,
            kind: workload.stock,
            calls_per_payment: mean(|it| it.calls.into()),
            bytes_per_payment: mean(|it| it.bytes),
            failed_calls: total(|it| it.failed_calls.into()) as usize + history.failed_reads,
            balance_reads: reads(true),
            receipt_reads: reads(false),
        }
    }
}

impl Display for WalletFigures {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "Wallets: {} transactions in the generator's own batches", self.batched)?;
        if self.stock > 0 {
            let StockWallets { client, wallets_per_connection, tls, .. } = self.kind;
            let secured = if tls { " with TLS" } else { "" };
            write!(
                f,
                ", and {} from stock wallets ({client}, {wallets_per_connection} to a connection{secured}) \
                 at {:.1} calls and {:.1} kB each",
                self.stock,
                self.calls_per_payment,
                self.bytes_per_payment / 1e3,
            )?;
        }
        if self.failed_calls > 0 {
            write!(f, "; {} calls of stock clients failed", self.failed_calls)?;
        }
        let Thrown { prepare, send, wait } = self.threw;
        if prepare + send + wait > 0 {
            write!(
                f,
                "; viem threw for {prepare} before sending, {send} in sending and {wait} in waiting"
            )?;
        }
        Ok(())
    }
}
