use kestrel_disk::{Slice, Store};
use kestrel_faults::{Fault, Injector, Syncs};
use kestrel_protocol::result::Executed;
use serde::Serialize;

use super::*;

#[test]
fn whichever_sync_fails_a_power_cut_loses_no_block_that_was_stored() {
    for after in 0.. {
        let (site, record) = (Site::new(), tempfile::tempdir().unwrap());
        let injector = Injector::default();
        let machine = injector.catch_syncs(site.0.path(), record.path()).unwrap();
        let open = || History::open(site.without_archive("a"));
        let fault = injector.inject(Fault::FailSync { only: Syncs { after, ..Syncs::default() } });
        let stored = |history| (0..10).take_while(|it| try_put(&history, *it).is_ok()).count();
        let stored = open().map_or(0, stored) as u64;
        drop(fault);
        // What a restart shows, it must keep.
        let shown = open().unwrap().complete_below();
        assert!(shown >= stored);
        machine.cut_power().unwrap();
        drop(machine);
        let history = open().unwrap();
        assert!(history.complete_below() >= shown, "after {after} syncs");
        put(&history, 0..17);
        check(&history, 0..17).unwrap();
        if stored == 10 {
            return assert!(after > 20);
        }
    }
}

fn rewrite(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn no_damaged_or_missing_file_gives_a_wrong_answer_and_the_scrub_reports_what_is_not_rebuilt() {
    let build = || {
        let site = Site::new();
        put(&History::open(site.without_archive("a")).unwrap(), 0..10);
        site
    };
    let harms: [fn(&Path); 5] = [
        |path| fs::remove_file(path).unwrap(),
        |path| drop(damage(path)),
        |path| rewrite(path, |bytes| bytes.truncate(bytes.len() / 2)),
        |path| rewrite(path, |bytes| _ = bytes.pop()),
        |path| rewrite(path, |bytes| bytes.iter_mut().rev().take(4_096).for_each(|it| *it = 0)),
    ];
    for (file, harm) in (0..13).flat_map(|file| harms.map(|harm| (file, harm))) {
        let site = build();
        let files = files_under(&site.folder("a"));
        assert_eq!(files.len(), 13, "ten blocks, the catalog, and a part's two objects");
        harm(&files[file]);
        let (history, upkeep) = start(site.without_archive("a"));
        put(&history, 0..10);
        if let Err(error) = check(&history, 0..10) {
            assert!(error.is_local() && !(8..=10).contains(&file), "{file}: {error}");
            until("the report", || upkeep.problem().is_some_and(|it| it.contains("found")));
        }
    }
}

#[test]
fn an_unknown_format_version_is_refused() {
    let site = Site::new();
    let setup = site.without_archive("a");
    let mac = blake3::keyed_hash(&setup.chain.0, &[3]);
    fs::create_dir(&setup.folder).unwrap();
    fs::write(setup.folder.join("catalog"), [&[3], &mac.as_bytes()[..]].concat()).unwrap();
    assert!(matches!(History::open(setup), Err(HistoryError::Version(3))));
}

fn encode(value: &impl Serialize) -> Slice {
    postcard::to_stdvec(value).unwrap().into()
}

/// The rows are encoded here from plain tuples, field by field as release 0.1.0 wrote them.
#[test]
fn the_tables_of_release_0_1_become_files_and_give_their_old_answers() {
    let site = Site::new();
    let old = Store::open(&site.folder("a"), &v1::TABLES, 1 << 20).unwrap();
    let mut batch = old.batch();
    batch.insert(0, b"version".into(), encode(&1u32));
    let times = (Some(1u64), Some(2u64), None::<u64>, Some(4u64));
    // It was still fetching block 2. Each block has one included outcome, and then 64 refusals.
    for number in (0..20u64).filter(|number| *number != 2) {
        let row = (summary(number, 0).header, Position(9), 1u32, 64u32, 700u64, times);
        batch.insert(1, number.to_be_bytes().into(), encode(&row));
        let stored = |index: u32| {
            let Outcome { hash, sender, raw, .. } = outcome(number, index);
            match index {
                0 => encode(&(hash, sender, raw, 0u8, (false, 30u64, 30u64, 0u32, 0u8))),
                _ => encode(&(hash, sender, raw, 1u8, (1u8, 1u64))),
            }
        };
        for (chunk, indices) in [(0u32, 0..64), (1, 64..65)] {
            let mut row = vec![indices.len() as u8];
            indices.for_each(|index| row.extend_from_slice(&stored(index)));
            let key = [&number.to_be_bytes()[..], &chunk.to_be_bytes()].concat();
            batch.insert(3, key.into(), row.into());
        }
    }
    batch.commit().unwrap();
    drop(old);

    for _restart in 0..2 {
        let history = History::open(site.without_archive("a")).unwrap();
        assert_eq!((history.complete_below(), history.last()), (2, Some(19)));
        let Summary { header, end, size_bytes, times, payout, .. } =
            history.block(9, Reach::Disk).unwrap().summary;
        assert_eq!((header, end, size_bytes), (summary(9, 0).header, Position(9), 700));
        assert_eq!((times.finalized_ms, payout), (Some(4), None));
        let ending = |index| {
            let place = earliest(&history, outcome(9, index).hash, Reach::Disk).unwrap().unwrap();
            read(&history, place, Reach::Disk).unwrap().ending
        };
        assert!(matches!(
            ending(0),
            Ending::Included(Executed { success: false, gas_used: 30, .. })
        ));
        let grounds = Grounds { reason: Reason::AllocationRevoked, next_nonce: 1 };
        assert_eq!(ending(64), Ending::Refused(grounds));
        assert_eq!(site.folder("a").read_dir().unwrap().count(), 3, "the tables are gone");
    }
}
