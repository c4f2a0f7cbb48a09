//! A seed draws what happens to a chain and to its archive, and then every disk is lost. Each restore
//! gives a chain that audits clean and has all that was final in time, or is refused and changes nothing.
//!
//! `KESTREL_ARCHIVE_SEED` runs another seed.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use alloy_primitives::{Address, B256};
use kestrel::wallet::DEV_KEYS;
use kestrel_protocol::Role;
use kestrel_retention::{PIECE_INTERVAL, RESTORE_LOSS};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{
    choosing::{RAN_AGAIN, end_the_drill, force_naming_nothing, start_a_drill},
    destroy, is_final, objects, restore_with, start_small, until_archived,
};
use crate::harness::{Devnet, pay};

const PAYEE: Address = Address::repeat_byte(1);
const RESTORES: usize = 5;
/// The kinds of object that a restore reads. Segments start with their first position.
const KINDS: [&str; 6] =
    ["/log/tail/", "/log/0", "/ledger/0", "/ledger/entries/", "/ledger/snapshots/", "/epochs/"];

type Copy = BTreeMap<PathBuf, Vec<u8>>;

#[derive(Clone, Copy, Debug)]
enum Event {
    NewLeaders,
    /// It shares the archive, and is given up.
    Drill,
    ForcedRecovery,
    /// Every upload since the last event lands again, as late ones and a second copy do.
    Repeat,
    Harm,
}

fn copy(net: &Devnet) -> Copy {
    let all = KINDS.iter().flat_map(|kind| objects(net, kind));
    all.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

fn put_back(copy: &Copy) {
    for (path, bytes) in copy {
        let partial = path.with_added_extension("late#1");
        fs::write(&partial, bytes).and_then(|()| fs::rename(partial, path)).unwrap();
    }
}

/// Removes, cuts or changes one object of a kind, or removes all the newest of them.
fn harm(net: &Devnet, kinds: &[&str], rng: &mut StdRng) {
    let all = objects(net, kinds.choose(rng).unwrap());
    let (place, how) = (rng.random::<f64>(), rng.random_range(0..4));
    let index = (place * all.len() as f64) as usize;
    let Some(path) = all.get(index) else { return };
    println!("harm {how} to {}", path.display());
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    match how {
        0 => fs::remove_file(path).unwrap(),
        1 => all[..=index].iter().for_each(|newer| fs::remove_file(newer).unwrap()),
        2 => fs::write(path, &bytes[..middle]).unwrap(),
        _ => {
            bytes.get_mut(middle).into_iter().for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        }
    }
}

/// Returns the payments of the chain with when each was final, and those of the drill.
async fn live_through(net: &mut Devnet, rng: &mut StdRng) -> (Vec<(B256, Instant)>, Vec<B256>) {
    let (mut paid, mut undone, mut earlier) = (Vec::new(), Vec::new(), Copy::new());
    let mut events =
        [Event::NewLeaders, Event::Drill, Event::ForcedRecovery, Event::Repeat, Event::Harm];
    events.shuffle(rng);
    net.run(&["backup", "monday"]).await.succeeded();
    for event in events {
        println!("{event:?}");
        let now = copy(net);
        match event {
            Event::NewLeaders => {
                for role in [Role::Log, Role::Ledger] {
                    let leader = net.leader(role).await;
                    net.kill(&leader).await;
                    net.restart(&leader);
                    net.until_ready(&leader).await;
                }
            }
            Event::Drill => {
                start_a_drill(net).await;
                net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
                undone.push(pay(&net.client, DEV_KEYS[1], PAYEE).await);
                tokio::time::sleep(PIECE_INTERVAL).await;
                end_the_drill(net).await;
            }
            Event::ForcedRecovery => {
                net.kill("ledger-1").await;
                let config = net.node("ledger-1").config.to_str().unwrap();
                // The drill was not declared, so a recovery after it has to name it.
                if undone.is_empty() {
                    force_naming_nothing(net, config).await;
                } else {
                    let force = ["replica", "recover", "--config", config, "--force"];
                    net.force(&force).await.succeeded();
                }
                net.restart_as_the_chain("ledger-1").await;
                net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
            }
            Event::Repeat => put_back(&earlier),
            Event::Harm => harm(net, &["/log/tail/", "/ledger/entries/"], rng),
        }
        paid.push((pay(&net.client, DEV_KEYS[0], PAYEE).await, Instant::now()));
        earlier = now;
    }
    (paid, undone)
}

#[tokio::test]
async fn whatever_the_archive_has_been_through_a_restore_is_right_or_refused() {
    let seed = std::env::var("KESTREL_ARCHIVE_SEED").map_or(1, |seed| seed.parse().unwrap());
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut net = start_small(&["--retain", "30s"]).await;
    let (paid, undone) = live_through(&mut net, rng).await;
    // A restore may lose its last seconds, so the last payment must lie before those.
    let last = paid.last().unwrap().1;
    tokio::time::sleep_until((last + RESTORE_LOSS + Duration::from_secs(1)).into()).await;
    until_archived(&net).await;
    destroy(&mut net).await;

    let (whole, snapshots) = (copy(&net), objects(&net, "/ledger/snapshots/0-").into_iter());
    let name = |path: PathBuf| Some(path.file_name()?.to_str()?.split_once('_')?.0.to_owned());
    let chain = snapshots.filter_map(name).max().unwrap();
    let record = net.home().join(".kestrel/bootstrap.json");
    let (recorded, mut later) = (fs::read(&record).unwrap(), Vec::new());
    // Each trial starts from the same moment, but in the last the deployment knows of a later epoch.
    // The archive is then an old copy, which takes the operator's consent.
    for (harms, knows_more) in (0..RESTORES).map(|harms| (harms, false)).chain([(0, true)]) {
        fs::write(&record, if knows_more { &later } else { &recorded }).unwrap();
        fs::remove_dir_all(net.home().join(".kestrel/archive")).unwrap();
        whole.keys().for_each(|path| fs::create_dir_all(path.parent().unwrap()).unwrap());
        put_back(&whole);
        (0..harms.min(2)).for_each(|_| harm(&net, &KINDS, rng));
        let both = async |flags: &[&str]| {
            let flags = &[flags, knows_more.then_some("--accept-loss").as_slice()].concat();
            [restore_with(&net, "log-1", flags).await, restore_with(&net, "ledger-1", flags).await]
        };
        let mut restored = both(&[]).await;
        // The drill has finalized a payment while the chain was stopped.
        if restored.iter().all(|ran| ran.stderr.contains(RAN_AGAIN)) {
            restored = both(&["--history", &chain]).await;
        }
        println!("{restored:#?}");
        if restored.iter().any(|ran| ran.code != Some(0)) {
            assert!(harms > 0, "an archive that the chain has kept whole restores it");
            let refused = restored.into_iter().filter(|ran| ran.code != Some(0));
            refused.for_each(|ran| ran.failed_naming(&[]));
            net.client.cluster.nodes.iter().for_each(|it| _ = fs::remove_dir_all(&it.data_dir));
            continue;
        }
        net.resume(&[]).await;
        net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
        for (hash, _) in &paid {
            assert!(is_final(&net, *hash).await);
        }
        for hash in &undone {
            assert!(!is_final(&net, *hash).await);
        }
        net.run(&["audit", "--from-genesis"]).await.succeeded();
        destroy(&mut net).await;
        later = fs::read(&record).unwrap();
    }
}
