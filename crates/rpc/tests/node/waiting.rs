//! While nothing extends the hold list, or the disk is slow, wallets go on.

use std::{fs::File, path::PathBuf, process::Command, time::Duration};

use kestrel_chain::testing::{BALANCE, Wallet};
use kestrel_protocol::{Position, Reason};
use serde_json::{Value, json};

use crate::world::{PAYEE, World, alice, bob, hex, request, withdrawal};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sends_and_pending_reads_go_on_while_execution_waits_for_the_hold_list() {
    let (world, rpc) = World::start().await;
    let (newcomer, refused) = (Wallet::new(99), withdrawal(bob(), 0));
    world.stores().deny(refused.hash, Reason::AllocationRevoked);
    world.stores().append(refused.clone());
    rpc.send(&alice().pay(0, PAYEE, 5)).await;
    world.stores().pause_builder();
    rpc.send(&withdrawal(alice(), 1)).await;
    rpc.send(&alice().pay(4, PAYEE, 1)).await;
    // It comes last, since a node that is short of CPU may accept a rival for any but the latest.
    rpc.send(&alice().pay(2, newcomer.address, BALANCE / 2)).await;
    world.stores().append(refused);

    // Its funds are on their way, behind a leg that has not been judged.
    let spending = newcomer.pay(0, PAYEE, 1);
    rpc.send(&spending).await;
    for (wallet, nonce) in [(alice(), 3), (newcomer, 1), (bob(), 0)] {
        assert_eq!(rpc.pending_nonce(wallet).await, hex(nonce));
    }
    let rival = rpc.try_send(&alice().pay(2, PAYEE, 1)).await.unwrap_err();
    assert_eq!(rival["data"]["reason"], "nonce_pending");
    assert_eq!(rpc.call("eth_getBalance", json!([PAYEE, "pending"])).await, hex(5));
    assert_eq!(rpc.call("eth_estimateGas", json!([{ "to": PAYEE }])).await, hex(21_000));
    assert_eq!(rpc.status(&spending).await, json!({ "status": "accepted" }));
    let pipeline = rpc.call("kestrel_getPipeline", json!([])).await;
    assert_eq!((&pipeline["waitingFor"], &pipeline["busy"]), (&json!("builders"), &json!(false)));

    world.stores().resume_builder();
    world.finalize(&rpc).await;
    assert_eq!(rpc.status(&spending).await["status"], "finalized");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_backlog_that_waits_for_the_hold_list_is_not_lag() {
    let (world, rpc) = World::start().await;
    world.stores().pause_builder();
    world.stores().propose();
    world.stores().pad(30_000);
    assert_eq!(rpc.pending_nonce(alice()).await, hex(0));
    // A node that counted this as lag would turn every send away after 4 s.
    for nonce in 0..45 {
        rpc.send(&alice().pay(nonce, PAYEE, 1)).await;
        world.stores().pad(500);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(rpc.pending_nonce(alice()).await, hex(45));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn senders_with_no_coin_share_one_allowance_while_execution_waits() {
    let (world, rpc) = World::start().await;
    let dusted = Wallet::new(99);
    rpc.send(&bob().pay(0, dusted.address, 1)).await;
    rpc.pending_nonce(bob()).await;
    world.stores().pause_builder();
    rpc.send(&withdrawal(alice(), 0)).await;
    rpc.pending_nonce(alice()).await;

    let txs = Vec::from_iter((1_000..1_600).map(|index| Wallet::new(index).pay(0, PAYEE, 1)));
    let sends =
        (0..).zip(&txs).map(|(id, tx)| request(id, "eth_sendRawTransaction", json!([tx.raw])));
    let replies = rpc.post(Value::from_iter(sends).to_string()).await;
    let mut accepted = 0;
    for (reply, tx) in replies.as_array().unwrap().iter().zip(&txs) {
        let is_accepted = reply["result"] == json!(tx.hash);
        assert!(is_accepted || reply["error"]["code"] == -32010, "{reply}");
        assert_eq!(world.stores().has(tx.hash), is_accepted);
        accepted += usize::from(is_accepted);
    }
    assert!((1..=300).contains(&accepted), "{accepted} were accepted");
    // Somebody has paid to make this wallet, so it needs none of that allowance.
    rpc.send(&dusted.pay(0, PAYEE, 1)).await;
    rpc.send(&bob().pay(1, PAYEE, 1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pending_read_waits_for_a_node_that_is_catching_up() {
    let (world, rpc) = World::start().await;
    let start = world.stores().end();
    world.stores().feed_stops_at = Some(start);
    (0..30).for_each(|nonce| _ = world.stores().append(alice().pay(nonce, PAYEE, 1)));
    let trickling = async {
        for count in 1..=30 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            world.stores().feed_stops_at = Some(Position(start.0 + count));
        }
    };
    let estimate = rpc.call("eth_estimateGas", json!([{ "to": PAYEE }]));
    let (nonce, gas, ()) = tokio::join!(rpc.pending_nonce(alice()), estimate, trickling);
    assert_eq!((nonce, gas), (hex(30), hex(21_000)));
}

/// A named pipe, which holds up whoever writes to it until this is dropped.
struct HeldFile(PathBuf);

impl Drop for HeldFile {
    fn drop(&mut self) {
        File::options().read(true).write(true).open(&self.0).map(std::mem::forget).ok();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_blocks_that_wait_for_a_slow_disk_hold_up_no_answer() {
    let (world, rpc) = World::start().await;
    let held = HeldFile(world.block_file("rpc-1", 1).with_extension("tmp"));
    assert!(Command::new("mkfifo").arg(&held.0).status().unwrap().success());
    let payments = Vec::from_iter((0..150).map(|nonce| alice().pay_token(nonce, PAYEE, 1)));
    for payment in &payments {
        world.stores().append(payment.clone());
        let block = world.stores().propose();
        world.stores().commit(&block);
    }
    rpc.wait_for("eth_blockNumber", json!([]), |head| *head == hex(150)).await;
    assert_eq!(rpc.pending_nonce(alice()).await, hex(150));
    assert_eq!(rpc.status(&payments[0]).await["blockNumber"], hex(1));
    let logs = rpc.call("eth_getLogs", json!([{ "fromBlock": "0x0" }])).await;
    assert_eq!(logs.as_array().unwrap().len(), 150);
    assert!(!world.block_file("rpc-1", 1).exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_socket_can_tell_that_a_pending_read_lacked_what_waits_for_harrowgate() {
    use jsonrpsee::{core::client::ClientT, rpc_params};
    let (world, rpc) = World::start().await;
    let front = world.front("front-1", 1).await;
    world.stores().pause_builder();
    world.stores().append(withdrawal(alice(), 0));
    world.stores().append(bob().pay(0, PAYEE, 7));
    for node in [rpc, front].iter() {
        let socket = node.subscribe("eth", json!(["newHeads"])).await.socket;
        let ask = async |method, params| socket.request::<Value, _>(method, params).await.unwrap();
        let is_stale = async || ask("kestrel_checkHead", rpc_params![]).await["stale"] == true;
        assert_eq!(ask("eth_getBalance", rpc_params![PAYEE, "pending"]).await, hex(0));
        assert_eq!([is_stale().await, is_stale().await], [true, false]);
    }
}
