//! What a restored deployment with two officers takes from the archive of its lost history.

mod keys;

use std::{fs, path::PathBuf, process::Command, time::Duration};

use alloy_primitives::{Address, B256};
use kestrel::wallet::DEV_KEYS;
use kestrel_net::files;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{
    Genesis, Role, SecretKey, VERSION,
    ledger::{EndReview, GetReview, Reopen},
};
use tokio::process::Child;

use crate::{
    banking::field,
    harness::{Ran, client_of, coins, eventually, kestrel, outcome},
    hosts::{Hosts, REPLICAS, WORKERS},
};

async fn run(hosts: &Hosts, line: &str) -> Ran {
    hosts.run(&Vec::from_iter(line.split(' '))).await
}

/// The ledger's, oldest first.
fn pieces(hosts: &Hosts) -> Vec<PathBuf> {
    let children =
        |path: PathBuf| fs::read_dir(path).into_iter().flatten().map(|it| it.unwrap().path());
    let lineages =
        children(hosts.home().join("archive")).flat_map(|it| children(it.join("ledger/entries")));
    let mut pieces = Vec::from_iter(lineages.flat_map(children).flat_map(children));
    pieces.retain(|it| !it.file_name().unwrap().to_str().unwrap().contains(['.', '#']));
    pieces.sort();
    pieces
}

/// Returns how many pieces there are, once they have all that has happened.
async fn until_archived(hosts: &Hosts) -> usize {
    let before = pieces(hosts).len();
    eventually("more pieces", async || Some(pieces(hosts).len()).filter(|it| *it > before + 2))
        .await
}

async fn start() -> (Hosts, Cluster, Vec<Child>) {
    start_at(VERSION).await
}

async fn start_at(version: u32) -> (Hosts, Cluster, Vec<Child>) {
    start_with(version, "").await
}

/// `settings` are the archive's.
async fn start_with(version: u32, settings: &str) -> (Hosts, Cluster, Vec<Child>) {
    let hosts = Hosts::new().await;
    let archive = hosts.home().join("archive");
    fs::create_dir(&archive).unwrap();
    let url = format!("url = 'file://{}'", archive.display());
    let all = format!("{REPLICAS}\n{WORKERS}\n[archive]\n{url}\n{settings}");
    let cluster = hosts.init(&[("all", &all)]).await;
    if version != VERSION {
        let mut genesis = Genesis { version, ..files::read_json(&cluster.genesis).unwrap() };
        genesis.hash = kestrel_chain::genesis_block(&genesis, &[]).unwrap().header.hash();
        files::write_json(&cluster.genesis, &genesis, files::Access::Everyone).unwrap();
        // These name the genesis that they were made for.
        let keys = cluster.nodes.iter().map(|node| node.config.with_file_name("keys.json"));
        keys.chain([cluster.operator_keys.clone()]).for_each(|it| fs::remove_file(it).unwrap());
        hosts.init(&[("all", &all)]).await;
    }
    let nodes = hosts.start(&cluster, "all").await;
    until_archived(&hosts).await;
    (hosts, cluster, nodes)
}

/// Restores a backup from before `lose`, which returns a piece to damage, if any.
async fn review(lose: impl AsyncFnOnce(&Hosts) -> Option<usize>, check: impl AsyncFnOnce(&Hosts)) {
    let (hosts, _, _nodes) = first_review(lose).await;
    check(&hosts).await;
}

async fn first_review(
    lose: impl AsyncFnOnce(&Hosts) -> Option<usize>,
) -> (Hosts, Cluster, Vec<Child>) {
    let (hosts, cluster, mut nodes) = start().await;
    run(&hosts, "backup monday").await.succeeded();
    let damaged = lose(&hosts).await;
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    if let Some(index) = damaged {
        let piece = &pieces(&hosts)[index];
        fs::write(piece, vec![0; fs::read(piece).unwrap().len()]).unwrap();
    }
    let nodes = restore(&hosts, &cluster, 1).await;
    (hosts, cluster, nodes)
}

async fn restore_backup(hosts: &Hosts, cluster: &Cluster, epoch: u64) -> Vec<Child> {
    restore_with(hosts, cluster, &format!("--replace {epoch}")).await
}

/// `flags` are for `bootstrap`.
async fn restore_with(hosts: &Hosts, cluster: &Cluster, flags: &str) -> Vec<Child> {
    for node in cluster.of_role(Role::Log).chain(cluster.of_role(Role::Ledger)) {
        fs::remove_dir_all(&node.data_dir).unwrap();
        let restore = ["restore", "monday", "--config", node.config.to_str().unwrap()];
        kestrel(hosts.home(), &restore).await.succeeded();
    }
    let nodes = hosts.spawn(cluster, "all");
    run(hosts, &format!("bootstrap {flags} --old-hosts-off")).await.succeeded();
    nodes
}

async fn restore(hosts: &Hosts, cluster: &Cluster, epoch: u64) -> Vec<Child> {
    let nodes = restore_backup(hosts, cluster, epoch).await;
    let acts =
        async || run(hosts, "operator acts").await.stdout.contains("carryOver").then_some(());
    eventually("a blocking is carried over", acts).await;
    nodes
}

fn wallet(byte: u8) -> String {
    Address::repeat_byte(byte).to_string()
}

#[tokio::test]
async fn commands_that_were_forbidden_count_for_nothing() {
    let lose = async |hosts: &Hosts| {
        run(hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
        for (verb, byte) in [("unblock", 1), ("block", 2)] {
            let token = "--token-file deployment/approver.token";
            let line = format!("operator {verb}-wallet {} {token}", wallet(byte));
            run(hosts, &line).await.failed_naming(&["forbidden"]);
        }
        None
    };
    review(lose, async |hosts| {
        run(hosts, "operator reopen --confirm-end").await.succeeded();
        let listed = run(hosts, "operator blocked-wallets").await.succeeded();
        assert!(listed.contains(&wallet(1)) && !listed.contains(&wallet(2)), "{listed}");
    })
    .await;
}

#[tokio::test]
async fn reopen_refuses_while_a_piece_is_lost_and_the_others_are_carried_over() {
    let lose = async |hosts: &Hosts| {
        let count = until_archived(hosts).await;
        run(hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
        Some(count - 1)
    };
    review(lose, async |hosts| {
        run(hosts, "operator reopen --confirm-end").await.failed_naming(&["--without-archive"]);
        run(hosts, "operator reopen --confirm-end --without-archive").await.succeeded();
        assert_eq!(run(hosts, "operator acts").await.succeeded().matches("carryOver").count(), 1);
        assert!(run(hosts, "operator blocked-wallets").await.succeeded().contains(&wallet(1)));
    })
    .await;
}

#[tokio::test]
async fn with_the_second_store_gone_what_the_first_shows_is_carried_over_and_reopening_needs_consent()
 {
    let second = tempfile::tempdir().unwrap();
    let settings = format!("second = 'file://{}'", second.path().display());
    let (hosts, cluster, mut nodes) = start_with(VERSION, &settings).await;
    run(&hosts, "backup monday").await.succeeded();
    run(&hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    second.close().unwrap();
    let _nodes = restore_with(&hosts, &cluster, "--replace 1 --gone-store second").await;
    let names_the_gap = async || {
        let ran = run(&hosts, "operator reopen --confirm-end --without-archive").await;
        assert_ne!(ran.code, Some(0), "{ran:?}");
        ran.stderr.contains("its second store fails").then_some(())
    };
    eventually("a gap for the second store", names_the_gap).await;
    let is_searched = async || {
        let ran = run(&hosts, "operator reopen --accept-lost-refusals").await;
        assert_ne!(ran.code, Some(0), "{ran:?}");
        ran.stderr.contains("only the first store was searched").then_some(())
    };
    eventually("a search of the first store", is_searched).await;
    run(&hosts, "operator reopen --accept-lost-refusals --without-archive").await.succeeded();
    assert!(run(&hosts, "operator blocked-wallets").await.succeeded().contains(&wallet(1)));
}

#[tokio::test]
async fn commands_that_were_refused_or_cancelled_count_for_nothing() {
    let lose = async |hosts: &Hosts| {
        let line = format!("operator block-wallet {}", wallet(0));
        run(hosts, &line).await.failed_naming(&["wallet_needed"]);
        let asked =
            run(hosts, "operator rotate-token bank-01 --new-token-file new").await.succeeded();
        run(hosts, &format!("operator cancel-request {}", field(&asked, "id"))).await.succeeded();
        run(hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
        run(hosts, &format!("operator block-wallet {}", wallet(2))).await.succeeded();
        // Only its result shows that this had not expired.
        let old = "--command-id @0000000000001/old";
        run(hosts, &format!("operator unblock-wallet {} {old}", wallet(2))).await.succeeded();
        None
    };
    review(lose, async |hosts| {
        let listed = run(hosts, "operator blocked-wallets").await.succeeded();
        assert!(listed.contains(&wallet(1)) && !listed.contains(&wallet(2)), "{listed}");
        assert_eq!(run(hosts, "operator acts").await.succeeded().matches("carryOver").count(), 1);
        run(hosts, "operator reopen --confirm-end").await.succeeded();
    })
    .await;
}

#[tokio::test]
async fn a_second_restore_takes_what_the_first_carried_over() {
    let mut piece = PathBuf::new();
    let (hosts, cluster, mut nodes) = first_review(async |hosts| {
        run(hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
        piece = pieces(hosts).remove(0);
        None
    })
    .await;
    run(&hosts, "operator reopen --confirm-end").await.succeeded();
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    fs::remove_dir_all(piece.ancestors().nth(2).unwrap()).unwrap();
    let _nodes = restore(&hosts, &cluster, 2).await;
    assert!(run(&hosts, "operator blocked-wallets").await.succeeded().contains(&wallet(1)));
}

#[tokio::test]
async fn a_freeze_is_not_carried_over_to_a_bank_that_was_admitted_again() {
    let admit = async |hosts: &Hosts, name: &str, byte| {
        let hash = B256::repeat_byte(byte).to_string();
        hosts.run_as_both(&["operator", "add-bank", name, "--token-hash", &hash]).await.succeeded();
    };
    let (hosts, cluster, mut nodes) = first_review(async |hosts| {
        admit(hosts, "oak", 1).await;
        run(hosts, "operator freeze oak").await.succeeded();
        run(hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
        None
    })
    .await;
    admit(&hosts, "elm", 2).await;
    fs::remove_dir_all(hosts.home().join("monday")).unwrap();
    run(&hosts, "backup monday").await.succeeded();
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    let _nodes = restore(&hosts, &cluster, 2).await;
    run(&hosts, "operator reopen --confirm-end").await.succeeded();
    let acts = run(&hosts, "operator acts").await.succeeded();
    assert_eq!(acts.matches("carryOver").count(), acts.matches(&wallet(1)).count(), "{acts}");
}

#[tokio::test]
async fn a_token_that_the_officers_replaced_for_a_bank_of_the_lost_history_stays_ended() {
    let [leaked, new] = [1, 2].map(|byte| B256::repeat_byte(byte).to_string());
    let lose = async |hosts: &Hosts| {
        for (act, hash) in [("add-bank", &leaked), ("rotate-token", &new)] {
            hosts.run_as_both(&["operator", act, "oak", "--token-hash", hash]).await.succeeded();
        }
        run(hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
        None
    };
    review(lose, async |hosts| {
        run(hosts, "operator reopen --confirm-end").await.succeeded();
        let reuse = ["operator", "rotate-token", "bank-01", "--token-hash", &leaked];
        hosts.run(&reuse).await.failed_naming(&["token_in_use"]);
    })
    .await;
}

#[tokio::test]
async fn a_refused_blocking_of_a_new_account_for_fees_counts_for_nothing() {
    let lose = async |hosts: &Hosts| {
        hosts
            .run_as_both(&["operator", "rotate-key", "fees", "--address", &wallet(2)])
            .await
            .succeeded();
        run(hosts, &format!("operator block-wallet {}", wallet(2)))
            .await
            .failed_naming(&["wallet_needed"]);
        run(hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
        None
    };
    review(lose, async |hosts| {
        run_as_both(hosts, &format!("operator rotate-key fees --address {}", wallet(3))).await;
        run(hosts, "operator reopen --confirm-end").await.succeeded();
        let listed = run(hosts, "operator blocked-wallets").await.succeeded();
        assert!(!listed.contains(&wallet(2)), "a refused blocking took effect");
    })
    .await;
}

#[tokio::test]
async fn a_bank_that_was_admitted_and_frozen_after_the_backup_is_frozen_when_it_is_admitted_again()
{
    let hash = B256::repeat_byte(1).to_string();
    let admit = ["operator", "add-bank", "oak", "--token-hash", &hash];
    let lose = async |hosts: &Hosts| {
        hosts.run_as_both(&admit).await.succeeded();
        run(hosts, "operator freeze oak").await.succeeded();
        run(hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
        None
    };
    review(lose, async |hosts| {
        hosts.run_as_both(&admit).await.succeeded();
        run(hosts, "operator reopen --confirm-end").await.succeeded();
        let acts = run(hosts, "operator acts").await.succeeded();
        assert_eq!(acts.matches("carryOver").count(), 2, "the lost freeze is not carried over");
    })
    .await;
}

fn with_hash(act: &str, byte: u8) -> String {
    format!("operator {act} --token-hash {}", B256::repeat_byte(byte))
}

async fn run_as_both(hosts: &Hosts, line: &str) {
    hosts.run_as_both(&Vec::from_iter(line.split(' '))).await.succeeded();
}

const REPLACED: [(&str, u8); 3] =
    [("rotate-token bank-01", 1), ("add-bank oak", 2), ("add-read-token auditor", 3)];

/// Installs the tokens of [`REPLACED`], and ends each again.
async fn install_and_replace_tokens(hosts: &Hosts) {
    let [takeover, admission, reader] = REPLACED.map(|(act, byte)| with_hash(act, byte));
    run_as_both(hosts, &takeover).await;
    run_as_both(hosts, &admission).await;
    run(hosts, &reader).await.succeeded();
    run_as_both(hosts, &with_hash("rotate-token bank-01", 4)).await;
    run_as_both(hosts, &with_hash("rotate-token oak", 5)).await;
    run(hosts, "operator remove-read-token auditor").await.succeeded();
    run(hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
}

async fn assert_none_is_installed_again(hosts: &Hosts) {
    for (act, byte) in REPLACED {
        run(hosts, &with_hash(act, byte)).await.failed_naming(&["token_in_use"]);
    }
}

#[tokio::test]
async fn redoing_a_lost_act_installs_no_token_that_was_later_replaced_or_removed() {
    let lose = async |hosts: &Hosts| {
        install_and_replace_tokens(hosts).await;
        None
    };
    let (hosts, cluster, _nodes) = first_review(lose).await;
    assert_none_is_installed_again(&hosts).await;
    run_as_both(&hosts, &with_hash("rotate-token bank-01", 4)).await;
    run_as_both(&hosts, &with_hash("add-bank oak", 5)).await;
    run(&hosts, "operator reopen --confirm-end").await.succeeded();
    let has_copy =
        || cluster.of_role(Role::Ledger).any(|it| it.data_dir.join("lost-history").exists());
    eventually("the copy is deleted", async || (!has_copy()).then_some(())).await;
}

#[tokio::test]
async fn past_a_lost_piece_no_token_is_installed_again_and_no_restriction_is_lifted() {
    let lose = async |hosts: &Hosts| {
        let count = until_archived(hosts).await;
        install_and_replace_tokens(hosts).await;
        run(hosts, &format!("operator unblock-wallet {}", wallet(1))).await.succeeded();
        run(hosts, "operator freeze oak").await.succeeded();
        Some(count - 1)
    };
    review(lose, async |hosts| {
        assert_none_is_installed_again(hosts).await;
        run_as_both(hosts, &with_hash("rotate-token bank-01", 6)).await;
        // The leader searches again while this waits, and must leave that new token alone.
        run(hosts, "operator reopen --confirm-end").await.failed_naming(&["--without-archive"]);
        run(hosts, "operator reopen --confirm-end --without-archive").await.succeeded();
        run_as_both(hosts, &with_hash("add-bank oak", 7)).await;
        assert!(run(hosts, "operator blocked-wallets").await.succeeded().contains(&wallet(1)));
        // They are the first token of bank-01, the blocking and the freeze.
        let acts = run(hosts, "operator acts").await.succeeded();
        assert_eq!(acts.matches("carryOver").count(), 3, "{acts}");
    })
    .await;
}

#[tokio::test]
async fn what_the_backup_has_is_not_carried_over() {
    let lose = async |hosts: &Hosts| {
        run(hosts, "operator freeze bank-01").await.succeeded();
        run(hosts, &format!("operator block-wallet {}", wallet(2))).await.succeeded();
        fs::remove_dir_all(hosts.home().join("monday")).unwrap();
        run(hosts, "backup monday").await.succeeded();
        run(hosts, &format!("operator block-wallet {}", wallet(1))).await.succeeded();
        None
    };
    review(lose, async |hosts| {
        run(hosts, "operator reopen --confirm-end").await.succeeded();
        let acts = run(hosts, "operator acts").await.succeeded();
        assert_eq!(acts.matches("carryOver").count(), 1, "{acts}");
    })
    .await;
}

/// With a file in their folder's place, no piece or snapshot can be stored until the result is called.
async fn take_archive_away(hosts: &Hosts) -> impl FnOnce() + use<> {
    until_archived(hosts).await;
    let folder = pieces(hosts)[0].ancestors().nth(4).unwrap().to_owned();
    let aside = hosts.home().join("aside");
    fs::rename(&folder, &aside).unwrap();
    let replace = async || {
        fs::remove_dir_all(&folder).ok();
        fs::write(&folder, "").ok()
    };
    eventually("a file in the folder's place", replace).await;
    move || {
        fs::remove_file(&folder).unwrap();
        fs::rename(&aside, &folder).unwrap();
    }
}

/// Nothing that survives shows the replacement, or that the archive lacks it.
#[tokio::test]
async fn a_restore_revives_no_token_that_was_replaced_while_the_archive_was_away() {
    let (hosts, cluster, mut nodes) = start().await;
    run_as_both(&hosts, "operator rotate-token bank-01 --new-token-file leaked").await;
    run(&hosts, "backup monday").await.succeeded();
    let put_back = take_archive_away(&hosts).await;
    let replaced = run(&hosts, "bank --token-file leaked rotate-token --new-token-file new").await;
    replaced.failed_naming(&["has applied", "not_archived", "--command-id"]);
    run(&hosts, "bank --token-file new balance").await.succeeded();
    Hosts::kill(&mut nodes).await;
    put_back();

    let _nodes = restore_backup(&hosts, &cluster, 1).await;
    let acts = async || run(&hosts, "operator acts").await.stdout.contains("restore").then_some(());
    eventually("the review", acts).await;
    run(&hosts, "operator reopen --confirm-end").await.succeeded();
    run(&hosts, "bank --token-file new balance").await.failed_naming(&["unauthenticated"]);
    let allocate =
        |token| format!("bank --token-file {token} allocate 1 --to bank-02 --drawer any");
    let spent = run(&hosts, &allocate("leaked")).await;
    assert_ne!(spent.code, Some(0), "a token that had been replaced works again");
    spent.failed_naming(&["bank_in_review"]);

    run_as_both(&hosts, "operator rotate-token bank-01 --new-token-file new").await;
    run(&hosts, &allocate("leaked")).await.failed_naming(&["unauthenticated"]);
    run(&hosts, "bank --token-file new rejoin").await.succeeded();
    run(&hosts, &allocate("new")).await.succeeded();
}

/// An accepted allocation of 10 from bank-01 to bank-02.
async fn allocate(hosts: &Hosts) -> String {
    let made = run(hosts, "bank --as bank-01 allocate 10 --to bank-02 --drawer any").await;
    let id = field(&made.succeeded(), "id").to_owned();
    run(hosts, &format!("bank --as bank-02 accept {id}")).await.succeeded();
    id
}

#[tokio::test]
async fn what_banks_took_back_stays_so_and_what_wallets_drew_can_be_drawn_again() {
    let mut ids = Vec::new();
    let (hosts, cluster, mut nodes) = first_review(async |hosts| {
        for _ in 0..5 {
            ids.push(allocate(hosts).await);
        }
        let bank =
            async |bank, line: String| run(hosts, &format!("bank --as bank-0{bank} {line}")).await;
        let deposit = bank(1, format!("deposit 10 --wallet {}", wallet(2))).await.succeeded();
        ids.push(field(&deposit, "id").to_owned());
        let [revoked, reduced, unaccepted, accepted, spent, deposit] = &ids[..] else {
            unreachable!()
        };
        bank(1, format!("reduce {reduced} 1")).await.succeeded();
        fs::remove_dir_all(hosts.home().join("monday")).unwrap();
        run(hosts, "backup monday").await.succeeded();

        let client = client_of(Cluster::read(&hosts.home().join("deployment")).unwrap());
        for (key, id, amount) in [(DEV_KEYS[0], reduced, 4), (DEV_KEYS[1], spent, 10)] {
            let sent = client.withdraw(key, id.parse().unwrap(), "bank-02", coins(amount)).await;
            assert_eq!(outcome(&client, sent.unwrap().0).await.status, "finalized");
        }
        for (by, line) in [
            (1, format!("revoke {revoked}")),
            (1, format!("cancel-deposit {deposit}")),
            (1, format!("reduce {reduced} 2 --command-id twice")),
            (1, format!("reduce {reduced} 2 --command-id twice")),
            (2, format!("withdraw-acceptance {unaccepted}")),
            (2, format!("withdraw-acceptance {accepted}")),
            (2, format!("accept {accepted}")),
        ] {
            bank(by, line).await.succeeded();
        }
        bank(1, format!("reduce {accepted} 11")).await.failed_naming(&["allocation_insufficient"]);
        bank(1, format!("reduce {spent} 5")).await.failed_naming(&["allocation_spent"]);
        bank(1, format!("revoke {spent}")).await.failed_naming(&["allocation_spent"]);
        bank(2, format!("revoke {accepted}")).await.failed_naming(&["forbidden"]);
        None
    })
    .await;
    // A second restore, from within the first one's review, reduces nothing again.
    let has_reduced = async || run(&hosts, "operator acts").await.stdout.find("reduced");
    eventually("the reduction", has_reduced).await;
    fs::remove_dir_all(hosts.home().join("monday")).unwrap();
    run(&hosts, "backup monday").await.succeeded();
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    let _nodes = restore(&hosts, &cluster, 2).await;
    run(&hosts, "operator reopen --confirm-end").await.succeeded();
    for bank in ["bank-01", "bank-02"] {
        run_as_both(&hosts, &format!("bank --as {bank} rejoin")).await;
    }
    let expected =
        [("revoked", "0"), ("live", "7"), ("offered", "10"), ("live", "10"), ("live", "10")];
    for (id, expected) in ids.iter().zip(expected) {
        let shown = run(&hosts, &format!("bank --as bank-01 allocation {id}")).await.succeeded();
        assert_eq!((field(&shown, "state"), field(&shown, "amount")), expected);
    }
    let deposit = run(&hosts, &format!("bank --as bank-01 show-deposit {}", ids[5])).await;
    assert_eq!(field(&deposit.succeeded(), "state"), "cancelled");
    let (client, revoked) = (client_of(cluster), ids[0].parse().unwrap());
    let send = async || client.withdraw(DEV_KEYS[2], revoked, "bank-02", coins(10)).await.ok();
    let drawn = outcome(&client, eventually("a send", send).await.0).await;
    assert_eq!(drawn.reason.as_deref(), Some("allocation_revoked"));
}

#[tokio::test]
async fn a_confirmer_stays_removed_if_both_officers_had_removed_it() {
    let (hosts, _, _nodes) = first_review(async |hosts| {
        for (name, seed) in [("birch", 1), ("cedar", 2)] {
            let key = B256::from(SecretKey::from(B256::repeat_byte(seed)).public());
            let asked =
                run(hosts, &format!("operator set-confirmer {name} {key} --unchecked")).await;
            hosts.approve(&asked, &["--unchecked"]).await.succeeded();
        }
        fs::remove_dir_all(hosts.home().join("monday")).unwrap();
        run(hosts, "backup monday").await.succeeded();
        run_as_both(hosts, "operator remove-confirmer birch").await;
        run(hosts, "operator remove-confirmer cedar").await.succeeded();
        None
    })
    .await;
    // It has no verifier to show its key.
    run(&hosts, "operator reopen --confirm-end").await.failed_naming(&["1, such as cedar"]);
    let key = B256::from(SecretKey::from(B256::repeat_byte(2)).public());
    let asked = run(&hosts, &format!("operator set-confirmer cedar {key} --unchecked")).await;
    hosts.approve(&asked, &["--unchecked"]).await.succeeded();
    run(&hosts, "operator reopen --confirm-end").await.succeeded();
    let listed = run(&hosts, "operator confirmers").await.succeeded();
    assert!(!listed.contains("birch") && listed.contains("cedar"), "{listed}");
}

#[tokio::test]
async fn a_chain_restored_at_version_5_reopens_with_no_old_right_once_version_6_is_active() {
    let (hosts, cluster, mut nodes) = start_at(5).await;
    let id = allocate(&hosts).await;
    run(&hosts, "backup monday").await.succeeded();
    run(&hosts, &format!("bank --as bank-01 revoke {id}")).await.succeeded();
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    let _nodes = restore_backup(&hosts, &cluster, 1).await;
    let log = cluster.of_role(Role::Ledger).next().unwrap().log_file();
    let has_searched = async || fs::read_to_string(&log).unwrap().find("only protocol version 6");
    eventually("the search end", has_searched).await;

    run(&hosts, "operator reopen --confirm-end")
        .await
        .failed_naming(&["only protocol version 7", "operator activate"]);
    // As the command of the earlier release would.
    let (ledger, limit) =
        (cluster.operator_net().unwrap().group(Role::Ledger), Duration::from_secs(3));
    let review = ledger.call(&GetReview, 10 * limit).await.unwrap().unwrap().0;
    let refusal = ledger.call(&Reopen(review), 10 * limit).await.unwrap_err();
    assert!(refusal.to_string().contains("older than Harrowgate"), "{refusal}");
    // Genesis says that this is no devnet, whatever the caller claims.
    let end = EndReview {
        review,
        is_devnet: true,
        newest_keys: Vec::new(),
        granted: None,
        accepted: None,
    };
    let refusal = ledger.call(&end, 10 * limit).await.unwrap_err();
    assert!(refusal.to_string().contains("only protocol version 7"), "{refusal}");

    assert!(run(&hosts, "operator activate").await.succeeded().contains("version 6 waits"));
    run(&hosts, "operator rejoin").await.failed_naming(&["not_activated", "participant's own key"]);
    let status =
        async || run(&hosts, "status").await.stdout.find("waits for the officers, and then");
    eventually("the status name the officers", status).await;
    let rotate = "operator rotate-token approver --token-file deployment/approver.token";
    run(&hosts, &format!("{rotate} --new-token-file second")).await.succeeded();
    let key = B256::from(files::read_genesis(&cluster.genesis).unwrap().confirmers["alder"]);
    let asked = run(&hosts, &format!("operator set-confirmer alder {key} --unchecked")).await;
    let asked = field(&asked.succeeded(), "id").to_owned();
    run(&hosts, &format!("operator approve {asked} --token-file second --unchecked"))
        .await
        .succeeded();
    let activate =
        async || Some(run(&hosts, "operator activate").await).filter(|it| it.code == Some(0));
    assert!(eventually("an activation", activate).await.stdout.contains("version 7 is active"));
    assert!(
        run(&hosts, "operator reopen --confirm-end").await.succeeded().contains("yet to rejoin")
    );
    let acts = run(&hosts, "operator acts").await.succeeded();
    assert!(acts.lines().any(|it| it.contains("carryOver") && it.contains(&id)), "{acts}");
}

/// Such a devnet has no party to wait for, but its genesis does not excuse it from the archive.
#[tokio::test]
async fn a_lost_revocation_keeps_even_an_old_devnet_closed_at_version_5() {
    let mut net = crate::upgrading::start_on_fixture("0.3.0-in-flight").await;
    let id = net.client.live_allocation(0, 1, coins(5)).await.unwrap();
    net.run(&["backup", "monday"]).await.succeeded();
    let (token, revoke) = (&net.client.cluster.banks[0].token, serde_json::json!({ "id": id }));
    net.client
        .command::<serde_json::Value>(token, "harrowgate_revokeAllocation", revoke)
        .await
        .unwrap();
    crate::losing_every_disk::until_archived(&net).await;
    crate::restoring::restore(&mut net).await;
    let has_searched = async || {
        let mut logs = net.client.cluster.of_role(Role::Ledger).map(|it| it.log_file());
        logs.find(|it| fs::read_to_string(it).unwrap().contains("only protocol version 6"))
    };
    eventually("the search end", has_searched).await;
    let reopened = net.run(&["operator", "reopen", "--confirm-end"]).await;
    reopened.failed_naming(&["only protocol version 6"]);
}

#[tokio::test]
async fn with_the_old_entries_removed_the_tables_show_what_banks_took_back() {
    let (hosts, cluster, mut nodes) = start().await;
    let ids = [allocate(&hosts).await, allocate(&hosts).await, allocate(&hosts).await];
    run(&hosts, "backup monday").await.succeeded();
    for line in ["1 revoke", "1 reduce", "2 withdraw-acceptance"].into_iter().zip(&ids) {
        let amount = if line.0.ends_with("reduce") { " 9" } else { "" };
        run(&hosts, &format!("bank --as bank-0{} {}{amount}", line.0, line.1)).await.succeeded();
    }
    until_archived(&hosts).await;
    let snapshots = || {
        let all = crate::archiving::files_under(&hosts.home().join("archive")).into_iter();
        Vec::from_iter(all.filter(|it| it.to_str().unwrap().contains("/ledger/snapshots/")))
    };
    let (old_pieces, old_snapshots) = (pieces(&hosts), snapshots());
    // The leader mends this with a new snapshot. If only a piece were lost, one that has just been
    // elected or stalled would store that piece again.
    old_snapshots.iter().for_each(|it| fs::remove_file(it).unwrap());
    let is_new = |it: &PathBuf| !old_snapshots.contains(it) && !it.to_str().unwrap().contains('#');
    eventually("a snapshot", async || snapshots().into_iter().find(is_new)).await;
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    old_pieces.iter().chain(&old_snapshots).for_each(|it| _ = fs::remove_file(it));

    let _nodes = restore_backup(&hosts, &cluster, 1).await;
    let log = cluster.of_role(Role::Ledger).next().unwrap().log_file();
    eventually("the warning", async || fs::read_to_string(&log).unwrap().find("are gone")).await;
    // A later try might read them, so nothing that cannot be undone is assumed until the operator says so.
    let acts = run(&hosts, "operator acts").await.succeeded();
    assert!(!ids.iter().any(|id| acts.contains(id)), "{acts}");
    let reopen = "operator reopen --accept-lost-refusals --without-archive";
    let reopens = async || run(&hosts, reopen).await.code.filter(|code| *code == 0);
    eventually("the end of the review", reopens).await;
    let acts = run(&hosts, "operator acts").await.succeeded();
    for (id, act) in ids.iter().zip(["closed", "reduced", "unaccepted"]) {
        assert!(acts.lines().any(|it| it.contains(id) && it.contains(act)), "{act} in {acts}");
    }
}

async fn as_owner(hosts: &Hosts, line: String) -> Ran {
    run(hosts, &format!("bank --as bank-01 {line}")).await
}

async fn draw(hosts: &Hosts, id: &str, amount: u128) {
    let client = client_of(Cluster::read(&hosts.home().join("deployment")).unwrap());
    let id = id.parse().unwrap();
    let send = async || client.withdraw(DEV_KEYS[0], id, "bank-02", coins(amount)).await.ok();
    assert_eq!(outcome(&client, eventually("a send", send).await.0).await.status, "finalized");
}

/// Ends the review, and gives what is then left in each allocation.
async fn amounts_after_review(hosts: &Hosts, ids: &[String]) -> Vec<String> {
    let reopen = async || {
        Some(run(hosts, "operator reopen --confirm-end").await).filter(|it| it.code == Some(0))
    };
    eventually("the end of the review", reopen).await;
    run_as_both(hosts, "bank --as bank-01 rejoin").await;
    let mut amounts = Vec::new();
    for id in ids {
        let shown = as_owner(hosts, format!("allocation {id}")).await.succeeded();
        amounts.push(field(&shown, "amount").to_owned());
    }
    amounts
}

#[tokio::test]
async fn a_lost_reduction_counts_only_as_far_as_it_exceeds_the_lost_top_ups() {
    let (hosts, cluster, mut nodes) = start().await;
    let ids = [allocate(&hosts).await, allocate(&hosts).await, allocate(&hosts).await];
    run(&hosts, "backup monday").await.succeeded();
    for (id, (top_up, reduction)) in ids.iter().zip([(5, 5), (5, 8), (1, 5)]) {
        as_owner(&hosts, format!("top-up {id} {top_up}")).await.succeeded();
        as_owner(&hosts, format!("reduce {id} {reduction}")).await.succeeded();
        draw(&hosts, id, 4).await;
    }
    let refused = as_owner(&hosts, format!("top-up {} 99999999999", ids[1])).await;
    refused.failed_naming(&["insufficient_funds"]);
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    let mut nodes = restore_backup(&hosts, &cluster, 1).await;
    assert_eq!(amounts_after_review(&hosts, &ids).await, ["10", "7", "6"]);

    // The second lost history had carried those reductions over, and had gone on from there.
    as_owner(&hosts, format!("top-up {} 2", ids[1])).await.succeeded();
    as_owner(&hosts, format!("reduce {} 2", ids[2])).await.succeeded();
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    let _nodes = restore_backup(&hosts, &cluster, 2).await;
    assert_eq!(amounts_after_review(&hosts, &ids).await, ["10", "9", "4"]);
}

#[tokio::test]
async fn a_refused_reduction_counts_for_nothing_after_its_result_has_left_the_disks() {
    let (hosts, cluster, mut nodes) = start_with(VERSION, "retain = '30s'").await;
    let ids = [allocate(&hosts).await];
    run(&hosts, "backup monday").await.succeeded();
    draw(&hosts, &ids[0], 4).await;
    as_owner(&hosts, format!("reduce {} 1", ids[0])).await.succeeded();
    let refused = as_owner(&hosts, format!("reduce {} 6 --command-id too-much", ids[0])).await;
    refused.failed_naming(&["allocation_insufficient"]);
    let data_dir = &cluster.of_role(Role::Ledger).next().unwrap().data_dir;
    let is_on_disk = async || {
        let mut files = crate::archiving::files_under(data_dir).into_iter();
        files.any(|file| {
            let has_it = |bytes: Vec<u8>| bytes.windows(8).any(|it| it == b"too-much");
            file.parent().unwrap().ends_with("segments") && fs::read(file).is_ok_and(has_it)
        })
    };
    eventually("the result's segment", async || is_on_disk().await.then_some(())).await;
    eventually("its dropping", async || (!is_on_disk().await).then_some(())).await;
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    let _nodes = restore_backup(&hosts, &cluster, 1).await;
    assert_eq!(amounts_after_review(&hosts, &ids).await, ["9"]);
}

#[tokio::test]
async fn edits_that_a_lost_history_inherited_or_made_after_its_review_all_count() {
    let (hosts, cluster, mut nodes) = start().await;
    let ids = [allocate(&hosts).await, allocate(&hosts).await];
    run(&hosts, "backup first").await.succeeded();
    as_owner(&hosts, format!("reduce {} 2", ids[0])).await.succeeded();
    run(&hosts, &format!("bank --as bank-02 withdraw-acceptance {}", ids[1])).await.succeeded();
    run(&hosts, "backup monday").await.succeeded();
    as_owner(&hosts, format!("reduce {} 1", ids[0])).await.succeeded();
    let restore_from = async |nodes: &mut Vec<Child>, backup: &str, epoch| {
        until_archived(&hosts).await;
        Hosts::kill(nodes).await;
        if backup != "monday" {
            fs::remove_dir_all(hosts.home().join("monday")).unwrap();
            fs::rename(hosts.home().join(backup), hosts.home().join("monday")).unwrap();
        }
        *nodes = restore(&hosts, &cluster, epoch).await;
    };
    restore_from(&mut nodes, "monday", 1).await;
    let has_reduced = async || run(&hosts, "operator acts").await.stdout.find("reduced");
    eventually("the reduction", has_reduced).await;
    run(&hosts, "backup in-review").await.succeeded();
    assert_eq!(amounts_after_review(&hosts, &ids).await, ["7", "10"]);
    as_owner(&hosts, format!("reduce {} 3", ids[0])).await.succeeded();

    restore_from(&mut nodes, "in-review", 2).await;
    assert_eq!(amounts_after_review(&hosts, &ids).await, ["4", "10"]);

    // Only the later histories' snapshots and rows still show what the first one did.
    let is_first = |it: &PathBuf| {
        let parts = ["entries", "snapshots", "manifest"].map(|part| format!("/ledger/{part}/0-"));
        parts.iter().any(|part| it.to_str().unwrap().contains(part))
    };
    let objects = crate::archiving::files_under(&hosts.home().join("archive"));
    objects.into_iter().filter(is_first).for_each(|it| fs::remove_file(it).unwrap());
    restore_from(&mut nodes, "first", 3).await;
    assert_eq!(amounts_after_review(&hosts, &ids).await, ["4", "10"]);
    let shown = as_owner(&hosts, format!("allocation {}", ids[1])).await.succeeded();
    assert_eq!(field(&shown, "state"), "offered");
}

#[tokio::test]
async fn a_reduction_that_this_history_has_under_another_name_is_not_made_again() {
    let (hosts, cluster, mut nodes) = start().await;
    let ids = [allocate(&hosts).await];
    run(&hosts, "backup monday").await.succeeded();
    as_owner(&hosts, format!("reduce {} 3", ids[0])).await.succeeded();
    run(&hosts, "backup tuesday").await.succeeded();
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    let mut nodes = restore_backup(&hosts, &cluster, 1).await;
    assert_eq!(amounts_after_review(&hosts, &ids).await, ["7"]);
    run_as_both(&hosts, "bank --as bank-02 rejoin").await;
    draw(&hosts, &ids[0], 2).await;
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;

    fs::remove_dir_all(hosts.home().join("monday")).unwrap();
    fs::rename(hosts.home().join("tuesday"), hosts.home().join("monday")).unwrap();
    let _nodes = restore_backup(&hosts, &cluster, 2).await;
    assert_eq!(amounts_after_review(&hosts, &ids).await, ["7"]);
}

/// Harrowgate has reached the present time before it learns of the loss.
#[tokio::test]
async fn what_banks_took_back_stays_so_when_harrowgate_finds_itself_on_old_disks() {
    let (hosts, cluster, mut nodes) = start_with(VERSION, "retain = '30s'").await;
    let ids = [allocate(&hosts).await, allocate(&hosts).await];
    Hosts::kill(&mut nodes).await;
    let folders =
        || cluster.nodes.iter().map(|it| (&it.data_dir, it.data_dir.with_extension("old")));
    for (folder, image) in folders().filter(|it| it.0.exists()) {
        assert!(Command::new("cp").arg("-R").args([folder, &image]).status().unwrap().success());
    }
    let mut nodes = hosts.spawn(&cluster, "all");
    let reduces = async || as_owner(&hosts, format!("reduce {} 9 --command-id lost", ids[0])).await;
    eventually("the reduction", async || (reduces().await.code == Some(0)).then_some(())).await;
    run(&hosts, &format!("bank --as bank-02 withdraw-acceptance {}", ids[1])).await.succeeded();
    let sealed = || {
        let objects = crate::archiving::files_under(&hosts.home().join("archive"));
        objects.iter().filter(|it| it.parent().unwrap().ends_with("ledger")).count()
    };
    let before = sealed();
    eventually("their segment", async || (sealed() > before + 2).then_some(())).await;
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    // A search that starts from the reboot allows for so much.
    tokio::time::sleep(kestrel_retention::RESTORE_LOSS + Duration::from_secs(2)).await;

    for (folder, image) in folders().filter(|it| it.1.exists()) {
        kestrel_raft::admin::erase_mark(folder).unwrap();
        fs::remove_dir_all(folder).and_then(|()| fs::rename(image, folder)).unwrap();
    }
    let _nodes = hosts.spawn(&cluster, "all");
    crate::restoring::until_review_has_begun(&cluster).await;
    assert_eq!(amounts_after_review(&hosts, &ids).await, ["1", "10"]);
    let shown = as_owner(&hosts, format!("allocation {}", ids[1])).await.succeeded();
    assert_eq!(field(&shown, "state"), "offered");
}
