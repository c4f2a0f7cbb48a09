use std::io::Write;

use tempfile::TempDir;

use super::*;
use crate::{Caught, Fault, Injector, Syncs};

struct Machine {
    injector: Injector,
    caught: Caught,
    data: PathBuf,
    dir: TempDir,
}

impl Machine {
    fn new() -> Self {
        let (injector, dir) = (Injector::default(), TempDir::new().unwrap());
        let data = dir.path().join("data");
        fs::create_dir(&data).unwrap();
        fs::write(data.join("old"), "was here").unwrap();
        let caught = injector.catch_syncs(&data, &dir.path().join("record")).unwrap();
        Self { injector, caught, data, dir }
    }

    fn append(&self, name: &str, text: &str) -> File {
        let file = File::options().create(true).append(true).open(self.data.join(name)).unwrap();
        (&file).write_all(text.as_bytes()).unwrap();
        file
    }

    fn sync_folder(&self, name: &str) {
        File::open(self.data.join(name)).unwrap().sync_all().unwrap();
    }

    fn after_a_power_cut<const N: usize>(&self, names: [&str; N]) -> [String; N] {
        self.caught.cut_power().unwrap();
        names.map(|name| fs::read_to_string(self.data.join(name)).unwrap_or("missing".into()))
    }
}

#[test]
fn only_synced_bytes_survive() {
    let machine = Machine::new();
    machine.append("log", "synced").sync_data().unwrap();
    machine.append("log", " and not");
    machine.append("old", " and more");
    machine.append("named", "only the name is synced");
    machine.sync_folder("");
    machine.append("new", "nothing is synced");
    let left = machine.after_a_power_cut(["log", "old", "named", "new"]);
    assert_eq!(left, ["synced", "was here", "", "missing"]);
}

#[test]
fn a_file_that_was_given_its_size_in_advance_keeps_the_size_and_the_synced_bytes() {
    let machine = Machine::new();
    let mut file = File::create(machine.data.join("journal")).unwrap();
    file.set_len(1 << 20).unwrap();
    file.write_all(b"synced").and_then(|()| file.sync_all()).unwrap();
    file.write_all(b" and not").unwrap();
    let [left] = machine.after_a_power_cut(["journal"]);
    assert_eq!((left.trim_end_matches('\0'), left.len()), ("synced", 1 << 20));
}

#[test]
fn renames_deletions_and_new_folders_need_a_sync_of_their_folder() {
    for (is_synced, expected) in
        [(false, ["was here", "doomed", "missing"]), (true, ["replaced", "missing", "inner"])]
    {
        let machine = Machine::new();
        let path = |name| machine.data.join(name);
        fs::create_dir(path("folder")).unwrap();
        for (name, text) in [("new", "replaced"), ("doomed", "doomed"), ("folder/inner", "inner")] {
            machine.append(name, text).sync_all().unwrap();
        }
        fs::rename(path("new"), path("old")).unwrap();
        fs::remove_file(path("doomed")).unwrap();
        if is_synced {
            machine.sync_folder("");
        }
        assert_eq!(machine.after_a_power_cut(["old", "doomed", "folder/inner"]), expected);
    }
}

#[test]
fn a_failed_sync_loses_its_bytes_though_they_can_be_read_and_a_later_sync_succeeds() {
    let machine = Machine::new();
    let only = Syncs { path: "data/log".into(), after: 1 };
    let failing = machine.injector.inject(Fault::FailSync { only });
    machine.append("log", "one ").sync_data().unwrap();
    machine.append("other", "spared").sync_data().unwrap();
    let error = machine.append("log", "two").sync_data().unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::EIO));
    drop(failing);
    machine.append("log", " three").sync_data().unwrap();
    assert_eq!(fs::read_to_string(machine.data.join("log")).unwrap(), "one two three");
    assert_eq!(machine.after_a_power_cut(["log"]), ["one \0\0\0 three"]);
}

#[test]
fn a_stuck_sync_returns_only_when_the_fault_ends() {
    let machine = Machine::new();
    let stuck = machine.injector.inject(Fault::StuckSync { only: Syncs::of("stuck") });
    let delay = Duration::from_millis(50);
    let _slow = machine.injector.inject(Fault::SlowSync { delay_ms: 50, only: Syncs::of("slow") });
    std::thread::scope(|scope| {
        let syncing = scope.spawn(|| machine.append("stuck", "late").sync_all());
        let started = Instant::now();
        machine.append("slow", "").sync_all().unwrap();
        assert!(started.elapsed() >= delay && !syncing.is_finished());
        drop(stuck);
        syncing.join().unwrap().unwrap();
    });
}

#[test]
fn a_deleted_file_is_let_go_of_once_its_deletion_is_durable() {
    let machine = Machine::new();
    let durable = Durable::open(&machine.data, &machine.dir.path().join("record")).unwrap();
    let file = File::open(machine.data.join("old")).unwrap();
    let links_after_a_sweep = || durable.sweep().and_then(|()| file.metadata()).unwrap().nlink();
    fs::remove_file(machine.data.join("old")).unwrap();
    assert_eq!(links_after_a_sweep(), 1);
    machine.sync_folder("");
    assert_eq!(links_after_a_sweep(), 0);
}

#[test]
fn a_folder_that_returns_after_another_was_used_is_not_rebuilt_from_part_of_its_record() {
    let machine = Machine::new();
    let (record, aside) = (machine.dir.path().join("record"), machine.dir.path().join("aside"));
    let old = id(&fs::metadata(machine.data.join("old")).unwrap());
    fs::remove_file(machine.data.join("old")).unwrap();
    fs::rename(&machine.data, &aside).unwrap();
    let durable = Durable::open(&machine.data, &record).unwrap();
    // This is what a sweep leaves if it is killed after its first file.
    unless_gone(fs::remove_file(durable.path(&old, "file"))).unwrap();
    fs::rename(aside, &machine.data).unwrap();
    Durable::open(&machine.data, &record).unwrap().cut_power().unwrap();
    assert!(!machine.data.join("old").is_dir());
}
