//! Floods of heavy work.

use std::ops::Range;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, TxKind, U64, U256, hex, keccak256};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde_json::json;

use super::{BATCHES_PER_S, Flooder, beats};
use crate::{client::CallError, play::dev_address};

/// How often a flood reads its nonces again, since refusals free them.
const NONCE_READ_BEATS: u64 = 5 * BATCHES_PER_S as u64;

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

    pub(super) async fn pending_nonces(&self, wallets: &[Address]) -> Result<Vec<u64>, CallError> {
        let params = |wallet: &Address| json!([wallet, "pending"]);
        let read = self.api.rpc.read_each::<_, U64>("eth_getTransactionCount", wallets, params);
        Ok(read.await?.into_iter().map(|nonce| nonce.unwrap_or_default().to()).collect())
    }
}
