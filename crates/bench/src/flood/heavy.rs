//! Floods of heavy work, and an honest bank's bulk payouts.

use std::{ops::Range, time::Duration};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, TxKind, U64, U256, hex, keccak256};
use alloy_sol_types::SolCall;
use futures::{FutureExt, StreamExt};
use kestrel_protocol::apps;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{BATCHES_PER_S, Flooder, beats};
use crate::{client::CallError, history::Receipt, play::dev_address};

/// How often a flood reads its nonces again, since refusals free them.
const NONCE_READ_BEATS: u64 = 5 * BATCHES_PER_S as u64;
const PAYOUTS: u64 = 50;
const PAYEES: u64 = 400;
const NEW_PAYEE_GAS: u64 = 37_000;
const POLL: Duration = Duration::from_millis(250);

/// The generator of BLS12-381's G1, which is a well-formed commitment and proof, and its versioned hash.
const POINT: [u8; 48] = hex!(
    "97f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905"
    "a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"
);
const POINT_HASH: [u8; 32] =
    hex!("01cf478a431837728dcec3461f4f53b8749cdc4e03496dcaed459dea82b82eb8");

/// Creation code that checks a KZG proof, the slowest operation for its gas, while gas lasts.
/// Unpaid, it then burns cash, so that it is refused.
fn slowest(is_paid: bool, salt: B256) -> Vec<u8> {
    let end = if is_paid { hex!("0000") } else { hex!("30ff") };
    let scalar = (U256::from_be_bytes(keccak256(salt).0) >> 3usize).to_be_bytes::<32>();
    let program = [
        &hex!("60c0 80 38 03 5f 39")[..], // memory[..192] = the end of the code
        &hex!("5b"),                      // LOOP:
        &hex!("5f5f 60c0 5f 600a 61c350 fa 50"), //   call the precompile with 50,000 gas
        &hex!("61ea60 5a 11 6007 57"),    // again while 60,000 gas are left
        &end,
    ];
    [&program.concat()[..], &POINT_HASH, &scalar, &scalar, &POINT, &POINT].concat()
}

impl Flooder<'_> {
    /// Its wallets take turns. Unpaid transactions all have their wallet's next nonce, so each runs.
    pub(super) async fn send_heavy(&self, is_paid: bool) {
        let (flood, per_s) = (self.heavy, self.per_s);
        let addresses =
            Vec::from_iter((self.wallet..).take(flood.wallets as usize).map(dev_address));
        let Ok(nonces) = self.pending_nonces(&addresses).await else {
            return self.count("could not read its nonces");
        };
        let (nonces, addresses) = (&Mutex::new(nonces), &addresses);
        let call = |(index, serial): (u64, u64)| {
            let wallet = serial % u64::from(flood.wallets);
            let nonce = &mut nonces.lock()[wallet as usize];
            let input = slowest(is_paid, self.unique(serial)).into();
            let (to, value, gas_limit) = (TxKind::Create, U256::ONE, flood.gas.into());
            let tx = TxEip1559 { to, value, gas_limit, input, ..self.blank(*nonce) };
            *nonce += u64::from(is_paid);
            self.signed(index, self.wallet + wallet, &tx)
        };
        let send = |(turn, serials): (u64, Range<u64>)| async move {
            self.send(turn as usize, (0..).zip(serials).map(call).collect()).await;
            if is_paid
                && (turn + 1) % NONCE_READ_BEATS == 0
                && let Ok(read) = self.pending_nonces(addresses).await
            {
                *nonces.lock() = read;
            }
        };
        beats(60 * per_s).for_each_concurrent(None, send).boxed().await;
    }

    async fn pending_nonces(&self, wallets: &[Address]) -> Result<Vec<u64>, CallError> {
        let params = |wallet: &Address| json!([wallet, "pending"]);
        let read = self.api.rpc.read_each::<_, U64>("eth_getTransactionCount", wallets, params);
        Ok(read.await?.into_iter().map(|nonce| nonce.unwrap_or_default().to()).collect())
    }

    /// Makes its calls at once, and counts how each ended and how many payees have their coin.
    pub(super) async fn pay_out(&self) -> Result<(), CallError> {
        let first = self.pending_nonces(&[dev_address(self.wallet)]).await?[0];
        let payee = |number| Address::from_word(keccak256(self.unique(number)));
        let payees = Vec::from_iter((0..PAYOUTS * PAYEES).map(payee));
        let call = |(index, payees): (u64, &[Address])| {
            let input = apps::payAllCall { payees: payees.to_vec() }.abi_encode().into();
            let (to, value) = (apps::BULK_PAYER.into(), U256::from(PAYEES));
            let gas_limit = 100_000 + PAYEES * NEW_PAYEE_GAS;
            let tx = TxEip1559 { to, value, gas_limit, input, ..self.blank(first + index) };
            self.signed(index, self.wallet, &tx)
        };
        let calls: Vec<Value> = (0..).zip(payees.chunks(PAYEES as usize)).map(call).collect();
        let hash = |call: &Value| {
            keccak256(
                hex::decode(call["params"][0].as_str().expect("it is hex")).expect("it is hex"),
            )
        };
        let (hashes, sent_at) = (Vec::from_iter(calls.iter().map(hash)), self.api.clock.now());
        self.send(0, calls).await;
        let receipts: Vec<Receipt> = loop {
            sleep(POLL).await;
            if let Some(all) = self.api.receipts(&hashes).await?.into_iter().collect() {
                break all;
            }
        };
        let waited_s = (self.api.clock.now() - sent_at).as_secs_f64();
        self.count(&format!("all were final after {waited_s:.1} s"));
        for receipt in receipts {
            let ended = if receipt.status == 1 { "paid" } else { "reverted" };
            self.count(receipt.refusal_reason.map_or(ended, |reason| reason.code()));
        }
        let latest = |payee: &Address| json!([payee, "latest"]);
        for balance in self.api.rpc.read_each::<_, U256>("eth_getBalance", &payees, latest).await? {
            self.count(if balance == Some(U256::ONE) {
                "a payee has its coin"
            } else {
                "a payee has none"
            });
        }
        Ok(())
    }
}
