mod archiving;
mod borrowing;
mod disks;

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use alloy_consensus::Header;
use alloy_primitives::{Address, B256, keccak256};
use kestrel_archive::{Archive, Location};
use kestrel_protocol::{
    LegKind, Position, Reason, TxHash,
    result::{Ending, Grounds},
};
use tempfile::TempDir;

use super::*;
use crate::block::CHUNK;

/// Blocks are a second apart.
const WINDOW: u64 = 30;

/// An archive, and the disks of any number of nodes.
struct Site(TempDir);

impl Site {
    fn new() -> Self {
        let site = Self(tempfile::tempdir().unwrap());
        fs::create_dir(site.archive()).unwrap();
        site
    }

    fn archive(&self) -> PathBuf {
        self.0.path().join("archive")
    }

    fn folder(&self, node: &str) -> PathBuf {
        self.0.path().join(node)
    }

    fn setup(&self, node: &str) -> Setup {
        Setup {
            may_upload: true,
            folder: self.folder(node),
            chain: B256::repeat_byte(1),
            node: node.into(),
            secret: keccak256(node).0,
            archive: Some(Archive::open(&Location::Folder(self.archive()), "chain").unwrap()),
            window: Duration::from_secs(WINDOW),
            turn: (0, 1),
            check_limit: Duration::MAX,
            more_keys: Box::new(|it| vec![Key::asked(LegKind::Deposit, it.sender.into_word())]),
        }
    }

    fn without_archive(&self, node: &str) -> Setup {
        Setup { archive: None, ..self.setup(node) }
    }
}

fn start(setup: Setup) -> (Arc<History>, Upkeep) {
    let history = Arc::new(History::open(setup).unwrap());
    (history.clone(), Upkeep::start(history).unwrap())
}

fn outcome(number: u64, index: u32) -> Outcome {
    let raw = alloy_primitives::Bytes::from(format!("{number} {index}").into_bytes());
    let ending = Ending::Refused(Grounds { reason: Reason::NonceGap, next_nonce: index.into() });
    Outcome { hash: keccak256(&raw), sender: Address::with_last_byte(index as u8), raw, ending }
}

fn summary(number: u64, refused: u32) -> Summary {
    Summary {
        header: Header { number, timestamp: number, ..Header::default() }.into(),
        end: Position(number),
        included: 0,
        refused,
        size_bytes: 0,
        times: Times::default(),
        payout: None,
        is_digested: false,
        has_short_chunks: false,
    }
}

/// Some blocks are empty, and some fill several chunks.
fn size(number: u64) -> u32 {
    [3, 0, 1, 2 * CHUNK + 1, 9][number as usize % 5]
}

fn try_put(history: &History, number: u64) -> Result<()> {
    let outcomes = (0..size(number)).map(|index| outcome(number, index));
    history.put(&summary(number, size(number)), outcomes)
}

fn put(history: &History, numbers: impl IntoIterator<Item = u64>) {
    numbers.into_iter().for_each(|number| try_put(history, number).unwrap());
}

fn read(history: &History, Place { number, index }: Place, reach: Reach) -> Result<Outcome> {
    Ok(history.outcomes(&history.block(number, reach)?, index..index + 1, reach)?.remove(0))
}

fn earliest(history: &History, hash: TxHash, reach: Reach) -> Result<Option<Place>> {
    history.find(Key::tx(hash), 0, reach, |place| {
        Ok(if read(history, place, reach)?.hash == hash { Match::Yes(place) } else { Match::No })
    })
}

/// Reads each block whole, and looks up its first and last outcomes and one that it lacks. It
/// panics at a wrong answer, and returns the first error.
fn check(history: &History, numbers: impl IntoIterator<Item = u64>) -> Result<()> {
    let check = |number| {
        let (block, size) = (history.block(number, Reach::Archive)?, size(number));
        assert_eq!(block.summary, summary(number, size));
        let expected = Vec::from_iter((0..size).map(|index| outcome(number, index)));
        assert_eq!(history.outcomes(&block, 0..size, Reach::Archive)?, expected);
        for index in [0, size.saturating_sub(1), size] {
            let found = earliest(history, outcome(number, index).hash, Reach::Archive)?;
            assert_eq!(found, (index < size).then_some(Place { number, index }));
        }
        Ok(())
    };
    Vec::from_iter(numbers.into_iter().map(check)).into_iter().collect()
}

fn until(what: &str, mut is_done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_done() {
        assert!(began.elapsed() < Duration::from_secs(120), "never saw {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn part_sizes(history: &History) -> Vec<u64> {
    history.contents().parts.iter().map(|part| part.len()).collect()
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let files = paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] });
    let mut files: Vec<_> = files.collect();
    files.sort();
    files
}

/// Flips a bit in the middle, and returns what the file held.
fn damage(path: &Path) -> Vec<u8> {
    let whole = fs::read(path).unwrap();
    let mut bytes = whole.clone();
    bytes[whole.len() / 2] ^= 1;
    fs::write(path, bytes).unwrap();
    whole
}

#[test]
fn with_no_archive_every_block_stays_and_is_found_through_merges_and_restarts() {
    let site = Site::new();
    let (history, upkeep) = start(site.without_archive("a"));
    put(&history, 0..590);
    until("the merges", || part_sizes(&history) == [512, 64, 8]);
    until("old parts go", || site.folder("a/index").read_dir().unwrap().count() == 3);
    check(&history, 0..590).unwrap();
    drop(upkeep);
    assert!(matches!(try_put(&history, 590), Err(HistoryError::Closed)));

    let history = History::open(site.without_archive("a")).unwrap();
    assert_eq!((history.complete_below(), history.last()), (590, Some(589)));
    check(&history, 0..590).unwrap();
    let block = history.block(3, Reach::Disk).unwrap();
    for range in [0..0, 0..1, CHUNK - 1..CHUNK + 1, CHUNK..2 * CHUNK, 5..2 * CHUNK + 1] {
        let expected = Vec::from_iter(range.clone().map(|index| outcome(3, index)));
        assert_eq!(history.outcomes(&block, range, Reach::Disk).unwrap(), expected);
    }
}

#[test]
fn a_gap_is_reported_until_it_is_filled_in_any_order() {
    let site = Site::new();
    let (history, _upkeep) = start(site.without_archive("a"));
    put(&history, [0].into_iter().chain(21..70));
    assert_eq!(history.complete_below(), 1);
    assert!(matches!(history.block(1, Reach::Disk), Err(HistoryError::Missing(1))));
    check(&history, 21..70).unwrap();
    put(&history, (1..30).rev());
    assert_eq!(history.complete_below(), 70);
    until("the merge", || part_sizes(&history) == [64]);
    check(&history, 0..70).unwrap();
}

#[test]
fn a_hash_leads_to_its_earliest_outcome_and_a_leg_to_its_latest() {
    let site = Site::new();
    let (history, _upkeep) = start(site.without_archive("a"));
    let repeated = outcome(999, 200);
    let leg = Key::asked(LegKind::Deposit, repeated.sender.into_word());
    let latest = || history.find(leg, 0, Reach::Disk, |it| Ok::<_, HistoryError>(Match::Yes(it)));
    let copies = [50, 67, 18, 19];
    for (number, (first, last)) in copies.into_iter().zip([(50, 50), (50, 67), (18, 67), (18, 67)])
    {
        // They fill several pages of the index.
        let outcomes = [outcome(number, 0)].into_iter().chain(vec![repeated.clone(); 99]);
        history.put(&summary(number, 100), outcomes).unwrap();
        let found = earliest(&history, repeated.hash, Reach::Disk).unwrap();
        assert_eq!(found, Some(Place { number: first, index: 1 }));
        assert_eq!(latest().unwrap(), Some(Place { number: last, index: 99 }));
    }
    put(&history, (0..68).filter(|number| !copies.contains(number)));
    until("the merge", || part_sizes(&history) == [64]);
    let found = earliest(&history, repeated.hash, Reach::Disk).unwrap();
    assert_eq!(found, Some(Place { number: 18, index: 1 }));
    assert_eq!(latest().unwrap(), Some(Place { number: 67, index: 99 }));
}

#[test]
fn a_key_that_two_things_share_hides_neither() {
    let site = Site::new();
    let shared = Key::tx(B256::repeat_byte(7));
    let setup = Setup { more_keys: Box::new(move |_| vec![shared]), ..site.without_archive("a") };
    let history = History::open(setup).unwrap();
    put(&history, 0..20);
    for wanted in [Place { number: 3, index: 200 }, Place { number: 19, index: 8 }] {
        let check = |place| Ok(if place == wanted { Match::Yes(()) } else { Match::No });
        assert_eq!(
            history.find::<_, HistoryError>(shared, 0, Reach::Disk, check).unwrap(),
            Some(())
        );
    }
    assert_eq!(earliest(&history, B256::repeat_byte(7), Reach::Disk).unwrap(), None);
}

#[test]
fn memory_finds_the_last_blocks_and_rules_out_no_others() {
    let site = Site::new();
    let history = History::open(site.without_archive("a")).unwrap();
    // The end of a stall commits this many within seconds.
    put(&history, 0..136);
    let find = |number| {
        let key = Key::tx(outcome(number, 0).hash);
        history.find(key, 0, Reach::Memory, |it| Ok::<_, HistoryError>(Match::Best(it.number)))
    };
    assert_eq!(find(8).unwrap(), Some(8));
    let since =
        |first| history.find(Key::tx(B256::ZERO), first, Reach::Memory, |_| Ok(Match::Yes(())));
    assert!(matches!((since(7), since(8)), (Err(HistoryError::OutOfReach), Ok(None))));
    assert!([7, 999].iter().all(|number| matches!(find(*number), Err(HistoryError::OutOfReach))));
}

#[test]
fn a_block_keeps_its_times_on_this_disk() {
    let site = Site::new();
    let history = History::open(site.without_archive("a")).unwrap();
    let timed =
        Summary { times: Times { proved_ms: Some(5), ..Times::default() }, ..summary(0, 0) };
    history.put(&timed, [].into_iter()).unwrap();
    put(&history, 1..9);
    assert_eq!(history.block(0, Reach::Disk).unwrap().summary, timed);
}

#[test]
fn a_scan_unpacks_one_chunk_of_large_outcomes_at_a_time_and_many_of_small_ones() {
    let site = Site::new();
    let (history, count) = (History::open(site.without_archive("rpc-1")).unwrap(), 4 * CHUNK);
    for (number, bytes, expected) in [(0, 100, count), (1, 20_000, CHUNK)] {
        let padded = |index| Outcome { raw: vec![0; bytes].into(), ..outcome(number, index) };
        history.put(&summary(number, count), (0..count).map(padded)).unwrap();
        let block = history.block(number, Reach::Disk).unwrap();
        let first = history.first_outcomes(&block, 0..count, Reach::Disk).unwrap();
        assert_eq!(first.len() as u32, expected);
    }
}

#[test]
fn one_of_many_large_outcomes_is_read_without_the_others() {
    let site = Site::new();
    let (history, count) = (History::open(site.without_archive("rpc-1")).unwrap(), 3 * CHUNK + 5);
    let padded = |index| {
        let raw = vec![index as u8; if (100..270).contains(&index) { 300_000 } else { 100 }];
        Outcome { hash: alloy_primitives::keccak256(&raw), raw: raw.into(), ..outcome(0, index) }
    };
    let summary = Summary { has_short_chunks: true, ..summary(0, count) };
    history.put(&summary, (0..count).map(padded)).unwrap();
    let block = history.block(0, Reach::Disk).unwrap();
    for index in 0..count {
        let read = history.outcomes(&block, index..index + 1, Reach::SmallArchived);
        assert!(read.unwrap() == [padded(index)], "{index}");
    }
    let all = history.outcomes(&block, 1..count, Reach::Disk).unwrap();
    assert!(all.into_iter().eq((1..count).map(padded)));
}

#[test]
fn a_block_with_no_long_chunk_has_the_same_bytes_in_every_version() {
    let site = Site::new();
    let (history, count) = (History::open(site.without_archive("rpc-1")).unwrap(), 3 * CHUNK + 5);
    let [old, new] = [false, true].map(|has_short_chunks| {
        let summary = Summary { has_short_chunks, ..summary(0, count) };
        history.encode(&summary, (0..count).map(|index| outcome(0, index))).unwrap().file
    });
    assert!(old == new);
}
