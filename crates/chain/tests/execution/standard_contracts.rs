//! The contracts that Ethereum's tools expect, on a new chain and after the upgrade to version 4.

use alloy_primitives::{Address, B256, U256, address, b256, hex};
use alloy_sol_types::{SolCall, sol};
use kestrel_chain::testing::{self, unsigned};
use kestrel_chain::{Block, CallRequest, ExecutorKind, PendingBlock, StateView, genesis_block};
use kestrel_protocol::genesis::GenesisAccount;
use kestrel_protocol::{Amendment, Answer};

use crate::harness::*;

const DEPLOYER: Address = address!("0x4e59b44847b379578588920cA78FbF26c0B4956C");
const SAFE_FACTORY: Address = address!("0x914d7Fec6aaC8cd542e72Bca78B30650d45643d7");
const CREATEX: Address = address!("0xba5Ed099633D3B313e4D5F7bdc1305d3c28ba5Ed");
const MULTICALL: Address = address!("0xcA11bde05977b3631167028862bE2a173976CA11");
const ENTRY_POINT_07: Address = address!("0x0000000071727De22E5E9d8BAf0edAc6f37da032");
const ENTRY_POINT_08: Address = address!("0x4337084D9E255Ff0702461CF8895CE9E3b5Ff108");

sol! {
    function eip712Domain() returns (bytes1, string, string, uint256 chainId, address, bytes32, uint256[]);
}

/// These are part of the protocol, so no update of a dependency may change one.
fn assert_installed(block: &Block) {
    let factory = b256!("2fa86add0aed31f33a762c9d88e807c475bd51d0f52bd0955754b2608f7e4989");
    let expected = [
        (DEPLOYER, factory),
        (SAFE_FACTORY, factory),
        (CREATEX, b256!("bd8a7ea8cfca7b4e5f5041d7d4b17bc317c5ce42cfbc42066a00cf26b43eb53f")),
        (MULTICALL, b256!("d5c15df687b16f2ff992fc8d767b4216323184a2bbc6ee2f9c398c318e770891")),
        (ENTRY_POINT_07, b256!("8db5ff695839d655407cc8490bb7a5d82337a86a6b39c3f0258aa6c3b582fc58")),
        (
            ENTRY_POINT_07.create(1),
            b256!("283c9d14378f5f4c4e24045b87d621d48443fa5b4af7dd7180a599b3756a7689"),
        ),
        (ENTRY_POINT_08, b256!("82678cce428b4511baa54ce9b5c4ead3630cd4091b04eec1216d17d9ea34c4db")),
        (
            ENTRY_POINT_08.create(1),
            b256!("c69a1b3a000d570bc86eb096ee63a9014a17951ad616d720882ec61432b00fcf"),
        ),
    ];
    assert_eq!(expected.map(|(address, _)| (address, block.account(address).code_hash)), expected);
}

/// The next block, with an amendment to version 4.
pub fn amended(chain: &Harness, mut pending: PendingBlock) -> PendingBlock {
    let amendment = Some(Amendment::new(4, chain.params.clone()));
    chain.run(&mut pending, usize::MAX, |_, question| match chain.answer(question) {
        Answer::End { end_ms, .. } => Some(Answer::End { end_ms, amendment: amendment.clone() }),
        other => Some(other),
    });
    pending
}

#[test]
fn a_new_chain_has_them_from_block_0_made_for_its_own_id() {
    assert_installed(&Harness::under(4, WALLETS.to_vec(), |_| {}).head);
    let other = Harness::under(4, WALLETS.to_vec(), |params| params.chain_id = 99);
    let data = eip712DomainCall {}.abi_encode().into();
    let request = CallRequest { to: Some(ENTRY_POINT_08), data, ..CallRequest::default() };
    let output = kestrel_chain::call(&other.params, &*other.head, &request).unwrap().output;
    assert_eq!(eip712DomainCall::abi_decode_returns(&output).unwrap().chainId, U256::from(99));
}

#[test]
fn the_upgrade_installs_them_before_its_first_transaction_and_keeps_their_coins() {
    let (mut chain, (alice, _)) = (Harness::under(3, WALLETS.to_vec(), |_| {}), alice_and_bob());
    chain.send(alice.pay(0, MULTICALL, 5));
    assert!(!chain.block().account(MULTICALL).has_code());

    // It makes a contract whose code is one `STOP`.
    let (salt, initcode) = (B256::repeat_byte(7), hex!("60015ff3"));
    chain.send(alice.sign(unsigned(1, DEPLOYER.into(), 0, [&salt[..], &initcode].concat())));
    chain.cut();
    let on_reference = PendingBlock::on(ExecutorKind::Reference, chain.head.clone());
    let on_reference = amended(&chain, on_reference).seal();
    let block = chain.commit(amended(&chain, chain.pending()).seal());
    assert_same(&block, &on_reference);
    assert_installed(&block);
    assert_eq!(block.account(MULTICALL).balance, U256::from(5));
    assert!(block.account(DEPLOYER.create2_from_code(salt, initcode)).has_code());

    // A later amendment resets nothing.
    chain.cut();
    assert_eq!(amended(&chain, chain.pending()).seal().state.root(), block.state.root());
}

#[test]
fn an_upgrade_that_is_taken_back_takes_them_with_it() {
    let mut chain = Harness::under(3, WALLETS.to_vec(), |_| {});
    chain.send(WALLETS[0].pay(0, MULTICALL, 5));
    chain.cut();
    for kind in [ExecutorKind::Fast, ExecutorKind::Reference] {
        let mut pending = amended(&chain, PendingBlock::on(kind, chain.head.clone()));
        assert!(pending.account(MULTICALL).has_code());
        pending.rewind_to_entry(0);
        chain.fill(&mut pending);
        assert_same(&pending.seal(), &chain.build().seal());
    }
}

#[test]
fn a_genesis_keeps_its_own_code_at_one_of_their_addresses() {
    let (mut genesis, _) = testing::genesis_of_version(4, testing::params(), &[]);
    let own = GenesisAccount { code: hex!("00").into(), ..GenesisAccount::default() };
    genesis.accounts.insert(MULTICALL, own.clone());
    assert_eq!(genesis_block(&genesis, &[]).unwrap().code(MULTICALL), own.code);
}
