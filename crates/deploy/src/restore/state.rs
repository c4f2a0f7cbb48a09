//! Whether the followers of a chain that is restored from a backup will find the wallets' state.
//!
//! They need the state of some block, and every record after it. A backup has only the log's window.

use kestrel_archive::{Archive, Settings};
use kestrel_follower::ArchivedStates;
use kestrel_node::archive::chain_folder;
use kestrel_protocol::{Genesis, Position, Role};
use kestrel_retention::{Segment, find_damage, group_archive};

use super::backup::{Backup, Files};

const LOOKUPS_AT_ONCE: usize = 32;

/// What is gone, if the archive cannot make up for a backup that has no state.
pub async fn missing(
    backup: &Backup,
    files: &Files,
    settings: Option<&Settings>,
    genesis: &Genesis,
) -> anyhow::Result<Option<String>> {
    let Some(settings) = settings else { return Ok(Some("the config has no [archive]".into())) };
    let chain = Archive::follow(settings, &chain_folder(genesis.hash))?;
    let states = ArchivedStates::list(&chain, backup.checked.head).await?;
    let committed = files.blocks(genesis, &states.numbers())?;
    let state = states.newest_whole(&genesis.params, &committed).await?;
    let start = state.map_or(Position(0), |block| block.manifest.end());

    let log = group_archive(&chain, Role::Log).insisting();
    let needed = Vec::from_iter(backup.dropped.iter().copied().filter(|it| it.end > start));
    // Only the newest are read, since there may be months of them. The others are looked for.
    let mut lost = find_damage(&log, needed.clone()).await?;
    for some in needed.chunks(LOOKUPS_AT_ONCE) {
        if !lost.is_empty() {
            break;
        }
        let absent = async |it: &Segment| {
            let is_absent = log.find(&it.name()).await?.is_none();
            Ok::<_, kestrel_archive::Error>(is_absent.then_some(*it))
        };
        let absent = futures::future::try_join_all(some.iter().map(absent)).await?;
        lost = find_damage(&log, absent.into_iter().flatten().collect()).await?;
    }
    Ok(lost.first().map(|(_, error)| format!("{error}, and no whole state is later than that")))
}
