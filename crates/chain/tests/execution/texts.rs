//! A payment's texts, which protocol version 4 takes in any language.

use alloy_primitives::{B256, Bytes, U256, b256};
use alloy_sol_types::{SolCall, SolValue};
use kestrel_chain::testing::unsigned;
use kestrel_chain::{CallRequest, ExecutorKind, PendingBlock, StateView, call};
use kestrel_protocol::gateway::{self, MAX_DETAIL_BYTES, withdrawForCall};

use crate::harness::*;
use crate::standard_contracts::amended;

/// A call of `withdrawFor` whose texts may be any bytes.
fn input(id: u8, reference: &[u8], beneficiary: &[u8]) -> Vec<u8> {
    let [reference, beneficiary] = [reference, beneficiary].map(Bytes::copy_from_slice);
    let terms = (B256::with_last_byte(id), LIVE, "bank-02", reference, beneficiary);
    [&withdrawForCall::SELECTOR[..], &terms.abi_encode_params()].concat()
}

fn is_taken(chain: &Harness, input: Vec<u8>) -> bool {
    let (from, to, value) = (WALLETS[0].address, Some(gateway::ADDRESS), U256::ONE);
    let request = CallRequest { from, to, value, data: input.into(), ..CallRequest::default() };
    call(&chain.params, &*chain.head, &request).is_ok()
}

#[test]
fn the_gateway_takes_exactly_the_utf_8_that_has_no_control_character() {
    let chain = Harness::under(4, WALLETS.to_vec(), |_| {});
    let check = |text: &[u8]| {
        let is_text = str::from_utf8(text).is_ok_and(|text| !text.contains(char::is_control));
        let expected = is_text && text.len() <= MAX_DETAIL_BYTES;
        assert_eq!(is_taken(&chain, input(0, text, b"")), expected, "{text:x?}");
    };
    // Each edge of a range in the standard's table, from both sides.
    let seconds = [0x1f, 0x7f, 0x80, 0x8f, 0x90, 0x9f, 0xa0, 0xbf, 0xc0];
    let ends: [&[u8]; 6] = [b"", b"\x80", b"\xbf\xbf", b"\xc0", b"\x80\x7f", b"\x80\x80\x80"];
    for first in 0..=u8::MAX {
        check(&[0xc3, 0xbc, first]);
        for second in seconds.into_iter().filter(|_| first >= 0xbf) {
            ends.iter().for_each(|end| check(&[&[first, second], *end].concat()));
        }
    }
    for text in ["ü".repeat(70), "ü".repeat(70) + "x", "x".repeat(141), "山田 太郎 🦅".into()]
    {
        check(text.as_bytes());
    }
    assert!(!is_taken(&chain, input(0, b"", b"M\xfcller")));
}

#[test]
fn the_upgrade_replaces_the_gateways_code_and_keeps_what_it_remembers() {
    let (mut chain, (alice, _)) = (Harness::under(3, WALLETS.to_vec(), |_| {}), alice_and_bob());
    let pay = |nonce, id, name: &str| {
        alice.sign(unsigned(nonce, gateway::ADDRESS.into(), 1, input(id, b"", name.as_bytes())))
    };
    chain.send(pay(0, 0, "Miller"));
    chain.send(pay(1, 1, "Müller"));
    let before = chain.block();
    assert_eq!(before.legs.len(), 1);
    assert_eq!(
        before.account(gateway::ADDRESS).code_hash,
        b256!("8bd78e148ec116c214ac7dc7f989ad94693089e0ecb8b35553f8f53a20405dad")
    );

    chain.send(pay(2, 0, "Miller"));
    chain.send(pay(3, 1, "Jürgen Müller"));
    chain.cut();
    let on_reference = PendingBlock::on(ExecutorKind::Reference, chain.head.clone());
    let on_reference = amended(&chain, on_reference).seal();
    let block = chain.commit(amended(&chain, chain.pending()).seal());
    assert_same(&block, &on_reference);
    let [paid] = &block.legs[..] else { panic!("the first ID is still remembered") };
    assert_eq!(paid.legs[0].details.as_ref().unwrap().beneficiary, "Jürgen Müller");
    let running_hash = |state: &dyn StateView| {
        B256::from(state.storage(gateway::ADDRESS, gateway::RUNNING_HASH_SLOT))
    };
    assert_eq!(running_hash(&*block), paid.legs[0].fold(running_hash(&*before)));
}
