use std::sync::atomic::Ordering::Relaxed;

use super::*;

fn local_blocks(history: &History) -> Vec<u64> {
    history.storage.blocks_in(0..u64::MAX).unwrap().collect()
}

/// Waits until a history of the blocks below `end` has only the window on its disk.
fn until_settled(history: &History, end: u64, sizes: &[u64]) {
    until("the merges", || part_sizes(history) == sizes);
    until("old blocks go", || local_blocks(history) == Vec::from_iter(end - WINDOW..end));
    let is_old = |part: &&Arc<Part>| part.blocks.end <= end - WINDOW;
    let kept = history.contents().parts.iter().filter(|part| !is_old(part)).count();
    let index = history.storage.folder.join("index");
    until("old parts go", || index.read_dir().unwrap().count() <= kept);
}

fn problem_has(upkeep: &Upkeep, words: &str) -> bool {
    upkeep.problem().is_some_and(|problem| problem.contains(words))
}

/// Node `a` has archived 168 blocks, has recorded that in the archive, and has stopped.
fn archived_site() -> Site {
    let site = Site::new();
    let (history, _upkeep) = start(site.setup("a"));
    history.adopt(history.recall().unwrap().parts).unwrap();
    // The pause lets the first parts leave the disk, so that they are merged in the archive.
    put(&history, 0..56);
    until_settled(&history, 56, &[8; 7]);
    put(&history, 56..170);
    let sizes = [64, 64, 8, 8, 8, 8, 8];
    until_settled(&history, 170, &sizes);
    until("its catalog", || {
        history.recall().is_ok_and(|it| it.parts.iter().map(Part::len).eq(sizes))
    });
    site
}

#[test]
fn only_the_window_stays_and_the_rest_is_read_from_the_archive_by_those_who_may_wait() {
    let site = archived_site();
    let history = History::open(site.setup("a")).unwrap();
    assert!(matches!(history.block(0, Reach::Disk), Err(HistoryError::OutOfReach)));
    assert!(matches!(earliest(&history, TxHash::ZERO, Reach::Disk), Err(HistoryError::OutOfReach)));
    check(&history, 0..170).unwrap();
}

/// How many of 2,000 absent hashes cannot be ruled out on the disk.
fn absent_hashes_that_need_the_archive(history: &History) -> usize {
    let search = |index| earliest(history, outcome(1_000, index).hash, Reach::Disk);
    (0..2_000).map(search).filter(|found| !matches!(found, Ok(None))).count()
}

fn until_filtered(history: &History) {
    until("the filters", || history.contents().parts.iter().all(|it| history.filters.has(it)));
}

#[test]
fn an_absent_hash_seldom_needs_the_archive_and_a_restart_keeps_it_so() {
    let site = archived_site();
    for is_archive_away in [false, true] {
        if is_archive_away {
            fs::rename(site.archive(), site.folder("away")).unwrap();
        }
        let (history, _upkeep) = start(site.setup("a"));
        until_filtered(&history);
        assert!(absent_hashes_that_need_the_archive(&history) < 40);
        until("old filters go", || files_under(&site.folder("a/filters")).len() == 7);
    }
}

#[test]
fn no_change_to_a_filter_hides_a_transaction_and_each_is_mended() {
    let site = archived_site();
    type Change = fn(Vec<u8>, &[u8]) -> Vec<u8>;
    let changes: [Change; 5] = [
        |whole, _| vec![0; whole.len()],
        |whole, _| whole[..whole.len() - 128].to_vec(),
        |whole, _| [&whole[128..], &whole[..128]].concat(),
        |_, _| Vec::new(),
        |_, other| other.to_vec(),
    ];
    let (history, upkeep) = start(site.setup("a"));
    until_filtered(&history);
    until("old filters go", || files_under(&site.folder("a/filters")).len() == 7);
    drop(upkeep);
    for change in changes {
        let paths = files_under(&site.folder("a/filters"));
        let other = fs::read(&paths[0]).unwrap();
        for path in &paths[1..] {
            fs::write(path, change(fs::read(path).unwrap(), &other)).unwrap();
        }
        let (history, _upkeep) = start(site.setup("a"));
        until_filtered(&history);
        check(&history, 0..170).unwrap();
        until_filtered(&history);
        assert!(absent_hashes_that_need_the_archive(&history) < 40);
        for (number, index) in (0..168).flat_map(|it| (0..size(it)).map(move |index| (it, index))) {
            let entry = Key::tx(outcome(number, index).hash).least_entry();
            assert!(
                !history.filters.rule_out(history.contents().part_with(number).unwrap(), entry)
            );
        }
    }
}

#[test]
fn the_keys_of_the_window_stay_on_the_disk_when_their_merge_is_due() {
    let site = archived_site();
    let (history, _upkeep) = start(site.setup("a"));
    put(&history, 170..200);
    until_settled(&history, 200, &[64, 64, 8, 8, 8, 8, 8, 8, 8, 8, 8]);
    assert_eq!(history.merge(Reach::Archive).unwrap(), upkeep::ROUND);
    let key = Key::tx(outcome(170, 0).hash);
    let found =
        history.find(key, 170, Reach::Disk, |it| Ok::<_, HistoryError>(Match::Yes(it.number)));
    assert_eq!(found.unwrap(), Some(170));
    put(&history, 200..225);
    until_settled(&history, 225, &[64, 64, 64, 8, 8, 8, 8]);
}

#[test]
fn a_node_uploads_its_share_at_once_and_the_rest_only_when_the_others_have_not() {
    let site = Site::new();
    let (history, _upkeep) = start(Setup { turn: (1, 2), ..site.setup("a") });
    let number = |path: &PathBuf| {
        path.file_name()?.to_str().filter(|it| !it.contains('#'))?[..12].parse::<u64>().ok()
    };
    let uploaded = || {
        Vec::from_iter(files_under(&site.archive().join("chain/blocks")).iter().filter_map(number))
    };
    put(&history, 0..11);
    until("its share", || uploaded().len() >= 4);
    assert_eq!((uploaded(), history.contents().archived_below), (vec![1, 3, 5, 7], 0));
    put(&history, 11..12);
    until("the rest", || history.contents().archived_below == 8);
    assert_eq!(uploaded(), Vec::from_iter(0..8));
}

#[test]
fn two_nodes_share_one_copy_whatever_else_they_keep() {
    let site = archived_site();
    let blocks = || files_under(&site.archive().join("chain/blocks"));
    let before = blocks();
    let (history, _upkeep) = start(site.setup("b"));
    for number in (0..170).rev() {
        let times = Times { finalized_ms: Some(number), ..Times::default() };
        let outcomes = (0..size(number)).map(|index| outcome(number, index));
        let summary = Summary { times, ..summary(number, size(number)) };
        history.put(&summary, outcomes).unwrap();
    }
    until_settled(&history, 170, &[64, 64, 8, 8, 8, 8, 8]);
    assert_eq!(blocks(), before);
    assert_eq!(history.contents().parts, History::open(site.setup("a")).unwrap().contents().parts);
}

#[test]
fn no_change_to_any_object_gives_a_wrong_answer() {
    let site = archived_site();
    let history = History::open(site.setup("a")).unwrap();
    let storage = &history.storage;
    let part = history.contents().parts[0].clone();
    let packs = part.read_outline(storage).unwrap().packs.into_iter();
    let mut objects = Vec::from_iter(packs.map(|whole| part.object(storage, whole.pack).name));
    objects.push(history.block(3, Reach::Archive).unwrap().record.object(storage).name);
    drop(history);
    let other = fs::read(&files_under(&site.archive().join("chain/index"))[0]).unwrap();
    for path in objects.iter().map(|name| site.archive().join("chain").join(name)) {
        let whole = fs::read(&path).unwrap();
        let flipped = whole.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at % 50 == 0));
        let changes = [flipped.collect(), vec![0; whole.len()], whole[..9].to_vec(), other.clone()];
        for changed in changes.into_iter().map(Some).chain([None]) {
            changed.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
            let error = check(&History::open(site.setup("a")).unwrap(), 0..24).unwrap_err();
            assert!(error.to_string().contains(path.file_name().unwrap().to_str().unwrap()));
            assert!(!error.is_local(), "{error}");
        }
        fs::write(&path, whole).unwrap();
    }
}

#[test]
fn an_archive_that_is_away_costs_disk_and_is_reported_until_it_is_back() {
    let site = archived_site();
    let away = site.folder("away");
    fs::rename(site.archive(), &away).unwrap();
    let (history, upkeep) = start(site.setup("a"));
    put(&history, 170..260);
    until("the report", || problem_has(&upkeep, "a cannot archive its history"));
    until("the merges on this disk", || part_sizes(&history).ends_with(&[64]));
    assert_eq!(local_blocks(&history), Vec::from_iter(140..260));
    assert!(matches!(
        earliest(&history, TxHash::ZERO, Reach::Archive),
        Err(HistoryError::Archive(_))
    ));
    read(&history, Place { number: 140, index: 0 }, Reach::Disk).unwrap();

    fs::rename(away, site.archive()).unwrap();
    until_settled(&history, 260, &[64; 4]);
    until("the report go", || upkeep.problem().is_none());
    until("reads pass again", || check(&history, 0..260).is_ok());
}

#[test]
fn the_scrub_takes_no_outage_for_damage_just_as_it_ends() {
    let site = archived_site();
    let (history, away) = (Arc::new(History::open(site.setup("a")).unwrap()), site.folder("away"));
    history.scrubbed_to.store(0, Relaxed);
    fs::rename(site.archive(), &away).unwrap();
    read(&history, Place { number: 5, index: 0 }, Reach::Archive).unwrap_err();
    // Reads fail untried until the next probe.
    std::thread::sleep(Duration::from_millis(100));
    fs::rename(away, site.archive()).unwrap();
    let upkeep = Upkeep::start(history.clone()).unwrap();
    until("the old blocks scrubbed", || {
        let has_passed = history.scrubbed_to.load(Relaxed) >= 100;
        assert!(!problem_has(&upkeep, "has found"), "{:?}", upkeep.problem());
        has_passed
    });
}

#[test]
fn an_object_that_is_damaged_within_the_window_is_mended_from_the_other_copy() {
    let site = archived_site();
    let history = History::open(site.setup("a")).unwrap();
    let object = |number| {
        let object = history.block(number, Reach::Disk).unwrap().record.object(&history.storage);
        (object.path, site.archive().join("chain").join(object.name))
    };
    let ((_, archived), (_, lost), (local, _)) = (object(143), object(144), object(148));
    let part = history.contents().part_with(143).unwrap().name();
    let whole = damage(&archived);
    fs::remove_file(lost).unwrap();
    fs::write(local, "").unwrap();
    damage(&files_under(&site.archive().join("chain").join(part))[0]);
    check(&history, 140..170).unwrap();
    drop(history);

    let (history, _upkeep) = start(site.setup("a"));
    put(&history, 170..190);
    until_settled(&history, 190, &[64, 64, 8, 8, 8, 8, 8, 8, 8]);
    assert_eq!(fs::read(archived).unwrap(), whole);
    check(&History::open(site.setup("a")).unwrap(), 0..190).unwrap();
}

#[test]
fn the_scrub_names_old_objects_that_nobody_has_read_until_they_are_put_back() {
    let site = archived_site();
    let part = History::open(site.setup("a")).unwrap().contents().parts[1].name();
    let [block, pack] =
        ["blocks", &part].map(|it| files_under(&site.archive().join("chain").join(it)));
    let (whole_block, whole_pack) = (damage(&block[70]), damage(&pack[1]));
    let (_history, upkeep) = start(Setup { window: Duration::from_secs(1), ..site.setup("a") });
    until("both found", || problem_has(&upkeep, "a has found 2 of"));
    fs::write(&pack[1], whole_pack).unwrap();
    until("one left", || problem_has(&upkeep, "a has found 1 of"));
    assert!(problem_has(&upkeep, block[70].file_name().unwrap().to_str().unwrap()));
    fs::write(&block[70], whole_block).unwrap();
    until("the report go", || upkeep.problem().is_none());
}

#[test]
fn a_node_that_lost_its_disk_takes_back_its_own_catalog_and_no_other() {
    let site = archived_site();
    let catalogs = site.archive().join("chain/catalogs");
    fs::copy(catalogs.join("a"), catalogs.join("b")).unwrap();
    assert_eq!(History::open(site.setup("b")).unwrap().recall().unwrap().parts, []);

    fs::remove_dir_all(site.folder("a")).unwrap();
    let (history, _upkeep) = start(site.setup("a"));
    // It fetches from its peers meanwhile, which must not replace the catalog that it has yet to read.
    put(&history, (0..20).chain(200..210));
    until("an upload", || history.contents().archived_below == 16);
    history.adopt(history.recall().unwrap().parts).unwrap();
    assert_eq!(history.complete_below(), 168);
    put(&history, 168..200);
    until_settled(&history, 210, &[64, 64, 8, 8, 8, 8, 8, 8, 8, 8, 8, 8]);
    check(&history, 0..210).unwrap();
}

#[test]
fn after_a_restore_the_parts_before_it_are_still_of_use() {
    let site = archived_site();
    fs::remove_dir_all(site.folder("a")).unwrap();
    let history = History::open(site.setup("a")).unwrap();
    let mut children = history.children(&history.recall().unwrap().parts[0]).unwrap();
    children.retain(|part| part.blocks.end <= 45);
    assert_eq!(history.children(&children[0]).unwrap(), []);
    history.adopt(children).unwrap();
    assert_eq!((history.complete_below(), history.last()), (40, None));
    check(&history, 0..40).unwrap();
    assert_eq!(earliest(&history, outcome(50, 0).hash, Reach::Archive).unwrap(), None);
}

#[test]
fn an_operator_can_give_a_new_node_the_catalog_of_one_that_they_trust() {
    let site = archived_site();
    fs::create_dir(site.folder("b")).unwrap();
    fs::copy(site.folder("a/catalog"), site.folder("b/catalog")).unwrap();
    let history = History::open(site.setup("b")).unwrap();
    assert_eq!((history.complete_below(), history.last()), (168, None));
    check(&history, 0..168).unwrap();
}

#[test]
fn a_copied_catalog_gives_no_part_that_the_archive_lacks() {
    let site = archived_site();
    let history = History::open(site.setup("a")).unwrap();
    put(&history, 170..184);
    // The blocks are archived, and the parts are not yet.
    let archive_blocks = |contents: &mut Contents| {
        contents.archived_below = 184;
        Vec::new()
    };
    history.update(&mut history.changes().unwrap(), archive_blocks).unwrap();
    fs::create_dir(site.folder("b")).unwrap();
    fs::copy(site.folder("a/catalog"), site.folder("b/catalog")).unwrap();

    let (history, _upkeep) = start(site.setup("b"));
    assert_eq!(earliest(&history, TxHash::ZERO, Reach::Archive).unwrap(), None);
    put(&history, history.complete_below()..190);
    until("the uploads", || history.contents().unarchived.is_empty());
    check(&history, 0..190).unwrap();
}

#[test]
fn a_catalog_that_ends_where_an_earlier_release_ended_it_opens_whole() {
    let site = archived_site();
    let (path, key) = (site.folder("a/catalog"), site.setup("a").chain.0);
    let catalog = catalog::Catalog::unseal(&fs::read(&path).unwrap(), &key).unwrap().unwrap();
    let bytes = postcard::to_stdvec(&(2u32, catalog)).unwrap();
    fs::write(path, [&bytes[..], blake3::keyed_hash(&key, &bytes).as_bytes()].concat()).unwrap();
    let history = History::open(site.setup("a")).unwrap();
    assert_eq!(history.complete_below(), 170);
    check(&history, 0..170).unwrap();
}

#[test]
fn a_merge_takes_a_damaged_input_from_the_archive() {
    let site = Site::new();
    let setup = || Setup { window: Duration::from_secs(1_000), ..site.setup("a") };
    let (history, upkeep) = start(setup());
    history.adopt(Vec::new()).unwrap();
    put(&history, 0..24);
    until("the uploads", || history.recall().is_ok_and(|it| it.parts.len() == 3));
    drop(upkeep);
    for (index, part) in history.contents().parts[..2].iter().enumerate() {
        let path = part.object(&history.storage, 0).path;
        if index == 0 { drop(damage(&path)) } else { fs::remove_file(path).unwrap() }
    }
    let history = History::open(setup()).unwrap();
    put(&history, 24..64);
    history.merge(Reach::Disk).unwrap();
    assert_eq!(part_sizes(&history), [64]);
    check(&history, 0..64).unwrap();
}

/// The archive's objects of the blocks, in order.
fn archived_blocks(site: &Site) -> Vec<PathBuf> {
    files_under(&site.archive().join("chain/blocks"))
}

fn eager(site: &Site) -> Setup {
    Setup { window: Duration::from_secs(1), ..site.setup("a") }
}

#[test]
fn a_restart_keeps_the_report_of_damage_until_it_is_mended() {
    let site = archived_site();
    let block = &archived_blocks(&site)[5];
    let whole = damage(block);
    let (history, upkeep) = start(eager(&site));
    until("the report", || problem_has(&upkeep, "a has found 1 of"));
    drop((history, upkeep));

    let (_history, upkeep) = start(Setup { window: Duration::from_secs(9_999), ..site.setup("a") });
    assert!(problem_has(&upkeep, "a has found 1 of"));
    fs::write(block, whole).unwrap();
    until("the report go", || upkeep.problem().is_none());
}

#[test]
fn restarts_do_not_put_off_the_next_pass_of_the_scrub() {
    let site = archived_site();
    let history = History::open(site.setup("a")).unwrap();
    history.scrubbed_to.store(168, std::sync::atomic::Ordering::Relaxed);
    history.mark_one_chain().unwrap();
    damage(&archived_blocks(&site)[0]);
    until("the report", || {
        let (_history, upkeep) = start(eager(&site));
        std::thread::sleep(Duration::from_millis(300));
        problem_has(&upkeep, "a has found 1 of")
    });
}

#[test]
fn the_scrub_names_an_object_that_cannot_be_read_and_goes_on() {
    let site = archived_site();
    let blocks = archived_blocks(&site);
    // Nobody can open a link to itself, whatever their permissions.
    fs::remove_file(&blocks[5]).unwrap();
    std::os::unix::fs::symlink(&blocks[5], &blocks[5]).unwrap();
    damage(&blocks[70]);
    let (_history, upkeep) = start(eager(&site));
    until("both found", || problem_has(&upkeep, "a has found 2 of"));
}

#[test]
fn what_the_archive_loses_within_the_window_is_put_back_before_a_catalog_names_it() {
    for lost in [&["blocks", "index"][..], &["blocks"], &["index"]] {
        let site = Site::new();
        let setup = || Setup { window: Duration::from_secs(9_999), ..site.setup("a") };
        let (history, upkeep) = start(setup());
        history.adopt(Vec::new()).unwrap();
        let archive_to = |end: u64| {
            put(&history, history.complete_below()..end);
            let count = (end / 8) as usize;
            until("its catalog", || history.recall().is_ok_and(|it| it.parts.len() == count));
        };
        let objects =
            || lost.iter().flat_map(|it| files_under(&site.archive().join("chain").join(it)));
        archive_to(8);
        let older = Vec::from_iter(objects());
        archive_to(40);
        objects().filter(|it| !older.contains(it)).for_each(|it| fs::remove_file(it).unwrap());
        archive_to(48);
        drop((history, upkeep));

        fs::remove_dir_all(site.folder("a")).unwrap();
        let history = History::open(setup()).unwrap();
        history.adopt(history.recall().unwrap().parts).unwrap();
        check(&history, 0..48).expect("the catalog names what the archive has lost");
    }
}

#[test]
fn a_node_that_takes_back_its_catalog_scrubs_it_without_waiting_for_a_window() {
    let site = archived_site();
    fs::remove_dir_all(site.folder("a")).unwrap();
    fs::remove_file(&archived_blocks(&site)[5]).unwrap();
    let (history, upkeep) = start(Setup { window: Duration::from_secs(9_999), ..site.setup("a") });
    // The scrub has its first look while the history is empty.
    std::thread::sleep(30 * upkeep::ROUND);
    history.adopt(history.recall().unwrap().parts).unwrap();
    until("the report", || problem_has(&upkeep, "a has found 1 of"));
}

#[test]
fn what_the_archive_loses_while_the_node_is_down_is_put_back_too() {
    let site = Site::new();
    let setup = || Setup { window: Duration::from_secs(9_999), ..site.setup("a") };
    let archive_to = |history: &History, end: u64| {
        let catalog_end = || Some(history.recall().ok()?.parts.last()?.blocks.end);
        until("its catalog", || catalog_end() == Some(end));
    };
    let (history, upkeep) = start(setup());
    history.adopt(Vec::new()).unwrap();
    put(&history, 0..8);
    archive_to(&history, 8);
    let read = |path| (fs::read(&path).unwrap(), path);
    let copy = Vec::from_iter(files_under(&site.archive()).into_iter().map(read));
    put(&history, 8..40);
    archive_to(&history, 40);
    drop((history, upkeep));
    files_under(&site.archive()).into_iter().for_each(|it| fs::remove_file(it).unwrap());
    copy.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    // The merged part and the newest blocks are uploaded anew, and so show no loss.
    let history = Arc::new(History::open(setup()).unwrap());
    history.adopt(Vec::new()).unwrap();
    put(&history, history.complete_below()..64);
    while history.merge(Reach::Disk).unwrap().is_zero() {}
    let upkeep = Upkeep::start(history.clone()).unwrap();
    archive_to(&history, 64);
    drop((history, upkeep));

    fs::remove_dir_all(site.folder("a")).unwrap();
    let history = History::open(setup()).unwrap();
    history.adopt(history.recall().unwrap().parts).unwrap();
    check(&history, 0..64).expect("the catalog names what the archive has lost");
}

#[test]
fn a_part_that_only_the_archive_had_is_missed_between_passes_and_is_made_again_byte_for_byte() {
    let site = archived_site();
    let (history, upkeep) = start(Setup { window: Duration::from_secs(9_999), ..site.setup("a") });
    until("the pass end", || history.scrubbed_to.load(Relaxed) >= 168);
    let part = history.contents().parts[1].clone();
    let folder = site.archive().join("chain").join(part.name());
    let objects = || Vec::from_iter(files_under(&folder).iter().map(|it| fs::read(it).unwrap()));
    let whole = objects();
    fs::remove_dir_all(&folder).unwrap();
    fs::remove_file(&archived_blocks(&site)[70]).unwrap();
    until("the loss", || upkeep.has_found_damage() && upkeep.lost_parts() == [part.clone()]);

    let mut rebuild = Rebuild::default();
    for number in part.blocks.clone() {
        let outcomes = (0..size(number)).map(|index| outcome(number, index));
        let block = history.encode(&summary(number, size(number)), outcomes).unwrap();
        rebuild.push(&history, block).unwrap();
    }
    assert_eq!(objects(), whole);
    until("the report go", || upkeep.problem().is_none());
    check(&history, 0..170).unwrap();

    damage(&files_under(&folder)[0]);
    assert!(history.merge_again(&part).unwrap());
    assert_eq!(objects(), whole);
}

#[test]
fn a_second_store_that_hangs_holds_up_no_upload() {
    use kestrel_archive::testing::{Fault, Places};

    let (site, places) = (Site::new(), Places::new(2, "chain"));
    let (asked, asks) = std::sync::mpsc::channel();
    places.stores[1].set_faults(move |_, _| {
        asked.send(()).ok();
        Some(Fault::Slow(Duration::from_secs(3600)))
    });
    let archive = places.follow_with_second(0, 1).with_limits(8, Duration::from_secs(3600));
    let (history, _upkeep) = start(Setup { archive: Some(archive), ..site.setup("a") });
    put(&history, 0..56);
    until("the first uploads", || history.contents().archived_below >= 8);
    asks.recv().unwrap();
    put(&history, 56..120);
    until("the later uploads", || history.contents().archived_below == 120);
    assert_eq!(local_blocks(&history), Vec::from_iter(0..120));
}
