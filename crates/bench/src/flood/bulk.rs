//! An honest bank that pays 20,000 new wallets at once.

use std::time::Duration;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256, hex, keccak256};
use alloy_sol_types::SolCall;
use kestrel_protocol::apps;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{Abuse, Flooder};
use crate::{client::CallError, history::Receipt, play::dev_address};

const PAYEES: u64 = 20_000;
const PAYEES_PER_CALL: u64 = 400;
const NEW_PAYEE_GAS: u64 = 37_000;
/// The most that ethers puts in a batch.
const BATCH_CALLS: u64 = 100;
const POLL: Duration = Duration::from_millis(50);

impl Flooder<'_> {
    /// Sends in nonce order, and counts how each ended and how many payees have their coin.
    pub(super) async fn pay_in_bulk(&self) -> Result<(), CallError> {
        let first = self.pending_nonces(&[dev_address(self.wallet)]).await?[0];
        let payee = |number| Address::from_word(keccak256(self.unique(number)));
        let payees = Vec::from_iter((0..PAYEES).map(payee));
        let each = if self.abuse == Abuse::Payouts { PAYEES_PER_CALL } else { 1 };
        let call = |(index, payees): (u64, &[Address])| {
            self.signed(index % BATCH_CALLS, self.wallet, &self.paying(first + index, payees))
        };
        let calls: Vec<Value> = (0..).zip(payees.chunks(each as usize)).map(call).collect();
        let raw = |call: &Value| hex::decode(call["params"][0].as_str()?).ok();
        let hashes = Vec::from_iter(calls.iter().filter_map(raw).map(keccak256));

        let sent_at = self.api.clock.now();
        let waited_s = || (self.api.clock.now() - sent_at).as_secs_f64();
        for batch in calls.chunks(BATCH_CALLS as usize) {
            self.send(0, batch.to_vec()).await;
        }
        self.count(&format!("all were answered after {:.1} s", waited_s()));
        while self.api.receipts(&hashes[hashes.len() - 1..]).await?[0].is_none() {
            sleep(POLL).await;
        }
        self.count(&format!("all were final after {:.1} s", waited_s()));

        let ended = |it: Receipt| match it.refusal_reason {
            Some(reason) => reason.code(),
            None if it.status == 1 => "paid",
            None => "reverted",
        };
        for receipt in self.api.receipts(&hashes).await? {
            self.count(receipt.map_or("no receipt", ended));
        }
        let latest = |payee: &Address| json!([payee, "latest"]);
        for balance in self.api.rpc.read_each::<_, U256>("eth_getBalance", &payees, latest).await? {
            let is_paid = balance == Some(U256::ONE);
            self.count(if is_paid { "a payee has its coin" } else { "a payee has none" });
        }
        Ok(())
    }

    fn paying(&self, nonce: u64, payees: &[Address]) -> TxEip1559 {
        let tx = TxEip1559 { value: U256::from(payees.len()), ..self.blank(nonce) };
        if let [payee] = payees {
            return TxEip1559 { to: (*payee).into(), ..tx };
        }
        let input = apps::payAllCall { payees: payees.to_vec() }.abi_encode().into();
        let gas_limit = tx.gas_limit + payees.len() as u64 * NEW_PAYEE_GAS;
        TxEip1559 { to: apps::BULK_PAYER.into(), gas_limit, input, ..tx }
    }
}
