//! Ways to another's balance that filtering reads would leave open. Each works for an auditor.

use alloy_consensus::TxEip7702;
use alloy_eips::eip7702::Authorization;
use alloy_primitives::{TxKind, U256};
use kestrel_chain::testing::BALANCE;
use kestrel_rpc_types::limits::SHORTEST_HOLD;

use super::*;

const CREATE2_DEPLOYER: Address = address!("0x4e59b44847b379578588920cA78FbF26c0B4956C");

/// A creation, a call of the CREATE2 deployer, a payment to code from genesis, and a delegation.
fn spying_sends(party: Party) -> [SignedTx; 4] {
    let (wallet, code) = (party.wallet(), spying_code().to_vec());
    let leave = Authorization { chain_id: U256::ZERO, address: MULTICALL, nonce: 4 };
    let signature = wallet.sign_hash(leave.signature_hash());
    let plain = unsigned(3, TxKind::Create, 0, Vec::new());
    [
        wallet.sign(unsigned(0, TxKind::Create, 0, code.clone())),
        party.calls(1, CREATE2_DEPLOYER, [vec![0; 32], code].concat()),
        wallet.pay(2, SPY, 1),
        wallet.sign(TxEip7702 {
            chain_id: CHAIN_ID,
            nonce: 3,
            gas_limit: plain.gas_limit,
            max_fee_per_gas: plain.max_fee_per_gas,
            max_priority_fee_per_gas: plain.max_fee_per_gas,
            to: Payer.address(),
            authorization_list: vec![leave.into_signed(signature)],
            ..Default::default()
        }),
    ]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_an_auditor_runs_code_of_its_own_choice_or_hands_in_anothers_bytes() {
    let chain = Chain::start().await;
    let front = chain.world.front("front-1", 1).await;
    let (auditor, secret) =
        (Auditor.at(&front), json!(alloy_primitives::B256::from(U256::from(BALANCE))));
    for tx in spying_sends(Auditor) {
        assert_eq!(reason(auditor.send(&tx).await), "ok");
    }
    chain.commit([]).await;
    for tx in &spying_sends(Auditor)[..3] {
        let receipt = auditor.call("eth_getTransactionReceipt", json!([tx.hash])).await.unwrap();
        assert_eq!(receipt["logs"][0]["data"], secret);
    }
    let (me, asking) = (Me.address(), getEthBalanceCall { owner: Other.address() }.abi_encode());
    let calls = [
        json!([{ "data": spying_code() }]),
        json!([{ "to": me }, "latest", { me.to_string(): { "code": spying_code() } }]),
        json!([{ "to": Auditor.address(), "data": Bytes::from(asking) }]),
    ];
    let cheque = Other.wallet().pay(0, me, 2 * BALANCE);
    let told = auditor.send(&cheque).await.unwrap_err();
    assert!(told["message"].as_str().unwrap().contains(&BALANCE.to_string()), "{told}");

    for caller in [Me.at(&chain.rpc), Me.at(&front)] {
        for params in &calls {
            assert_eq!(auditor.call("eth_call", params.clone()).await.as_ref(), Ok(&secret));
            assert_eq!(reason(caller.call("eth_call", params.clone()).await), "forbidden");
        }
        for tx in spying_sends(Me) {
            // An auditor that hands it in lends it no right, since the sender gets the receipt.
            assert_eq!(
                [caller.send(&tx).await, auditor.send(&tx).await].map(reason),
                ["not_allowed"; 2]
            );
            assert!(!chain.world.stores().has(tx.hash));
        }
        let payment = Other.wallet().pay(0, me, 1);
        assert_eq!(
            [caller.send(&cheque).await, caller.send(&payment).await].map(reason),
            ["forbidden"; 2]
        );
        assert!(!chain.world.stores().has(payment.hash));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_is_not_held_for_anothers_transaction_and_no_failure_tells_that_from_none() {
    let chain = Chain::start().await;
    let [known, unknown] = [1, 2].map(|amount| Other.wallet().pay(0, Third.address(), amount));
    Other.at(&chain.rpc).send(&known).await.unwrap();
    let me = Caller {
        url: format!("{}/wallet", chain.rpc.url.trim_end_matches('/')),
        ..Me.at(&chain.rpc)
    };
    let receipt = me.call("eth_getTransactionReceipt", json!([known.hash]));
    assert_eq!(tokio::time::timeout(SHORTEST_HOLD, receipt).await, Ok(Ok(Value::Null)));

    chain.world.stores().holds_log_end = true;
    let status = |tx: &SignedTx| me.call("kestrel_getTransactionStatus", json!([tx.hash]));
    let (of_known, of_unknown) = tokio::join!(status(&known), status(&unknown));
    assert!(of_unknown.is_err() && of_known == of_unknown, "{of_known:?} {of_unknown:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_forbidden_send_holds_back_none_of_its_batch() {
    let chain = Chain::start().await;
    let txs = [
        Other.wallet().pay(0, SPY, 1),
        Me.wallet().pay(0, SPY, 1),
        Me.wallet().pay(0, Payer.address(), 1),
    ];
    let batch =
        Vec::from_iter(txs.iter().map(|tx| request(0, "eth_sendRawTransaction", json!([tx.raw]))));
    let Caller { url, token, http, .. } = Me.at(&chain.rpc);
    let replies = http.post(url).bearer_auth(token).json(&batch).send().await.unwrap();
    let replies: [Value; 3] = replies.json().await.unwrap();
    let reasons = replies.map(|it| reason(it.get("error").cloned().map_or(Ok(Value::Null), Err)));
    assert_eq!(reasons, ["forbidden", "not_allowed", "ok"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_may_carry_text_but_no_call_for_code_that_is_not_final() {
    let chain = Chain::start().await;
    let (me, reference) = (Me.at(&chain.rpc), || "Rechnung für Mai".into());
    assert_eq!(reason(me.send(&Me.calls(0, SPY, reference())).await), "not_allowed");
    assert_eq!(reason(me.send(&Me.calls(0, Payer.address(), reference())).await), "ok");

    spying_sends(Auditor).into_iter().for_each(|tx| _ = chain.world.stores().append(tx));
    let asking = Bytes::from(getEthBalanceCall { owner: Other.address() }.abi_encode());
    let params = json!([{ "to": Auditor.address(), "data": asking }, "pending"]);
    assert_ne!(Auditor.at(&chain.rpc).call("eth_call", params.clone()).await.unwrap(), "0x");
    assert_eq!(reason(me.call("eth_call", params).await), "forbidden");
}
