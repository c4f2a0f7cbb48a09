//! What became of a withdrawal, by its ID, and which leg a refusal names.

use alloy_consensus::Transaction;
use alloy_primitives::{Address, B256, TxKind, hex};
use kestrel_chain::testing::{self, unsigned};
use kestrel_protocol::{
    Denial, Reason, gateway,
    log::SignedTx,
    payout::{self, RefFrom},
    tx::decode,
};
use serde_json::{Value, json};

use crate::{
    deferring::delegation,
    world::{Rpc, World, alice, bob, withdrawal},
};

const ALLOCATION: B256 = B256::repeat_byte(9);

fn id(caller: Address, reference: u8) -> B256 {
    gateway::withdrawal_id(7447, caller, B256::with_last_byte(reference))
}

/// The API and the page's story must agree on the transaction.
async fn expect(rpc: &Rpc, id: B256, tx: &SignedTx, status: &str) -> Value {
    let is_it = |reply: &Value| reply["status"] == status;
    rpc.wait_for("kestrel_getWithdrawalStatus", json!([id]), is_it).await;
    let reply = rpc.call("kestrel_getWithdrawalStatus", json!([id])).await;
    assert_eq!(reply["transactionHash"], json!(tx.hash));
    let story = rpc.call("kestrel_getStory", json!([id])).await;
    assert_eq!((&story["status"]["hash"], &story["legs"][0]["id"]), (&json!(tx.hash), &json!(id)));
    assert_eq!(story["reverted"] == true, status == "reverted");
    reply
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_follows_its_attempts_until_one_settles_and_then_never_changes() {
    let (world, rpc) = World::start().await;
    let id = id(alice().address, 0);
    let attempt =
        |nonce, amount| alice().withdraw(nonce, B256::ZERO, ALLOCATION, "bank-02", amount);
    assert_eq!(rpc.call("kestrel_getWithdrawalStatus", json!([id])).await, Value::Null);

    let refused = attempt(0, 5);
    world.stores().pause_builder();
    rpc.send(&refused).await;
    expect(&rpc, id, &refused, "accepted").await;
    world.stores().deny(refused.hash, Reason::AllocationInsufficient);
    world.stores().resume_builder();
    expect(&rpc, id, &refused, "refusing").await;
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    // Anybody can claim a deposit under this ID, and that is not the withdrawal.
    let claim = bob().claim(0, id, 1);
    world.stores().deny(claim.hash, Reason::DepositMissing);
    rpc.send(&claim).await;
    world.finalize(&rpc).await;
    assert_eq!(expect(&rpc, id, &refused, "refused").await["reason"], "allocation_insufficient");

    let reverted = attempt(0, 0);
    rpc.send(&reverted).await;
    world.finalize(&rpc).await;
    expect(&rpc, id, &reverted, "reverted").await;

    let (settled, repeat) = (attempt(1, 4), attempt(2, 4));
    rpc.send(&settled).await;
    rpc.send(&repeat).await;
    expect(&rpc, id, &settled, "accepted").await;
    world.stores().propose();
    expect(&rpc, id, &settled, "proposed").await;
    world.finalize(&rpc).await;
    expect(&rpc, id, &settled, "settled").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ids_that_contracts_made_or_that_have_left_memory_keep_their_outcomes() {
    let (world, rpc) = World::start().await;
    let pay_out = |nonce, reference| {
        let reference = (RefFrom::Caller, B256::with_last_byte(reference));
        alice().pay_out(nonce, reference, &[ALLOCATION], "bank-02", 5)
    };
    let (settled, refused, direct) = (pay_out(0, 1), pay_out(1, 2), withdrawal(bob(), 0));
    let reverted = bob().withdraw(0, B256::with_last_byte(7), ALLOCATION, "bank-02", 0);
    for tx in [&refused, &direct] {
        world.stores().deny(tx.hash, Reason::AllocationRevoked);
    }
    for tx in [&settled, &refused, &direct, &reverted] {
        world.stores().append(tx.clone());
    }
    expect(&rpc, id(payout::ADDRESS, 1), &settled, "accepted").await;
    expect(&rpc, id(payout::ADDRESS, 2), &refused, "refusing").await;

    for _ in 0..140 {
        let block = world.stores().propose();
        world.stores().commit(&block);
    }
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    world.finalize(&rpc).await;
    assert_eq!(rpc.error("eth_getBalance", json!([bob().address, "0x1"])).await["code"], -32002);
    expect(&rpc, id(payout::ADDRESS, 1), &settled, "settled").await;
    expect(&rpc, id(payout::ADDRESS, 2), &refused, "refused").await;
    expect(&rpc, id(bob().address, 0), &direct, "refused").await;
    expect(&rpc, id(bob().address, 7), &reverted, "reverted").await;
}

/// Code that makes two withdrawals of 1 wei, with the references 0 and 1.
fn two_withdrawals() -> Vec<u8> {
    let input = testing::withdraw_input(B256::ZERO, ALLOCATION, "bank-02");
    let size = u8::try_from(input.len()).unwrap();
    // CALL(gas, gateway, 1, 0, size, 0, 0)
    let call = [&hex!("5f 5f 60")[..], &[size], &hex!("5f 6001 617447 5a f1")].concat();
    // CODECOPY(0, CODESIZE - size, size); call; MSTORE8(35, 1); call; STOP
    let copy = [&[0x60, size][..], &hex!("80 38 03 5f 39")].concat();
    [&copy[..], &call, &hex!("6001 6023 53"), &call, &[0x00], &input].concat()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_names_the_leg_and_its_caller_and_nothing_of_the_bank() {
    let (world, rpc) = World::start().await;
    let batch = alice().sign(testing::unsigned(0, TxKind::Create, 2, two_withdrawals()));
    world.stores().deny_leg(batch.hash, Denial { leg: 1, reason: Reason::AllocationInsufficient });
    rpc.send(&batch).await;
    let leg = json!({ "index": "0x1", "caller": alice().address.create(0) });
    let mut status = json!({
        "status": "refusing",
        "reason": "allocation_insufficient",
        "message": Reason::AllocationInsufficient.message(),
        "leg": leg,
        "nextNonce": "0x0",
    });
    rpc.wait_for_status(&batch, "refusing").await;
    assert_eq!(rpc.status(&batch).await, status);

    let block = world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    status["status"] = json!("refused");
    (status["blockNumber"], status["blockHash"]) = (json!("0x1"), json!(block.hash()));
    assert_eq!(rpc.status(&batch).await, status);
    assert_eq!(rpc.call("eth_getTransactionReceipt", json!([batch.hash])).await["refusalLeg"], leg);
    assert_eq!(rpc.try_send(&batch).await.unwrap_err()["data"]["leg"], leg);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_a_refused_and_a_reverted_attempt_in_one_block_the_later_one_is_named() {
    let (world, rpc) = World::start().await;
    let attempt = |nonce, reference, amount| {
        alice().withdraw(nonce, B256::with_last_byte(reference), ALLOCATION, "bank-02", amount)
    };
    // The gateway reverts a withdrawal of nothing.
    let attempts = [attempt(0, 1, 5), attempt(0, 1, 0), attempt(1, 2, 0), attempt(2, 2, 5)];
    for (index, tx) in attempts.iter().enumerate() {
        if [0, 3].contains(&index) {
            world.stores().deny(tx.hash, Reason::AllocationMissing);
        }
        world.stores().append(tx.clone());
    }
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    for (reference, tx, status) in [(1, &attempts[1], "reverted"), (2, &attempts[3], "refused")] {
        let id = id(alice().address, reference);
        let reply = rpc.call("kestrel_getWithdrawalStatus", json!([id])).await;
        assert_eq!(
            (&reply["transactionHash"], &reply["status"]),
            (&json!(tx.hash), &json!(status))
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_senders_attempts_at_a_withdrawal_in_one_block_the_later_one_is_named() {
    let (world, rpc) = World::start().await;
    let attempt = |nonce, reference, amount| {
        alice().withdraw(nonce, B256::with_last_byte(reference), ALLOCATION, "bank-02", amount)
    };
    let call = |reference| decode(&attempt(0, reference, 5).raw).unwrap();
    // Alice's account passes any call on to the gateway, so Bob can relay her withdrawal.
    let gateway = call(0).to().unwrap();
    let forwarder =
        [&hex!("60218060095f395ff3365f5f375f5f365f3473")[..], &gateway[..], &hex!("5af100")];
    world.stores().append(bob().sign(unsigned(0, TxKind::Create, 0, forwarder.concat())));
    world.stores().append(delegation(bob(), 1, alice(), 0, bob().address.create(0)));
    world.finalize(&rpc).await;

    let refused = [1, 2].map(|reference| {
        let mut relayed = unsigned(2, alice().address.into(), 0, call(reference).input().to_vec());
        relayed.value = call(reference).value();
        bob().sign(relayed)
    });
    // The gateway reverts a withdrawal of nothing.
    let reverted = [attempt(1, 1, 0), attempt(2, 2, 0)];
    refused.iter().for_each(|tx| world.stores().deny(tx.hash, Reason::AllocationMissing));
    for tx in [&refused[0], &reverted[0], &reverted[1], &refused[1]] {
        world.stores().append(tx.clone());
    }
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    assert_eq!(rpc.status(&reverted[0]).await["status"], "finalized");
    // A node that fetches the block says the same.
    let peer = world.launch("rpc-2").await.ready().await;
    world.lose_history(rpc).await;
    world.stores().hides_start = true;
    for rpc in [&peer, &world.launch("rpc-1").await.ready().await] {
        for (reference, later) in [(1, &reverted[0]), (2, &refused[1])] {
            let id = json!([id(alice().address, reference)]);
            rpc.wait_for("kestrel_getWithdrawalStatus", id.clone(), |_| true).await;
            let named = &rpc.call("kestrel_getWithdrawalStatus", id).await["transactionHash"];
            assert_eq!(*named, json!(later.hash), "the earlier attempt was named");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_story_has_no_terms_of_a_leg_that_is_refused_or_of_a_contracts_that_may_yet_be() {
    let (world, rpc) = World::start().await;
    let reference = (RefFrom::Caller, B256::with_last_byte(1));
    let by_contract = alice().pay_out(0, reference, &[ALLOCATION], "bank-02", 0xabcde);
    let direct = bob().withdraw(0, B256::with_last_byte(1), ALLOCATION, "bank-02", 0xabcde);
    let assert_hidden = async |id, tx, status| {
        expect(&rpc, id, tx, status).await;
        for query in [id, tx.hash] {
            let story = rpc.call("kestrel_getStory", json!([query])).await;
            // Until a block has it, it is told as a plain call, whose value anybody can read.
            let story = if status == "accepted" { &story["legs"] } else { &story }.to_string();
            let terms = [json!("bank-02"), json!("0xabcde"), json!(ALLOCATION)];
            assert!(!terms.iter().any(|it| story.contains(&it.to_string())), "{status}: {story}");
        }
    };
    let both = [(id(payout::ADDRESS, 1), &by_contract), (id(bob().address, 1), &direct)];
    both.iter().for_each(|(_, tx)| _ = world.stores().append(SignedTx::clone(tx)));
    assert_hidden(both[0].0, &by_contract, "accepted").await;
    world.stores().propose();
    assert_hidden(both[0].0, &by_contract, "proposed").await;
    for (id, tx) in both {
        world.stores().deny(tx.hash, Reason::BankFrozen);
        assert_hidden(id, tx, "refusing").await;
    }
    world.finalize(&rpc).await;
    for (id, tx) in both {
        assert_hidden(id, tx, "refused").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_story_of_a_refusal_names_the_retry_that_paid_its_id() {
    let (world, rpc) = World::start().await;
    let [refused, retry] = [5, 4].map(|it| alice().withdraw(0, B256::ZERO, ALLOCATION, "b", it));
    world.stores().deny(refused.hash, Reason::AllocationInsufficient);
    for (tx, settler) in [(&refused, Value::Null), (&retry, json!(retry.hash))] {
        world.stores().append(tx.clone());
        world.finalize(&rpc).await;
        let names_it = |story: &Value| story["legs"][0].get("settledBy") == Some(&settler);
        rpc.wait_for("kestrel_getStory", json!([refused.hash]), names_it).await;
    }
}
