//! Measurements, which print figures and assert only that nothing was lost. Run them alone:
//! `cargo test --release -p kestrel-raft --test faults measure -- --ignored --nocapture --test-threads 1`

use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::{interval, sleep};

use crate::{
    group::{Client, Group},
    member::BALLAST_BYTES,
};

/// Starts `per_s` commands a second whatever the replies do, and returns their waits in order.
async fn load(client: &Client, per_s: u32, bytes: usize, seconds: u32) -> Vec<Duration> {
    let (mut pace, mut puts) = (interval(Duration::from_secs(1) / per_s), Vec::new());
    for _ in 0..per_s * seconds {
        pace.tick().await;
        let (client, sent) = (client.clone(), Instant::now());
        puts.push(tokio::spawn(async move {
            client.put(1, bytes).await;
            sent.elapsed()
        }));
    }
    let mut waits: Vec<_> = join_all(puts).await.into_iter().map(Result::unwrap).collect();
    waits.sort();
    waits
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn latency() {
    for (per_s, bytes) in [(100, 200), (3000, 200), (1000, 20_000), (1000, 50_000)] {
        let group = Group::of(5).await;
        group.client.aim_at(group.leader().await);
        let waits = load(&group.client, per_s, bytes, 10).await;
        let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
        println!("{per_s}/s of {bytes} bytes: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
        group.verify().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn losing_the_leader() {
    let mut group = Group::of(5).await;
    let client = group.client.clone();
    for fault in ["kill", "pause", "cut off"] {
        let mut longest = Vec::new();
        for _ in 0..5 {
            let leader = group.leader().await;
            client.aim_at((leader + 1) % 5);
            let strike = async {
                sleep(Duration::from_millis(500)).await;
                match fault {
                    "kill" => group.kill(leader),
                    "pause" => group.signal(leader, "STOP"),
                    _ => group.cut_off(leader),
                }
            };
            longest.extend(tokio::join!(load(&client, 1000, 200, 2), strike).0.pop());
            let successor = group.leader().await;
            match fault {
                "kill" => group.start(leader),
                "pause" => group.signal(leader, "CONT"),
                _ => group.heal(leader),
            }
            group.verify().await;
            if group.leader().await != successor {
                println!("{fault}: the leader changed again when the old one returned");
            }
        }
        println!("{fault}: longest wait through a follower {longest:.0?}");
    }
}

/// `COPY_MB` sets the size of the tables. The three members need four times that on disk.
/// `COPY_TO` names another filesystem for the emptied member, so that it has a disk to itself.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn from_an_empty_disk_to_voting() {
    let megabytes: usize = std::env::var("COPY_MB").map_or(1000, |text| text.parse().unwrap());
    let mut group = Group::of(3).await;
    let client = group.client.clone();
    for _ in 0..megabytes / 8 {
        client.put(8, BALLAST_BYTES).await;
    }
    let emptied = group.roles().await.1[0];
    let mut own_disk = None;
    for _ in 0..3 {
        sleep(Duration::from_secs(10)).await;
        client.aim_at(group.leader().await);
        group.kill(emptied);
        group.wipe(emptied);
        drop(own_disk.take());
        own_disk = std::env::var_os("COPY_TO").map(|to| tempfile::tempdir_in(to).unwrap());
        if let Some(folder) = &own_disk {
            std::os::unix::fs::symlink(folder.path(), group.data(emptied)).unwrap();
        }
        let (started, mut longest) = (Instant::now(), Duration::ZERO);
        group.start(emptied);
        while client.look(emptied).await.is_none_or(|seen| seen.recovering) {
            let sent = Instant::now();
            client.put(1, 200).await;
            longest = longest.max(sent.elapsed());
        }
        println!(
            "{megabytes} MB: {:.1?}; longest write meanwhile {longest:.0?}",
            started.elapsed()
        );
        group.verify().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn losing_the_leader_with_slow_disks() {
    let mut group = Group::of(5).await;
    let slow = kestrel_faults::Fault::SlowSync { delay_ms: 500, only: Default::default() };
    (0..5).for_each(|member| group.inject(member, slow.clone()));
    for _ in 0..2 {
        group.client.put(5, 100).await;
        group.kill(group.leader().await);
        let killed = std::time::Instant::now();
        group.client.put(1, 100).await;
        println!("from the kill to the next write's answer: {:.1?}", killed.elapsed());
    }
}
