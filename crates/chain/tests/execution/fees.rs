//! The base fee, and its way back to the operator.

use alloy_consensus::TxEip1559;
use alloy_eips::eip1559::BaseFeeParams;
use alloy_primitives::{TxKind, U256};
use kestrel_chain::StateView;
use kestrel_chain::testing::{BALANCE, OPERATOR, unsigned};
use kestrel_protocol::genesis::BASE_FEE;

use crate::harness::*;

const GWEI: u64 = 1_000_000_000;

#[test]
fn a_sender_pays_the_base_fee_and_its_tip_up_to_its_cap() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    for (wallet, max_fee_per_gas) in [(alice, 3 * u128::from(GWEI)), (bob, GWEI.into())] {
        let tx = unsigned(0, WALLETS[2].address.into(), 0, Vec::new());
        chain.send(wallet.sign(TxEip1559 { max_fee_per_gas, ..tx }));
    }
    let block = chain.block();
    let left = |price: u64| U256::from(BALANCE - u128::from(21_000 * price));
    assert_eq!([alice, bob].map(|it| balance(&block, it)), [left(GWEI + BASE_FEE), left(GWEI)]);
    assert_eq!(block.manifest.v2().unwrap().unpaid_fees, 42_000 * BASE_FEE);
}

#[test]
fn burnt_fees_reach_the_operator_in_whole_gwei_and_the_base_fee_never_moves() {
    let mut chain = Harness::with(|params| params.limits.block_gas = 6 << 24);
    let (mut gas, mut paid) = (0, Vec::new());
    for nonce in 0..3 {
        for wallet in &WALLETS[..6] {
            let tx = unsigned(nonce, TxKind::Create, 0, vec![0xfe]);
            chain.send(wallet.sign(TxEip1559 { gas_limit: 1 << 24, ..tx }));
        }
        for block in [chain.block(), chain.block()] {
            gas += block.header.gas_used;
            paid.push(block.withdrawal.map(|withdrawal| (withdrawal.address, withdrawal.amount)));
            let unpaid = block.manifest.v2().unwrap().unpaid_fees;
            assert_eq!(block.account(OPERATOR).balance, U256::from(gas * GWEI - unpaid));
            assert_eq!(block.header.next_block_base_fee(BaseFeeParams::ethereum()), Some(BASE_FEE));
        }
    }
    // Each full block burns 0.7 gwei.
    assert_eq!(gas, 3 * chain.params.limits.block_gas);
    assert_eq!(paid, [None, None, Some((OPERATOR, 1)), None, Some((OPERATOR, 1)), None]);
}
