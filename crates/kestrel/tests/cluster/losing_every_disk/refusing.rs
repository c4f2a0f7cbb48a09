//! What an undone block refused stays refused, or else `reopen` says why it may not.

use std::{collections::BTreeSet, fs, time::Duration};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, Bytes, TxKind, U256};
use alloy_sol_types::SolCall;
use kestrel::{
    client::ClientError,
    wallet::{self, DEV_KEYS},
};
use kestrel_chain::testing::{Wallet, unsigned, withdraw_input};
use kestrel_faults::{Control, Fault};
use kestrel_protocol::{
    Amendment, Role, deadline::accept_before_entry, gateway::withdrawCall, ledger::GetHead,
};
use kestrel_refusals::{Entry, Recorder, journal};
use serde_json::json;

use super::{
    destroy, lost_objects::remove_all, objects, restore_and_start, restore_backup, start_small,
    until_archived,
};
use crate::{
    forging::append,
    harness::{Devnet, Ran, coins, eventually, kestrel_once, once, outcome, pay},
    outlasting::set_fault,
    recovering::until_stored,
    restoring::until_review_has_begun,
};

const PAYEE: Address = Address::repeat_byte(1);
const ENTRIES: &str = "/history/refusals/";
const ACCEPT: &str = "--accept-lost-refusals";
const CONFIRM: &str = "--confirm-end";
const REPLICAS: [&str; 2] = ["log-1", "ledger-1"];
const RPC: &str = "rpc-1";

/// A chain whose backup has an allocation, and a withdrawal from it that is yet to be sent.
struct Chain {
    net: Devnet,
    allocation: B256,
    withdrawal: Bytes,
}

fn sign(net: &Devnet, key: B256, to: Address, input: Vec<u8>) -> Bytes {
    let tx = TxEip1559 {
        chain_id: net.client.cluster.chain_id,
        gas_limit: 200_000,
        max_fee_per_gas: 2_000_000_000,
        max_priority_fee_per_gas: 2_000_000_000,
        to: to.into(),
        value: coins(2),
        input: input.into(),
        ..TxEip1559::default()
    };
    wallet::sign(key, tx).unwrap()
}

impl Chain {
    async fn start(flags: &[&str]) -> Self {
        Self::with_allocation_of(coins(2), flags).await
    }

    async fn with_allocation_of(amount: U256, flags: &[&str]) -> Self {
        Self::on(start_small(&[&["--logs", "1"], flags].concat()).await, amount).await
    }

    async fn on(net: Devnet, amount: U256) -> Self {
        let allocation = net.client.live_allocation(0, 1, amount).await.unwrap();
        net.run(&["backup", "monday"]).await.succeeded();
        let call = withdrawCall::new((B256::ZERO, allocation, "bank-02".to_owned())).abi_encode();
        let withdrawal = sign(&net, DEV_KEYS[0], net.client.cluster.gateway, call);
        Self { net, allocation, withdrawal }
    }

    async fn bank(&self, command: &str, more: &[&str]) {
        let id = self.allocation.to_string();
        self.net
            .run(&[&["bank", "--as", "bank-01", command, &id], more].concat())
            .await
            .succeeded();
    }

    /// Waits until a node takes it as new. Only its own copy in doubt may make it a repeat.
    async fn send(&self, raw: &Bytes) -> B256 {
        let client = &self.net.client;
        let send = async || match once(client).rpc("eth_sendRawTransaction", json!([raw])).await {
            Err(ClientError::Unreachable { last, .. }) if last.starts_with("in doubt") => {
                client.json_rpc.send_transaction(&client.cluster.rpc, raw.clone()).await.ok()
            }
            sent => sent.ok(),
        };
        eventually("a send", send).await
    }

    /// Puts a transaction in the log with no rpc node's help or checks.
    async fn append(&self, raw: &Bytes) {
        let tx = kestrel_chain::identify_all(vec![raw.clone()]).remove(0).unwrap().tx;
        append(&self.net.acting_as(RPC), &[tx]).await;
    }

    /// The withdrawal is finally refused, for a cause that a restore of the backup undoes.
    async fn refuse(&self) {
        self.bank("revoke", &[]).await;
        let hash = self.send(&self.withdrawal).await;
        assert_eq!(outcome(&self.net.client, hash).await.status, "refused");
    }

    /// Waits until Harrowgate has committed all that the log has now.
    async fn until_committed(&self) {
        let net = self.net.acting_as(RPC);
        let head =
            async || net.group(Role::Ledger).call(&GetHead, Duration::from_secs(5)).await.ok();
        let first = eventually("the head", head).await;
        let is_past = async || {
            let head = head().await?;
            (head.number >= first.number + 5 && head.time_ms > first.time_ms + 2_000).then_some(())
        };
        eventually("later blocks", is_past).await;
    }

    /// Restores the backup, after the replicas and these followers have lost their disks.
    async fn restore_without(&mut self, followers: &[&str]) {
        self.net.stop().await;
        for name in REPLICAS.iter().chain(followers) {
            fs::remove_dir_all(&self.net.node(name).data_dir).unwrap();
        }
        restore_backup(&self.net).await;
        self.net.resume(&[]).await;
    }

    fn move_archive(&self, from: &str, to: &str) {
        let folder = self.net.home().join(".kestrel");
        fs::rename(folder.join(from), folder.join(to)).unwrap();
    }

    async fn reopen(&self, flags: &[&str]) -> Ran {
        until_review_has_begun(&self.net.client.cluster).await;
        self.net.run(&[&["operator", "reopen"], flags].concat()).await
    }

    async fn reopens_only_with_consent(&self, why: &str) {
        self.reopen(&[CONFIRM]).await.failed_naming(&[why, "stays closed", ACCEPT]);
        self.net
            .run(&["bank", "--as", "bank-02", "transfer", "1", "--to", "bank-01"])
            .await
            .failed_naming(&["closed_for_review"]);
        let accepted = self.reopen(&[ACCEPT]).await;
        assert!(accepted.code == Some(0) && accepted.stderr.contains(why), "{accepted:?}");
    }

    async fn reopens_only_on_the_operators_word(&self) {
        let named = ["no gap up to block", "stays closed", CONFIRM, ACCEPT];
        self.reopen(&[]).await.failed_naming(&named);
        self.reopen(&[CONFIRM]).await.succeeded();
    }

    async fn assert_stays_refused(&self) {
        let ended = outcome(&self.net.client, self.send(&self.withdrawal).await).await;
        assert_eq!(ended.reason.as_deref(), Some("refused_before"), "it is {}", ended.status);
    }
}

#[tokio::test]
async fn an_rpc_nodes_disk_alone_keeps_a_refusal_through_two_restores() {
    let mut chain = Chain::start(&[]).await;
    chain.refuse().await;
    for _ in 0..2 {
        chain.net.kill(RPC).await;
        remove_all(&chain.net, "/history/");
        fs::remove_dir_all(chain.net.node(RPC).data_dir.join("history")).unwrap();
        chain.restore_without(&[]).await;
        chain.reopen(&[ACCEPT]).await.succeeded();
        pay_once_ready(&chain.net).await;
    }
    chain.assert_stays_refused().await;
}

#[tokio::test]
async fn the_archive_alone_keeps_a_refusal_through_several_lost_histories() {
    let mut chain = Chain::start(&[]).await;
    chain.refuse().await;
    // The second history is lost before its review ends, and the third after its first blocks.
    chain.restore_without(&[RPC]).await;
    chain.restore_without(&[RPC]).await;
    chain.reopen(&[CONFIRM]).await.succeeded();
    pay_once_ready(&chain.net).await;
    chain.restore_without(&[RPC]).await;
    chain.reopen(&[CONFIRM]).await.succeeded();
    chain.assert_stays_refused().await;
}

#[tokio::test]
async fn the_second_store_alone_keeps_a_refusal_that_came_while_the_first_was_away() {
    let second = tempfile::tempdir().unwrap();
    let mut chain = Chain::start(&[&format!("--second-archive={}", second.path().display())]).await;
    chain.move_archive("archive", "away");
    chain.refuse().await;
    let hash = alloy_primitives::keccak256(&chain.withdrawal);
    let has_hash = |bytes: Vec<u8>| bytes.windows(32).any(|it| it == hash);
    let is_stored = async || {
        let all = crate::archiving::files_under(second.path()).into_iter();
        let mut entries = all.filter(|it| it.to_string_lossy().contains(ENTRIES));
        entries.find(|it| !it.to_string_lossy().contains('#') && fs::read(it).is_ok_and(has_hash))
    };
    eventually("the refusal in the second store", is_stored).await;
    destroy(&mut chain.net).await;
    chain.move_archive("away", "archive");
    restore_backup(&chain.net).await;
    chain.net.resume(&[]).await;
    crate::restoring::reopen(&chain.net).await;
    chain.assert_stays_refused().await;
}

#[tokio::test]
async fn a_review_reads_the_place_that_the_archive_has_moved_to_while_the_replica_ran() {
    let mut net = Devnet::start(&[crate::following::ONE_OF_EACH, &["--logs", "1"]].concat()).await;
    pay_once_ready(&net).await;
    fs::create_dir(net.home().join("new")).unwrap();
    net.run(&["archive", "move", "new"]).await.succeeded();
    fs::remove_dir_all(net.home().join(".kestrel/archive")).unwrap();
    let leader = net.leader(Role::Ledger).await;
    let lost = [&*leader, if leader == "ledger-1" { "ledger-2" } else { "ledger-1" }];
    for name in lost {
        net.kill(name).await;
    }
    for name in lost {
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
        net.restart(name);
    }
    let operator = net.client.cluster.operator_net().unwrap();
    crate::halting::until_halted(&operator, Role::Ledger, 3).await;
    net.force(&["replica", "recover", "--force"]).await.succeeded();
    crate::restoring::reopen(&net).await;
    pay_once_ready(&net).await;
}

#[tokio::test]
async fn a_listing_that_is_undone_outlasts_the_record_of_the_first_refusal() {
    let mut chain = Chain::start(&[]).await;
    chain.refuse().await;
    chain.restore_without(&[RPC]).await;
    chain.reopen(&[CONFIRM]).await.succeeded();
    pay_once_ready(&chain.net).await;
    remove_all(&chain.net, &format!("{ENTRIES}0-"));
    chain.restore_without(&[RPC]).await;
    chain.reopens_only_with_consent("no record shows what blocks").await;
    chain.assert_stays_refused().await;
}

/// The restored log has the withdrawal, so the rebuild would run it with nobody sending it.
#[tokio::test]
async fn a_refusal_outlasts_every_disk_although_its_commit_was_not_archived() {
    let mut chain = Chain::with_allocation_of(coins(1), &["--provers", "1"]).await;
    chain.net.kill("prover-1").await;
    let hash = chain.send(&chain.withdrawal).await;
    let is_refusing = async || {
        let status = chain.net.client.rpc("kestrel_getTransactionStatus", json!([hash])).await;
        status.ok().filter(|it: &serde_json::Value| it["status"] == "refusing")
    };
    eventually("a denial", is_refusing).await;
    chain.bank("top-up", &["5"]).await;
    until_archived(&chain.net).await;
    let of_ledger = |net: &Devnet| BTreeSet::from_iter(objects(net, "/ledger/"));
    let before_the_commit = of_ledger(&chain.net);
    chain.net.restart("prover-1");
    assert_eq!(outcome(&chain.net.client, hash).await.status, "refused");

    destroy(&mut chain.net).await;
    let since = &of_ledger(&chain.net) - &before_the_commit;
    since.iter().for_each(|object| fs::remove_file(object).unwrap());
    restore_and_start(&mut chain.net, &[]).await;
    let kept = "of undone blocks that are kept: 1.";
    assert!(chain.reopen(&[]).await.stdout.contains(kept));
    chain.reopens_only_on_the_operators_word().await;
    // No proof of its block survives, so the fence refuses it before the list does.
    let ended = outcome(&chain.net.client, hash).await;
    assert_eq!(ended.reason.as_deref(), Some("expired"), "it is {}", ended.status);
}

#[tokio::test]
async fn a_refusal_that_was_shown_outlasts_a_power_cut_with_a_slow_disk_and_no_archive() {
    let mut chain = Chain::start(&["--faults"]).await;
    chain.move_archive("archive", "away");
    let slow = Fault::SlowSync { delay_ms: 2_000, only: Default::default() };
    set_fault(&chain.net, RPC, Some(slow)).await;
    chain.refuse().await;
    chain.net.kill(RPC).await;
    set_fault(&chain.net, RPC, None).await;
    let rpc = chain.net.node(RPC);
    Control::beside(&rpc.config).drop_unsynced(&rpc.data_dir).unwrap();
    chain.move_archive("away", "archive");
    chain.restore_without(&[]).await;
    // The builder has heard of later blocks than the node had synced.
    chain.reopen(&[ACCEPT]).await.succeeded();
    chain.assert_stays_refused().await;
}

#[tokio::test]
async fn a_refusal_is_final_and_is_kept_while_the_rpc_nodes_disk_is_stuck() {
    let mut chain = Chain::start(&["--faults"]).await;
    let journal = Fault::StuckSync { only: kestrel_faults::Syncs::of(journal::FOLDER) };
    set_fault(&chain.net, RPC, Some(journal)).await;
    chain.refuse().await;
    set_fault(&chain.net, RPC, None).await;
    chain.restore_without(&[RPC]).await;
    chain.reopen(&[CONFIRM]).await.succeeded();
    chain.assert_stays_refused().await;
}

#[tokio::test]
async fn an_rpc_node_that_was_down_records_the_blocks_that_it_missed() {
    let mut chain = Chain::start(&[]).await;
    chain.bank("revoke", &[]).await;
    chain.net.kill(RPC).await;
    chain.append(&chain.withdrawal).await;
    chain.until_committed().await;
    chain.net.restart(RPC);
    pay_once_ready(&chain.net).await;
    chain.restore_without(&[RPC]).await;
    chain.reopen(&[CONFIRM]).await.succeeded();
    chain.assert_stays_refused().await;
}

async fn pay_once_ready(net: &Devnet) {
    net.until_ready(RPC).await;
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
}

#[tokio::test]
async fn the_archived_ledger_shows_blocks_that_committed_while_every_rpc_node_was_down() {
    let mut chain = Chain::start(&[]).await;
    chain.net.kill(RPC).await;
    until_archived(&chain.net).await;
    chain.restore_without(&[RPC, "builder-1", "verifier-1"]).await;
    chain.reopens_only_with_consent("no record shows what blocks").await;
}

#[tokio::test]
async fn the_archived_ledger_shows_blocks_that_were_in_flight_while_every_rpc_node_was_down() {
    let mut chain = Chain::start(&["--provers", "1"]).await;
    chain.net.kill("prover-1").await;
    chain.net.kill(RPC).await;
    until_archived(&chain.net).await;
    destroy(&mut chain.net).await;
    restore_and_start(&mut chain.net, &[]).await;
    chain.reopens_only_with_consent("in flight after block").await;
}

#[tokio::test]
async fn a_verifier_shows_blocks_that_the_archive_and_the_rpc_nodes_have_both_lost() {
    let mut chain = Chain::start(&[]).await;
    chain.move_archive("archive", "away");
    chain.refuse().await;
    chain.net.stop().await;
    chain.move_archive("away", "archive");
    for name in [RPC, "builder-1"].iter().chain(&REPLICAS) {
        fs::remove_dir_all(&chain.net.node(name).data_dir).unwrap();
    }
    restore_backup(&chain.net).await;
    chain.net.resume(&[]).await;
    chain.reopens_only_with_consent("no record shows what blocks").await;
}

#[tokio::test]
async fn a_verifier_shows_a_block_that_it_confirmed_although_it_never_heard_of_the_commit() {
    let mut chain = Chain::start(&[]).await;
    until_archived(&chain.net).await;
    let heard = chain.net.node("verifier-1").data_dir.join("signed-head");
    let before_the_outage = fs::read(&heard).unwrap();
    chain.move_archive("archive", "away");
    chain.refuse().await;
    chain.net.stop().await;
    fs::write(heard, before_the_outage).unwrap();
    chain.move_archive("away", "archive");
    for name in [RPC, "builder-1"].iter().chain(&REPLICAS) {
        fs::remove_dir_all(&chain.net.node(name).data_dir).unwrap();
    }
    restore_backup(&chain.net).await;
    chain.net.resume(&[]).await;
    chain.reopens_only_with_consent("no record shows what blocks").await;
}

#[tokio::test]
async fn an_rpc_node_that_stopped_with_the_archive_does_not_vouch_for_the_end() {
    let net = Devnet::start(&["--logs", "1", "--ledgers", "1"]).await;
    let mut chain = Chain::on(net, coins(2)).await;
    chain.net.kill("rpc-2").await;
    chain.move_archive("archive", "away");
    chain.refuse().await;
    chain.net.stop().await;
    chain.move_archive("away", "archive");
    let disk = chain.net.node(RPC).data_dir.clone();
    fs::rename(&disk, disk.with_extension("kept")).unwrap();
    for node in chain.net.client.cluster.nodes.iter().filter(|it| it.role != Role::Rpc) {
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    restore_backup(&chain.net).await;
    chain.net.resume(&[]).await;
    chain.reopen(&[]).await.failed_naming(&["no node can prove", CONFIRM]);
    chain.net.kill(RPC).await;
    chain.reopen(&[CONFIRM]).await.failed_naming(&["no answer from rpc-1"]);

    fs::remove_dir_all(&disk).and_then(|()| fs::rename(disk.with_extension("kept"), disk)).unwrap();
    chain.net.restart(RPC);
    chain.net.until_ready(RPC).await;
    chain.reopen(&[ACCEPT]).await.succeeded();
    chain.assert_stays_refused().await;
}

#[tokio::test]
async fn consent_does_not_cut_short_the_wait_for_an_rpc_node_that_may_be_starting() {
    let mut chain = Chain::start(&[]).await;
    chain.restore_without(&[]).await;
    until_review_has_begun(&chain.net.client.cluster).await;
    chain.net.kill(RPC).await;
    let began = std::time::Instant::now();
    let ran = chain.net.run(&["operator", "reopen", ACCEPT]).await;
    assert!(ran.stderr.contains("no answer from rpc-1"), "{ran:?}");
    assert!(ran.succeeded().contains("The last block that has a record"));
    assert!(began.elapsed() >= Duration::from_secs(10));
}

/// No system can tell that refusal from a new transaction. The operator is told, and has to consent.
#[tokio::test]
async fn with_no_record_and_no_witness_of_the_last_blocks_reopening_needs_consent() {
    let mut chain = Chain::start(&[]).await;
    chain.move_archive("archive", "away");
    chain.refuse().await;
    destroy(&mut chain.net).await;
    chain.move_archive("away", "archive");
    restore_backup(&chain.net).await;
    chain.net.resume(&[]).await;
    chain.reopen(&[]).await.failed_naming(&["no node can prove", CONFIRM]);
    chain.restore_without(&[]).await;
    chain.reopens_only_on_the_operators_word().await;
}

/// The archive reaches `--not-before`, as it does if it missed only the last seconds.
#[tokio::test]
async fn a_restore_from_an_archive_that_missed_a_refusal_reopens_only_with_consent() {
    let mut chain = Chain::start(&[]).await;
    until_archived(&chain.net).await;
    chain.move_archive("archive", "away");
    chain.refuse().await;
    destroy(&mut chain.net).await;
    chain.move_archive("away", "archive");
    restore_and_start(&mut chain.net, &[]).await;
    chain.reopens_only_on_the_operators_word().await;
}

#[tokio::test]
async fn an_rpc_node_that_denies_a_refusal_and_invents_a_rival_hides_nothing() {
    let mut chain = Chain::start(&[]).await;
    chain.refuse().await;
    let has_hashes = |it: &std::path::PathBuf| it.metadata().is_ok_and(|it| it.len() > 0);
    let archived = async || objects(&chain.net, ENTRIES).into_iter().find(has_hashes);
    let object = eventually("the true entry", archived).await;
    // It tells the archive too, which a search may read first. A name ends with a count and a digest.
    let link = object.to_str().unwrap().rsplitn(3, '-').last().unwrap();
    fs::write(format!("{link}-0-0000000000000000"), []).unwrap();
    chain.net.stop().await;
    let folder = chain.net.node(RPC).data_dir.join(journal::FOLDER);
    let file = journal::read(&folder, 0).unwrap().unwrap();
    let entry = journal::entries(&file).find(|it| !it.refused.is_empty());
    let mut sealed = entry.unwrap().sealed;
    fs::remove_dir_all(&folder).unwrap();
    let (recorder, work) = Recorder::open(folder, None).unwrap();
    recorder.record(Entry { sealed, refused: Vec::new() });
    (sealed.epoch, sealed.block.hash) = (u64::MAX, B256::repeat_byte(1));
    recorder.record(Entry { sealed, refused: Vec::new() });
    drop(recorder);
    work.await.unwrap();
    REPLICAS.iter().for_each(|it| fs::remove_dir_all(&chain.net.node(it).data_dir).unwrap());
    restore_backup(&chain.net).await;
    chain.net.resume(&[]).await;
    chain.reopen(&[ACCEPT]).await.succeeded();
    chain.assert_stays_refused().await;
}

/// They look the same if they were all cut off, and left out, while other nodes went on.
#[tokio::test]
async fn followers_that_all_survive_do_not_prove_the_end() {
    let mut chain = Chain::start(&[]).await;
    chain.refuse().await;
    chain.restore_without(&[]).await;
    chain.reopens_only_on_the_operators_word().await;
    chain.assert_stays_refused().await;
}

/// A node shows a refusal once the archive has it, so its own disk may lack that.
#[tokio::test]
async fn an_archive_that_cannot_be_read_is_a_gap_although_every_disk_survives() {
    let mut chain = Chain::start(&[]).await;
    chain.refuse().await;
    chain.restore_without(&[]).await;
    chain.net.until_ready(RPC).await;
    until_review_has_begun(&chain.net.client.cluster).await;
    chain.move_archive("archive", "away");
    chain.reopen(&[CONFIRM]).await.failed_naming(&["the archive cannot be read", ACCEPT]);
}

#[tokio::test]
async fn a_damaged_entry_is_a_gap_until_a_disk_that_has_it_comes_back() {
    let mut chain = Chain::start(&[]).await;
    chain.refuse().await;
    chain.net.stop().await;
    for entry in objects(&chain.net, ENTRIES).iter().filter(|it| it.metadata().unwrap().len() > 0) {
        crate::archiving::flip_a_bit(entry);
    }
    let disk = chain.net.node(RPC).data_dir.clone();
    fs::rename(&disk, disk.with_extension("kept")).unwrap();
    REPLICAS.iter().for_each(|it| fs::remove_dir_all(&chain.net.node(it).data_dir).unwrap());
    restore_backup(&chain.net).await;
    chain.net.resume(&[]).await;
    chain.reopen(&[CONFIRM]).await.failed_naming(&["no record shows what blocks"]);

    chain.net.kill(RPC).await;
    fs::remove_dir_all(&disk).and_then(|()| fs::rename(disk.with_extension("kept"), disk)).unwrap();
    chain.net.restart(RPC);
    chain.net.until_ready(RPC).await;
    chain.reopen(&[CONFIRM]).await.succeeded();
    chain.assert_stays_refused().await;
}

/// Sends a payment, and then has a later block refuse a copy of it.
async fn pay_and_copy(chain: &Chain) -> Bytes {
    let payment = sign(&chain.net, DEV_KEYS[2], PAYEE, Vec::new());
    assert_eq!(outcome(&chain.net.client, chain.send(&payment).await).await.status, "finalized");
    chain.append(&payment).await;
    pay_once_ready(&chain.net).await;
    payment
}

#[tokio::test]
async fn a_consent_with_no_value_covers_only_what_the_last_run_has_shown() {
    let mut chain = Chain::start(&[]).await;
    chain.refuse().await;
    chain.until_committed().await;
    for flag in [CONFIRM, ACCEPT] {
        chain.restore_without(&[]).await;
        until_review_has_begun(&chain.net.client.cluster).await;
        let first = kestrel_once(chain.net.home(), &["operator", "reopen", flag]).await;
        first.failed_naming(&["stays closed"]);
        chain.reopen(&[flag]).await.succeeded();
    }
    chain.assert_stays_refused().await;
}

#[tokio::test]
async fn bytes_with_the_usual_accept_before_never_run_although_no_record_of_their_refusal_is_left()
{
    let mut chain = Chain::start(&[]).await;
    let timed = |mut tx: TxEip1559, within_ms: u64| {
        tx.access_list.0.push(accept_before_entry(kestrel_net::unix_ms() + within_ms));
        Wallet::new(0).sign(tx).raw
    };
    let input = withdraw_input(B256::ZERO, chain.allocation, "bank-02");
    let call = unsigned(0, chain.net.client.cluster.gateway.into(), 1, input);
    chain.move_archive("archive", "away");
    chain.withdrawal = timed(call, 60_000);
    chain.refuse().await;
    destroy(&mut chain.net).await;
    chain.move_archive("away", "archive");
    restore_backup(&chain.net).await;
    chain.net.resume(&[]).await;
    chain.reopen(&[ACCEPT]).await.succeeded();
    pay_once_ready(&chain.net).await;

    let client = once(&chain.net.client);
    let is_turned_away = async || {
        let sent = client.rpc::<B256>("eth_sendRawTransaction", json!([chain.withdrawal])).await;
        sent.expect_err("it was accepted").to_string().contains("acceptBefore").then_some(())
    };
    eventually("a cause that names its acceptBefore", is_turned_away).await;
    let new = timed(unsigned(0, PAYEE.into(), 1, Vec::new()), 3_600_000);
    assert_eq!(outcome(&chain.net.client, chain.send(&new).await).await.status, "finalized");
}

#[tokio::test]
async fn a_lost_payment_can_be_made_again_although_a_copy_of_it_was_refused() {
    let mut chain = Chain::start(&[]).await;
    let payment = pay_and_copy(&chain).await;
    chain.restore_without(&[RPC]).await;
    chain.reopen(&[CONFIRM]).await.succeeded();
    assert_eq!(outcome(&chain.net.client, chain.send(&payment).await).await.status, "finalized");
}

/// Release 0.5.0 made no entries.
#[tokio::test]
async fn stored_blocks_stand_in_for_entries() {
    let mut chain = Chain::start(&[]).await;
    chain.refuse().await;
    let payment = pay_and_copy(&chain).await;
    until_stored(&chain.net).await;
    chain.net.kill(RPC).await;
    remove_all(&chain.net, ENTRIES);
    fs::remove_dir_all(chain.net.node(RPC).data_dir.join(journal::FOLDER)).unwrap();
    chain.restore_without(&[]).await;
    chain.reopen(&[ACCEPT]).await.succeeded();
    chain.assert_stays_refused().await;
    assert_eq!(outcome(&chain.net.client, chain.send(&payment).await).await.status, "finalized");
}

#[tokio::test]
async fn a_block_that_has_left_the_window_stands_in_for_its_entry() {
    let mut chain = Chain::start(&["--retain", "30s"]).await;
    chain.refuse().await;
    let hash = alloy_primitives::keccak256(&chain.withdrawal);
    let number = outcome(&chain.net.client, hash).await.block_number.unwrap().to();
    until_stored(&chain.net).await;
    let files = kestrel_history::BlockFiles::new(chain.net.node(RPC).data_dir.join("history"));
    let has_left = async || files.backwards(number..number + 1).next().is_none().then_some(());
    eventually("its file dropped", has_left).await;
    chain.net.kill(RPC).await;
    remove_all(&chain.net, ENTRIES);
    fs::remove_dir_all(chain.net.node(RPC).data_dir.join(journal::FOLDER)).unwrap();
    chain.restore_without(&[]).await;
    chain.reopen(&[ACCEPT]).await.succeeded();
    chain.assert_stays_refused().await;
}

/// The first transaction reverts until `PAYEE` has been paid, and the second always does.
async fn a_revert_never_becomes_a_success(has_entries: bool) {
    let mut chain = Chain::start(&[]).await;
    let reverts_unless_paid = |(key, payee): (usize, Address)| {
        let code =
            [&[0x73], &payee[..], &[0x31, 0x60, 0x1c, 0x57, 0x5f, 0x5f, 0xfd, 0x5b]].concat();
        let tx = TxEip1559 {
            chain_id: chain.net.client.cluster.chain_id,
            gas_limit: 200_000,
            max_fee_per_gas: 2_000_000_000,
            max_priority_fee_per_gas: 2_000_000_000,
            input: code.into(),
            ..TxEip1559::default()
        };
        wallet::sign(DEV_KEYS[key], tx).unwrap()
    };
    let [flips, stays] = [(0, PAYEE), (2, Address::repeat_byte(2))].map(reverts_unless_paid);
    let assert_reverts = async |chain: &Chain, raw: &Bytes| {
        let (client, hash) = (&chain.net.client, chain.send(raw).await);
        assert_eq!(outcome(client, hash).await.status, "finalized");
        let receipt = client.rpc::<serde_json::Value>("eth_getTransactionReceipt", json!([hash]));
        assert_eq!(receipt.await.unwrap()["status"], "0x0");
    };
    assert_reverts(&chain, &flips).await;
    assert_reverts(&chain, &stays).await;
    if !has_entries {
        until_stored(&chain.net).await;
        chain.net.kill(RPC).await;
        remove_all(&chain.net, ENTRIES);
        fs::remove_dir_all(chain.net.node(RPC).data_dir.join(journal::FOLDER)).unwrap();
    }
    chain.restore_without(&[]).await;
    chain.reopen(&[ACCEPT]).await.succeeded();
    pay_once_ready(&chain.net).await;
    assert_reverts(&chain, &flips).await;
    assert_reverts(&chain, &stays).await;
    chain.net.run(&["audit"]).await.succeeded();
    let hash = alloy_primitives::keccak256(&flips);
    let trace = async || chain.net.client.rpc("debug_traceTransaction", json!([hash])).await.ok();
    assert_eq!(eventually::<serde_json::Value>("its trace", trace).await["failed"], true);
}

#[tokio::test]
async fn a_transaction_that_had_reverted_may_revert_again_but_not_succeed() {
    a_revert_never_becomes_a_success(true).await;
}

#[tokio::test]
async fn stored_blocks_show_what_had_reverted() {
    a_revert_never_becomes_a_success(false).await;
}

/// A contract that has no coin of its own passes each call on to the gateway with one coin, and
/// succeeds whatever comes of that. The backup has it.
struct Forwarder {
    chain: Chain,
    address: Address,
}

impl Forwarder {
    async fn start() -> Self {
        let chain = Chain::with_allocation_of(coins(10), &[]).await;
        let (coin, gateway) =
            (coins(1).to::<u64>().to_be_bytes(), chain.net.client.cluster.gateway);
        let copy_input_and_push_its_place = [0x36, 0x5f, 0x5f, 0x37, 0x5f, 0x5f, 0x36, 0x5f];
        let call = [&[0x67][..], &coin, &[0x73], &gateway[..], &[0x5a, 0xf1]].concat();
        let code = [&copy_input_and_push_its_place[..], &call].concat();
        let return_the_rest = [0x60, code.len() as u8, 0x80, 0x60, 9, 0x5f, 0x39, 0x5f, 0xf3];
        let deployer = Wallet::new(0);
        let input = [&return_the_rest[..], &code].concat();
        let creation = deployer.sign(unsigned(0, TxKind::Create, 0, input));
        let this = Self { chain, address: deployer.address.create(0) };
        this.run(&creation.raw).await;
        fs::remove_dir_all(this.chain.net.home().join("monday")).unwrap();
        this.chain.net.run(&["backup", "monday"]).await.succeeded();
        this
    }

    /// A call that brings the contract this many coins, for a withdrawal whose ID is that of `reference`.
    fn withdrawal(&self, wallet: u64, brings: u128, reference: u8) -> Bytes {
        let input = withdraw_input(B256::repeat_byte(reference), self.chain.allocation, "bank-02");
        Wallet::new(wallet).sign(unsigned(0, self.address.into(), coins(brings).to(), input)).raw
    }

    /// The transaction must succeed. It returns whether it made a withdrawal.
    async fn run(&self, raw: &Bytes) -> bool {
        self.run_to(raw, "0x1").await
    }

    async fn run_to(&self, raw: &Bytes, status: &str) -> bool {
        let (client, hash) = (&self.chain.net.client, self.chain.send(raw).await);
        assert_eq!(outcome(client, hash).await.status, "finalized");
        let read = async || client.rpc("eth_getTransactionReceipt", json!([hash])).await.ok();
        let receipt: serde_json::Value = eventually("the receipt", read).await;
        let has_paid = receipt["logs"] != json!([]);
        assert_eq!(receipt["status"], status, "has paid: {has_paid}");
        has_paid
    }

    /// A call pays nobody, and its payer pays again under the reference `second`. After a restore the two
    /// come in the other order, and the second leaves the contract a coin. It returns whether the first pays,
    /// and its receipt must then have this `status`.
    async fn pays_twice(second: u8, status: &str) -> bool {
        let mut this = Self::start().await;
        let (first, second) = (this.withdrawal(1, 0, 1), this.withdrawal(2, 2, second));
        assert!(!this.run(&first).await && this.run(&second).await);
        this.chain.restore_without(&[]).await;
        this.chain.reopen(&[CONFIRM]).await.succeeded();
        this.chain.net.until_ready(RPC).await;
        assert!(this.run(&second).await);
        this.run_to(&first, status).await
    }
}

#[tokio::test]
async fn a_call_that_had_caught_an_inner_failure_pays_nobody_after_a_restore() {
    assert!(!Forwarder::pays_twice(2, "0x0").await, "the inner payment was made");
}

#[tokio::test]
async fn a_caught_payment_that_was_repeated_under_its_id_is_made_once_after_a_restore() {
    assert!(!Forwarder::pays_twice(1, "0x1").await);
}

#[tokio::test]
async fn more_refusals_than_a_block_can_list_need_consent_and_the_newest_are_kept() {
    let mut chain = Chain::start(&[]).await;
    pay_once_ready(&chain.net).await;
    let folder = chain.net.node(RPC).data_dir.join(journal::FOLDER);
    let file = journal::read(&folder, 0).unwrap().unwrap();
    let mut sealed = journal::entries(&file).last().unwrap().sealed;
    chain.until_committed().await;
    chain.refuse().await;
    chain.net.stop().await;

    // An older block, of yet another lost history, refused a flood.
    (sealed.history.forced_s, sealed.block.hash) = (1, B256::repeat_byte(1));
    let refused = (0..Amendment::MAX_REFUSED).map(|it| U256::from(it).into()).collect();
    let (recorder, work) = Recorder::open(folder, None).unwrap();
    recorder.record(Entry { sealed, refused });
    drop(recorder);
    work.await.unwrap();
    REPLICAS.iter().for_each(|it| fs::remove_dir_all(&chain.net.node(it).data_dir).unwrap());
    restore_backup(&chain.net).await;
    chain.net.resume(&[]).await;
    chain.reopens_only_with_consent("more refusals than the 262144").await;
    chain.assert_stays_refused().await;
}
