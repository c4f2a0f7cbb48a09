//! One flipped bit in each kind of file, and commands that must leave a folder as it is.

use std::{collections::BTreeMap, fs, os::unix::fs::FileExt, path::Path};

use itertools::Itertools;
use kestrel_raft::admin;

use crate::{
    disks::{change_file, files_named, files_under, outrun_every_log, outrun_the_log},
    group::{Group, copy_folder, eventually},
    member::Numbering,
};

/// Flips the low bit of the first digit after `field`.
fn flip(file: &Path, field: &str) {
    change_file(file, |bytes| {
        let start = bytes.windows(field.len()).position(|found| found == field.as_bytes()).unwrap();
        *bytes[start..].iter_mut().find(|byte| byte.is_ascii_digit()).unwrap() ^= 1;
    });
}

/// Makes the file what release 0.2.0 wrote.
fn drop_checksum(file: &Path) {
    let text = fs::read_to_string(file).unwrap();
    let lines = text.lines().filter(|line| !line.contains("checksum"));
    fs::write(file, Vec::from_iter(lines).join("\n")).unwrap();
}

#[tokio::test]
async fn a_flipped_generation_stops_only_its_own_replica() {
    let mut group = Group::of(3).await;
    group.kill(0);
    let cases = [("manifest.json", true), ("stamp.json", true), ("manifest.json", false)];
    for (name, has_checksum) in cases {
        let file = files_named(&group, 0, name).remove(0);
        if !has_checksum {
            drop_checksum(&file);
        }
        flip(&file, "generation");
        group.start(0);
        let output = group.stopped(0).await;
        let last_words = output.lines().last().unwrap();
        assert!(last_words.contains(name) && last_words.contains("is damaged"), "{output}");
        group.client.put(10, 100).await;
        group.verify().await;
        flip(&file, "generation");
    }
    group.start(0);
    group.verify().await;
    let manifest = fs::read_to_string(&files_named(&group, 0, "manifest.json")[0]).unwrap();
    assert!(manifest.contains("checksum"), "a start gives an earlier release's file its checksum");
}

/// Harms the files of a running replica whose names have this part, and waits for it to stop.
async fn stops_at(part: &str, harm: fn(&Path)) {
    let mut group = Group::of(1).await;
    // The scrub comes some seconds after a start, which has read these files by its first report.
    group.kill(0);
    let said_before = group.output(0).len();
    group.start(0);
    let reports = async || group.output(0)[said_before..].find("replica status changed");
    eventually("its first report", reports).await;
    files_named(&group, 0, part).iter().for_each(|path| harm(path));
    let said = group.stopped(0).await;
    assert!(said.lines().any(|line| line.contains("is damaged")), "{part}: {said}");
}

#[tokio::test]
async fn the_scrub_finds_a_flipped_bit_in_each_file_that_only_a_start_reads() {
    let flip = |path: &Path| {
        let file = fs::File::options().read(true).write(true).open(path).unwrap();
        let (mut byte, place) = ([0], 20.min(file.metadata().unwrap().len() - 1));
        file.read_exact_at(&mut byte, place).unwrap();
        file.write_all_at(&[byte[0] ^ 1], place).unwrap();
    };
    let parts =
        ["stamp.json", "manifest.json", "wal/state", "/version", "/0/tables/", "/4/current"];
    futures::future::join_all(parts.map(|part| stops_at(part, flip))).await;
}

#[tokio::test]
async fn the_scrub_misses_no_deleted_file_that_a_start_needs() {
    let delete = |path: &Path| fs::remove_file(path).unwrap();
    let parts = ["stamp.json", "manifest.json", "wal/state", "/version", "/0/current"];
    futures::future::join_all(parts.map(|part| stops_at(part, delete))).await;
}

#[tokio::test]
async fn reading_how_far_a_stopped_replica_got_changes_none_of_its_files() {
    let mut group = Group::of(1).await;
    outrun_the_log(&group, 0).await;
    group.kill(0);
    // A start would drop this torn end.
    change_file(&files_named(&group, 0, ".wal").pop().unwrap(), |bytes| bytes.extend([0; 100]));
    let contents = || {
        let files = files_under(&group.data(0)).into_iter();
        BTreeMap::from_iter(files.map(|file| (file.clone(), fs::read(file).unwrap())))
    };
    let before = contents();
    assert!(admin::survivor::<Numbering>(&group.data(0)).unwrap().holding.index > 10);
    assert!(contents() == before);
}

/// A path within the folder, without its numbers.
fn kind_of(file: &Path, data: &Path) -> String {
    let parts = file.strip_prefix(data).unwrap().iter().map(|part| part.to_string_lossy());
    parts.filter(|part| !part.starts_with("tables-")).join("/").replace(char::is_numeric, "")
}

#[tokio::test]
async fn a_flipped_bit_in_any_kind_of_file_stops_at_most_its_replica_and_changes_no_answer() {
    let mut group = Group::of(3).await;
    group.client.put(300, 1_500).await;
    outrun_every_log(&group).await;
    // A copy of the tables goes straight into table files.
    let member = group.roles().await.1[0];
    group.kill(member);
    group.wipe(member);
    group.start(member);
    group.client.put(20, 1_500).await;
    group.verify().await;
    group.kill(member);

    let (data, whole) = (group.data(member), group.file("whole"));
    copy_folder(&data, &whole);
    let files = files_under(&data).into_iter().map(|file| (file.metadata().unwrap().len(), file));
    let largest: BTreeMap<_, _> = files
        .filter(|(bytes, _)| *bytes > 0)
        .sorted()
        .map(|(_, file)| (kind_of(&file, &data), file))
        .collect();
    assert!(largest.len() >= 10, "{largest:?}");
    for (kind, file) in largest {
        change_file(&file, |bytes| {
            let written = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
            bytes[written / 2] ^= 1;
        });
        group.start(member);
        let client = group.client.clone();
        let stops_or_answers = async || match group.has_stopped(member) {
            true => Some(()),
            false => client.try_read(member).await.ok().map(drop),
        };
        eventually(&format!("a stop or a right answer after a flip in {kind}"), stops_or_answers)
            .await;
        group.kill(member);
        group.verify().await;
        group.wipe(member);
        copy_folder(&whole, &data);
    }
}
