//! Reads hundreds of wallets' balances in one `eth_call`, with nothing deployed.
//!
//! The call creates a contract, and its "code" is the answer: one word for each address that
//! follows the program, with the native balance in the high half and the token's in the low half.

use alloy_primitives::{Address, Bytes, hex};
use futures::{StreamExt, TryStreamExt};
use serde_json::json;

use super::{CallError, Endpoints};
use crate::history::WalletBalance;

/// The answer must fit Ethereum's limit of 24,576 bytes of code.
const WALLETS_PER_CALL: usize = 750;
const CALLS_AT_ONCE: usize = 16;

fn program(token: Address, wallets: &[Address]) -> Vec<u8> {
    const LOOP: u8 = 11;
    let mut code = [
        &hex!("6370a08231 5f 52")[..], // memory[28..32] = balanceOf's selector
        &hex!("6060 6000"),            // out = 96; at = the program's length, set below
        &hex!("5b"),                   // LOOP:
        &hex!("6014 81 602c 39"),      //   memory[44..64] = code[at..at + 20]
        &hex!("6020 6040 6024 601c 73"), //   memory[64..96] = the reply to memory[28..64]
        token.as_slice(),              //     from the token
        &hex!("5a fa 50"),             //     by a static call
        &hex!("6040 51"),              //   word = that reply
        &hex!("6020 51 31 6080 1b 17"), //     | the native balance << 128
        &hex!("82 52"),                //   memory[out..] = word
        &hex!("90 6020 01 90 6014 01"), //   out += 32; at += 20
        &[0x80, 0x38, 0x11, 0x60, LOOP, 0x57], // again while code is left
        &hex!("50 6060 90 03 6060 f3"), // return memory[96..out]
    ]
    .concat();
    code[usize::from(LOOP) - 1] = code.len() as u8;
    code.extend(wallets.iter().flat_map(|wallet| wallet.0));
    code
}

async fn read_some(
    rpc: &Endpoints,
    token: Address,
    wallets: &[Address],
) -> Result<Vec<WalletBalance>, CallError> {
    let call = json!([{"data": hex::encode_prefixed(program(token, wallets))}, "latest"]);
    let words: Bytes = rpc.read(None, "eth_call", call).await?;
    if words.len() != wallets.len() * 32 {
        return Err(CallError::Garbled("eth_call returned too few balances".into()));
    }
    let halves = words.as_chunks().0.as_chunks().0.iter();
    let balance = |&[native, token]: &[[u8; 16]; 2]| WalletBalance {
        native: u128::from_be_bytes(native),
        token: u128::from_be_bytes(token),
    };
    Ok(halves.map(balance).collect())
}

pub async fn read(
    rpc: &Endpoints,
    token: Address,
    wallets: &[Address],
) -> Result<Vec<WalletBalance>, CallError> {
    let calls: Vec<_> =
        wallets.chunks(WALLETS_PER_CALL).map(|some| read_some(rpc, token, some)).collect();
    futures::stream::iter(calls).buffered(CALLS_AT_ONCE).try_concat().await
}
