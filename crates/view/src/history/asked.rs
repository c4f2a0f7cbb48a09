//! Fetches the old blocks that clients ask for, ahead of the rest of a gap.
//!
//! To fill a long chain's gap takes days. So a read that fails for a missing block leaves a note, and
//! the client's next try finds that block. A peer says in which block a hash is. It is not trusted: the
//! block is checked like any other, so a false hint only leaves the answer an error.

use std::sync::Arc;

use futures::{StreamExt, future::join_all};
use indexmap::IndexSet;
use kestrel_follower::commits;
use kestrel_history::{History, HistoryError, Key, Match, Reach};
use kestrel_net::{CallError, Net, blocking};
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, time::timeout};

use super::backfill::{FETCH_TIME, fetch_from_any};
use crate::read::blocks::Blocks;

/// Beyond this the oldest note is dropped. Its client leaves another when it asks again.
const MOST_NOTES: usize = 256;
const NOTES_AT_ONCE: usize = 4;
/// A block's keys stay in memory until its neighbours have come. At 256 MiB of them, or this many such
/// blocks, only the rest of the gap is fetched.
const MOST_LOOSE_KEYS: usize = 16 << 20;
const MOST_LOOSE_BLOCKS: usize = 4_096;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Missing {
    Block(u64),
    BlockWith(Key),
}

#[derive(Default)]
pub struct Asked {
    notes: Mutex<IndexSet<Missing>>,
    added: Notify,
}

impl Asked {
    pub fn note(&self, missing: Missing) {
        let mut notes = self.notes.lock();
        if notes.insert(missing) && notes.len() > MOST_NOTES {
            notes.shift_remove_index(0);
        }
        self.added.notify_one();
    }

    async fn next(&self) -> Missing {
        loop {
            if let Some(missing) = self.notes.lock().shift_remove_index(0) {
                return missing;
            }
            self.added.notified().await;
        }
    }
}

/// Asks for the number of the first block that has an entry under this key.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Locate(Key);
call!(Locate => Option<u64>, "/rpc/Locate", &[Role::Rpc]);

pub fn serve(net: &Net, history: Arc<History>) {
    net.handle(move |_, Locate(key)| {
        let history = history.clone();
        async move {
            let searched = history.clone();
            let find = move || {
                searched
                    .find(key, 0, Reach::Archive, |it| Ok::<_, HistoryError>(Match::Yes(it.number)))
            };
            let found = history.on_archive_thread(find).await.flatten();
            found.map_err(|error| CallError::Unavailable(error.to_string()))
        }
    });
}

/// It never returns.
pub async fn fetch(node: &Node, blocks: &Blocks) {
    let work = async |_| {
        loop {
            fetch_one(node, blocks, blocks.asked.next().await).await;
        }
    };
    join_all((0..NOTES_AT_ONCE).map(work)).await;
}

async fn fetch_one(node: &Node, blocks: &Blocks, missing: Missing) -> Option<()> {
    let (net, history) = (&node.net, blocks.history.clone());
    let (loose_blocks, loose_keys) = history.loose();
    (loose_blocks < MOST_LOOSE_BLOCKS && loose_keys < MOST_LOOSE_KEYS).then_some(())?;
    let number = match missing {
        Missing::Block(number) => number,
        Missing::BlockWith(key) => {
            let topology = net.topology();
            let peers = topology.of_role(Role::Rpc).map(|it| &it.name);
            let peers = peers.filter(|it| **it != node.name && !net.shuns(it));
            let peer = net.peer(peers.choose(&mut rand::rng())?);
            timeout(FETCH_TIME, peer.call(&Locate(key), FETCH_TIME)).await.ok()?.ok()??
        }
    };
    ((1..=blocks.started_from).contains(&number) && !history.contains(number)).then_some(())?;
    let commit = timeout(FETCH_TIME, commits(node, number).next()).await.ok()??;
    // No peer's block of version 1 can be checked.
    commit.manifest.v2()?;
    let mut turn = rand::random::<u16>().into();
    let (summary, outcomes) =
        fetch_from_any(net, &blocks.params().limits, &commit, &mut turn).await?;
    let stored = blocking(move || history.put(&summary, outcomes.into_iter())).await;
    stored.inspect_err(|error| tracing::warn!(number, %error, "cannot store an old block")).ok()
}
