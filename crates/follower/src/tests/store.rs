//! The folder of checkpoints, whole and damaged.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use alloy_primitives::keccak256;
use kestrel_chain::Block;
use kestrel_chain::testing::{self, Log, Wallet};
use kestrel_net::SetupError;
use kestrel_protocol::tx::decode;
use tempfile::TempDir;

use super::History;
use crate::StartError;
use crate::store::{Offer, Store};

struct Disk {
    history: History,
    dir: TempDir,
}

impl Disk {
    /// Deltas on genesis for the blocks in `deltas`, or on a snapshot if there is one.
    fn new(snapshot: Option<usize>, deltas: &[usize]) -> Self {
        let disk = Self { history: History::new(0), dir: TempDir::new().unwrap() };
        let mut store = disk.try_open(u64::MAX).unwrap().0;
        if let Some(number) = snapshot {
            store.save(&disk.history.blocks[1].clone().into()).unwrap();
            store = store.without_base();
            store.save(&disk.history.blocks[number].clone().into()).unwrap();
        }
        deltas.iter().for_each(|&number| {
            _ = store.save(&disk.history.blocks[number].clone().into()).unwrap()
        });
        disk
    }

    fn try_open(&self, latest: u64) -> Result<(Store, Block), StartError> {
        Store::open(self.dir.path().into(), &self.history.genesis.params, latest, || {
            Ok((*self.history.blocks[0]).clone())
        })
    }

    /// The number of the block that a restart gives, which must be a block of the history.
    fn restart(&self, latest: u64) -> u64 {
        let head = self.try_open(latest).unwrap().1;
        let expected = &self.history.blocks[head.header.number as usize];
        assert_eq!((head.hash(), head.state.root()), (expected.hash(), expected.state.root()));
        assert!(head.queued().eq(expected.queued()));
        head.header.number
    }

    fn path(&self, number: u64, kind: &str) -> PathBuf {
        self.dir.path().join(format!("{number:020}.{kind}"))
    }

    fn files(&self) -> usize {
        fs::read_dir(self.dir.path()).unwrap().count()
    }
}

#[test]
fn a_saved_block_outlasts_a_power_cut() {
    let (disk, record) = (Disk::new(None, &[]), TempDir::new().unwrap());
    let injector = kestrel_faults::Injector::default();
    let machine = injector.catch_syncs(disk.dir.path(), record.path()).unwrap();
    disk.try_open(u64::MAX).unwrap().0.save(&disk.history.blocks[3].clone().into()).unwrap();
    machine.cut_power().unwrap();
    assert_eq!(disk.restart(u64::MAX), 3);
}

#[test]
fn a_restart_gives_the_last_block_saved_and_carries_on() {
    for snapshot in [None, Some(2)] {
        let disk = Disk::new(snapshot, &[3, 5]);
        assert_eq!(
            disk.files(),
            2 + usize::from(snapshot.is_some()),
            "an image replaces older files"
        );
        assert_eq!(disk.restart(u64::MAX), 5);
        disk.try_open(u64::MAX).unwrap().0.save(&disk.history.blocks[6].clone().into()).unwrap();
        assert_eq!(disk.restart(u64::MAX), 6);
    }
}

#[test]
fn a_restart_goes_no_further_than_asked() {
    let disk = Disk::new(Some(2), &[3, 5]);
    assert_eq!([4, 2, 1].map(|latest| disk.restart(latest)), [3, 2, 0]);
}

#[test]
fn any_flipped_bit_or_torn_end_falls_back_to_the_block_before() {
    let disk = Disk::new(Some(2), &[3]);
    let paths = [disk.path(2, "image"), disk.path(3, "delta")];
    let good = paths.each_ref().map(|path| fs::read(path).unwrap());
    for (file, fallback) in [(0, 0), (1, 2)] {
        for at in (0..16).chain((16..good[file].len()).step_by(5)) {
            let mut flipped = good[file].clone();
            flipped[at] ^= 1 << (at % 8);
            for damaged in [&flipped[..], &good[file][..at]] {
                paths.iter().zip(&good).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
                fs::write(&paths[file], damaged).unwrap();
                // The delta may replace the snapshot's damaged value or root, and so give the true state.
                if file == 0 && damaged == flipped && disk.restart(u64::MAX) == 3 {
                    fs::remove_file(&paths[1]).unwrap();
                }
                assert_eq!(disk.restart(u64::MAX), fallback, "file {file}, byte {at}");
                assert_eq!(disk.files(), file, "what cannot be read is removed");
            }
        }
    }
}

/// A delta ends with its root, which only reading them one at a time would look at.
#[test]
fn deltas_are_read_as_one_change_and_only_the_last_root_counts() {
    for (damaged, expected) in [(3, 5), (5, 3)] {
        let disk = Disk::new(Some(2), &[3, 5]);
        let mut bytes = fs::read(disk.path(damaged, "delta")).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(disk.path(damaged, "delta"), bytes).unwrap();
        assert_eq!(disk.restart(u64::MAX), expected);
    }
}

#[test]
fn what_a_crash_leaves_behind_is_cleared() {
    let (disk, older) = (Disk::new(Some(4), &[5]), Disk::new(Some(2), &[3]));
    for (number, kind) in [(2, "image"), (3, "delta")] {
        fs::copy(older.path(number, kind), disk.path(number, kind)).unwrap();
    }
    fs::write(disk.dir.path().join(".tmpdraft"), "half a file").unwrap();
    assert_eq!((disk.restart(u64::MAX), disk.files()), (5, 2));
}

#[test]
fn a_failed_write_loses_nothing() {
    let disk = Disk::new(None, &[2]);
    let mut store = disk.try_open(u64::MAX).unwrap().0;
    fs::create_dir(disk.path(3, "delta")).unwrap();
    store.save(&disk.history.blocks[3].clone().into()).unwrap_err();
    store.save(&disk.history.blocks[4].clone().into()).unwrap();
    assert_eq!(disk.restart(u64::MAX), 4);
}

#[test]
fn a_later_format_is_refused_and_kept() {
    let disk = Disk::new(None, &[2]);
    let front = b"KCKP\x03\0\0\0\0\0\0\0";
    fs::write(disk.path(3, "delta"), [&front[..], &keccak256(front)[..]].concat()).unwrap();
    let refusal = disk.try_open(u64::MAX).err();
    assert!(matches!(refusal, Some(StartError::File(SetupError::Version { found: 3, .. }))));
    assert_eq!(disk.files(), 2);
}

#[test]
fn a_delta_lists_only_the_tombstones_and_floors_that_changed() {
    let [rich, poor] = [0, 1].map(Wallet::new);
    let mut params = testing::params();
    params.limits.sender_open = 3;
    let (genesis, first) = testing::genesis(params, &[rich.address]);
    let crowd = (2..500).map(|index| Wallet::new(index).pay(0, rich.address, 1));
    let unpaid = (1..6).map(|amount| poor.pay(0, rich.address, amount));
    let funding = rich.pay(0, poor.address, testing::BALANCE / 2);
    let mut dearer =
        decode(&poor.pay(0, rich.address, 9).raw).unwrap().as_eip1559().unwrap().tx().clone();
    dearer.max_priority_fee_per_gas += 1;
    dearer.max_fee_per_gas += 1;
    let spending = poor.sign(dearer);

    let (dir, mut log, mut head) = (TempDir::new().unwrap(), Log::default(), first.clone());
    let open =
        || Store::open(dir.path().into(), &genesis.params, u64::MAX, || Ok((*first).clone()));
    let mut seen = Vec::new();
    for txs in [Vec::from_iter(crowd), unpaid.collect(), vec![funding, spending], Vec::new()] {
        log.cut(2_000);
        txs.into_iter().for_each(|tx| drop(log.append(tx)));
        head = testing::child_with(head.clone(), log.from(head.end())).into();
        let mut store = open().unwrap().0;
        let before = store.saved().unwrap().bytes;
        store.save(&head.clone().into()).unwrap();
        let read = open().unwrap().1;
        assert_eq!(read.hash(), head.hash());
        let is_small = store.saved().unwrap().bytes - before < 5_000;
        seen.push((read.tombstone_count(), read.price_floor(poor.address).is_some(), is_small));
    }
    assert_eq!(
        seen,
        [(498, false, false), (501, true, true), (498, false, true), (498, false, true)]
    );
}

fn tip(block: &Arc<Block>, committed: u64) -> Offer {
    Offer { block: block.clone(), committed, note: vec![block.header.number as u8].into() }
}

fn names(disk: &Disk) -> Vec<String> {
    let paths = crate::store::list(disk.dir.path()).unwrap();
    let name =
        |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().trim_start_matches('0').into();
    paths.iter().map(name).collect()
}

#[test]
fn a_provisional_file_is_renamed_when_its_block_commits_and_removed_when_it_is_lost() {
    let (disk, rival) = (Disk::new(None, &[]), History::new(1).blocks);
    let (mut store, blocks) = (disk.try_open(u64::MAX).unwrap().0, &disk.history.blocks);
    for offer in [tip(&blocks[1], 0), tip(&rival[3], 0), tip(&rival[4], 1)] {
        store.save(&offer).unwrap();
    }
    assert_eq!(names(&disk), ["1.delta", "3.delta.provisional", "4.delta.provisional"]);
    store.save(&tip(&blocks[3], 2)).unwrap();
    assert_eq!(names(&disk), ["1.delta", "3.image.provisional"]);
    assert_eq!(disk.restart(u64::MAX), 3);

    let mut store = disk.try_open(u64::MAX).unwrap().0;
    let start = store.provisional_start().unwrap().unwrap();
    assert_eq!((&start.note[..], start.committed), (&[3][..], Some(blocks[1].proposal())));
    store.save(&blocks[5].clone().into()).unwrap();
    assert_eq!(names(&disk), ["3.image", "5.delta"]);
    assert!(disk.try_open(u64::MAX).unwrap().0.provisional_start().unwrap().is_none());
}

#[test]
fn a_provisional_snapshot_replaces_the_older_files_only_once_it_is_committed() {
    let disk = Disk::new(None, &[1, 2]);
    let (mut store, blocks) = (disk.try_open(2).unwrap().0.without_base(), &disk.history.blocks);
    store.save(&tip(&blocks[4], 2)).unwrap();
    assert_eq!(disk.restart(u64::MAX), 4);
    let mut store = disk.try_open(u64::MAX).unwrap().0;
    store.save(&tip(&blocks[5], 3)).unwrap();
    assert_eq!(names(&disk), ["1.delta", "2.delta", "4.image.provisional", "5.delta.provisional"]);
    store.save(&tip(&blocks[6], 4)).unwrap();
    assert_eq!(names(&disk), ["4.image", "5.delta.provisional", "6.delta.provisional"]);
    assert_eq!(disk.restart(u64::MAX), 6);
}

#[test]
fn whichever_sync_of_a_delta_fails_a_restart_gives_the_blocks_saved_after_it() {
    use kestrel_faults::{Fault, Injector, Syncs};

    for after in 0.. {
        let (disk, record) = (Disk::new(None, &[1]), TempDir::new().unwrap());
        let injector = Injector::default();
        let _machine = injector.catch_syncs(disk.dir.path(), record.path()).unwrap();
        let mut store = disk.try_open(u64::MAX).unwrap().0;
        let mut save = |number: usize| store.save(&disk.history.blocks[number].clone().into());
        let fault = injector.inject(Fault::FailSync { only: Syncs { after, ..Syncs::default() } });
        if save(2).is_ok() {
            return assert!(after > 1);
        }
        drop(fault);
        save(3).and_then(|_| save(4)).unwrap();
        assert_eq!(disk.restart(u64::MAX), 4, "after {after} syncs");
    }
}
