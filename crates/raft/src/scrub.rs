//! Reads the tables, the Raft log and the small files against their checksums, so that damage is
//! found while other members still have good copies, and not when a start or a read needs them.

use std::{
    fmt::Display,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_disk::{FileId, Files};
use kestrel_net::{CallError, SetupError, blocking};
use kestrel_node::data_dir;
use tokio::time::sleep;

use crate::{
    Fatal, Machine, Replica,
    store::{disk::Disk, log::Log},
};

const FIRST_PASS_AFTER: Duration = Duration::from_secs(10);
const BETWEEN_PASSES: Duration = Duration::from_secs(6 * 3600);
const BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// Listed files stay on disk even if the store has done with them, so the list is soon made anew.
const LIST_LASTS: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// Damage stops the process.
pub async fn run<M: Machine>(replica: &Replica<M>, data_dir: PathBuf) -> ! {
    sleep(FIRST_PASS_AFTER).await;
    let mut last = None;
    loop {
        match some_files(replica.0.applier.disk(), &mut last).await {
            Ok(()) if last.is_some() => {}
            Ok(()) => {
                let disk = replica.0.applier.disk();
                blocking(move || disk.check_journals()).await.unwrap_or_else(pass_over);
                check_log(replica.0.applier.log()).await;
                check_small_files(replica, data_dir.clone()).await;
                metrics::counter!("kestrel_raft_scrubs_total").increment(1);
                sleep(BETWEEN_PASSES).await;
            }
            Err(error) => {
                pass_over(error);
                sleep(RETRY_AFTER).await;
            }
        }
    }
}

fn pass_over(error: impl Display) {
    tracing::warn!(%error, "the scrub passes over a file that it cannot read");
    metrics::counter!("kestrel_raft_scrub_failures_total").increment(1);
}

fn stop_at_damage(error: Fatal) {
    match error {
        Fatal::Damaged { .. } => error.stop(),
        _ => pass_over(error),
    }
}

/// These are the ones that would stop the next start, which may be that of every member at once.
async fn check_small_files<M: Machine>(replica: &Replica<M>, data_dir: PathBuf) {
    let applier = replica.0.applier.clone();
    applier.log().check_state().await.unwrap_or_else(stop_at_damage);
    let check = move || {
        applier.disk().check_small_files().unwrap_or_else(pass_over);
        applier.folder.check_header().unwrap_or_else(stop_at_damage);
        match data_dir::generation(&data_dir) {
            Ok(_) if data_dir.join(data_dir::FILE).try_exists().is_ok_and(|exists| !exists) => {
                Fatal::damaged(&data_dir.join(data_dir::FILE), "the file is missing").stop()
            }
            Ok(_) => {}
            Err(error @ SetupError::Io { .. }) => pass_over(error),
            Err(error) => Fatal::raft(error).stop(),
        }
    };
    blocking(check).await;
}

/// It ends at the entries that the log had at first, since those can come faster than it reads.
async fn check_log(log: Log) {
    let (mut last, end) = (None, log.span().end);
    loop {
        let log = log.clone();
        match blocking(move || log.check_file_after(last)).await {
            Some(Ok((number, bytes))) if number < end => {
                last = Some(number);
                sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)).await;
            }
            Some(Err(error)) => return stop_at_damage(error),
            Some(Ok(_)) | None => return,
        }
    }
}

/// Checks the files that follow `last` in the order of their IDs, and clears it at their end.
async fn some_files(disk: Arc<Disk>, last: &mut Option<FileId>) -> Result<(), CallError> {
    let (listed, of) = (Instant::now(), disk.clone());
    let files = Arc::new(blocking(move || of.files()).await?);
    let mut ids: Vec<_> = files.ids().filter(|id| Some(*id) > *last).collect();
    ids.sort();
    let checked = async {
        for id in ids {
            *last = Some(id);
            let (disk, files) = (disk.clone(), files.clone());
            blocking(move || check(&disk, &files, id)).await?;
            sleep(Duration::from_secs_f64(id.bytes as f64 / BYTES_PER_SECOND)).await;
            if listed.elapsed() >= LIST_LASTS {
                return Ok(());
            }
        }
        *last = None;
        Ok(())
    };
    let checked = checked.await;
    // Letting go of them can delete files.
    blocking(move || drop((files, disk))).await;
    checked
}

fn check(disk: &Disk, files: &Files, id: FileId) -> Result<(), CallError> {
    let Some(mut file) = disk.or_decline(files.read(id))? else { return Ok(()) };
    while disk.or_decline(file.next_piece())?.is_some() {}
    Ok(())
}
