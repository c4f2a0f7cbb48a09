//! Keeping Harrowgate's signature on its head, and showing it to Harrowgate at each start and new stream.
//!
//! A majority that has rebooted on old disks cannot tell that it has lost anything. A follower's alarm
//! stops only that follower, but it also starts the process over. The signature then proves the loss
//! to Harrowgate, which closes for review. A loss that took no block raises no alarm, but it does break
//! the follower's stream. A follower that lies can prove nothing.
//!
//! The node's status gives the same head as [`LastHeard`], so that `kestrel bootstrap` can tell when
//! the chain got further than the archive from which it was restored.

use std::{io, path::PathBuf};

use alloy_primitives::B256;
use kestrel_net::VerifiedUpdate;
use kestrel_node::{Health, Node};
use kestrel_protocol::{
    Role,
    ledger::{Recovery, ShowSignedHead, SignedUpdate},
    terms::{GetHandovers, Handover},
};
use tokio::sync::{mpsc, watch};

use crate::last_heads;
use crate::last_heard::LastHeard;
use crate::watchdog::ask;

/// A larger update is not kept. Heartbeats follow it, with the same head and little else.
const MOST_BYTES: usize = 64 << 10;

/// While this many heads wait for Harrowgate to answer, the ends of later streams are not shown.
const MOST_UNSHOWN: usize = 64;

fn path(node: &Node) -> PathBuf {
    node.data_dir.join("signed-head")
}

fn read(node: &Node) -> Option<ShowSignedHead> {
    let params = &node.genesis.params;
    // The file is never synced, so it may be missing or torn.
    let kept = std::fs::read(path(node)).ok().and_then(|it| postcard::from_bytes(&it).ok());
    let is_whole = |ShowSignedHead { signed, .. }: &ShowSignedHead| {
        let key = signed.claims().map(|(_, key)| key.unwrap_or(params.ledger_key.into()));
        key.is_some_and(|key| signed.is_signed_by(params.chain_id, key))
    };
    kept.filter(is_whole)
}

/// Shows Harrowgate, in the background, the head that the last process on this data kept, and
/// reports what that process last heard from each group.
pub fn show_signed_head(node: &Node) {
    LastHeard::recall_log(node);
    last_heads::serve(node, read);
    if let Some(kept) = read(node) {
        if let Some((update, _)) = kept.signed.claims() {
            LastHeard::report_ledger(&node.health, &update.heartbeat);
        }
        let asker = node.clone();
        node.net.spawn(async move { ask(&asker, Role::Ledger, &kept).await });
    }
}

/// An update, and the key that signed it unless that is the key of genesis.
type Head = (SignedUpdate, Option<B256>);

/// Writes the newest head to disk, without making the feed wait for that.
pub(super) struct Keeper {
    health: Health,
    newest: Option<(Recovery, u64, u64)>,
    to_write: watch::Sender<Option<Head>>,
    /// The newest head at the end of each stream.
    to_show: mpsc::Sender<Option<Head>>,
    key_of_genesis: B256,
}

impl Keeper {
    pub fn spawn(node: &Node) -> Self {
        let ((to_write, newest), (to_show, ended)) =
            (watch::channel(None), mpsc::channel(MOST_UNSHOWN));
        node.net.spawn(keep(node.clone(), newest, ended));
        let (health, key_of_genesis) = (node.health.clone(), node.genesis.params.ledger_key.into());
        Self { health, newest: None, to_write, to_show, key_of_genesis }
    }

    pub fn offer(&mut self, VerifiedUpdate { update, signed }: &VerifiedUpdate, has_resumed: bool) {
        if has_resumed {
            self.to_show.try_send(self.to_write.borrow().clone()).ok();
        }
        let heartbeat = &update.heartbeat;
        let head = Some((heartbeat.recovery(), heartbeat.number, heartbeat.time_ms));
        if head > self.newest && signed.encoded.len() <= MOST_BYTES {
            self.newest = head;
            LastHeard::report_ledger(&self.health, heartbeat);
            let key = update.heartbeat.terms.map(|terms| terms.ledger_key);
            let key = key.filter(|key| *key != self.key_of_genesis);
            self.to_write.send_replace(Some((signed.clone(), key)));
        }
    }
}

/// No head of a new stream is written until Harrowgate has seen the last of the stream before.
async fn keep(
    node: Node,
    mut newest: watch::Receiver<Option<Head>>,
    mut ended: mpsc::Receiver<Option<Head>>,
) {
    let (mut kept, mut has_warned) = (read(&node), false);
    loop {
        let (head, must_show) = tokio::select! {
            biased;
            Some(head) = ended.recv() => (head, true),
            Ok(()) = newest.changed() => (newest.borrow_and_update().clone(), false),
            else => return,
        };
        if let Some((signed, key)) = head {
            let last = kept.as_ref().and_then(|it| Some((last_heads::of(&it.signed)?, it)));
            let history = last_heads::of(&signed).map(|it| it.history);
            if let Some((last, update)) = last.filter(|it| Some(it.0.history) != history) {
                last_heads::keep_signed(&node, update.clone()).await;
                last_heads::keep(&node, last).await;
            }
            let known = kept.as_ref().map_or(&[][..], |it| &it.handovers);
            // If Harrowgate has lost this key already, the head that is on disk proves more.
            if let Some(handovers) = handovers_to(key, known, &node).await {
                let written = write(&node, kept.insert(ShowSignedHead { signed, handovers })).await;
                let is_news = !std::mem::replace(&mut has_warned, written.is_err());
                if let Some(error) = written.err().filter(|_| is_news) {
                    tracing::warn!(%error, "cannot keep Harrowgate's signed head");
                }
            }
        }
        if let Some(kept) = kept.as_ref().filter(|_| must_show) {
            ask(&node, Role::Ledger, kept).await;
        }
    }
}

async fn write(node: &Node, head: &ShowSignedHead) -> io::Result<()> {
    let bytes = postcard::to_stdvec(head).expect("it can be encoded");
    last_heads::write_in_place(path(node), bytes).await
}

/// Those that are `known` stay as they are, since a replica that has restarted may prove less.
async fn handovers_to(key: Option<B256>, known: &[Handover], node: &Node) -> Option<Vec<Handover>> {
    if let Some(handovers) = ending_with(key, known) {
        return Some(handovers.into());
    }
    let all = ask(node, Role::Ledger, &GetHandovers {}).await;
    let as_known = |new: &Handover| *known.iter().find(|it| it.next == new.next).unwrap_or(new);
    Some(ending_with(key, &all)?.iter().map(as_known).collect())
}

/// The handovers up to the one to `key`, if they have it. The key of genesis needs none.
fn ending_with(key: Option<B256>, handovers: &[Handover]) -> Option<&[Handover]> {
    let Some(key) = key else { return Some(&[]) };
    Some(&handovers[..=handovers.iter().rposition(|it| B256::from(it.next) == key)?])
}

#[cfg(test)]
mod tests {
    use std::{future::ready, time::Duration};

    use kestrel_node::testing::{TestCluster, empty_genesis};
    use kestrel_protocol::{
        SecretKey,
        ledger::{Heartbeat, LedgerUpdate},
    };

    use super::*;

    #[tokio::test]
    async fn a_new_stream_shows_the_very_last_head_even_if_its_own_time_is_earlier() {
        let dir = tempfile::tempdir().unwrap();
        let layout = [("ledger-1", Role::Ledger), ("rpc-1", Role::Rpc)];
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &layout);
        let ledger = cluster.open("ledger-1", empty_genesis().1, None).await;
        let (tell, mut shown) = mpsc::unbounded_channel();
        ledger.net.handle(move |_, ShowSignedHead { signed, .. }| {
            tell.send(signed.claims().unwrap().0.heartbeat.time_ms).unwrap();
            ready(Ok(()))
        });
        let mut keeper = Keeper::spawn(&cluster.open("rpc-1", Default::default(), None).await);
        for (time_ms, has_resumed) in [(5_100, true), (5_200, false), (5_300, false), (5_150, true)]
        {
            let heartbeat = Heartbeat { time_ms, ..Default::default() };
            let update = LedgerUpdate { heartbeat, ..Default::default() };
            let signed = SignedUpdate::sign(1, &update, &SecretKey::from(B256::repeat_byte(1)));
            keeper.offer(&VerifiedUpdate { update, signed }, has_resumed);
        }
        let first = tokio::time::timeout(Duration::from_secs(60), shown.recv()).await;
        assert_eq!(first.expect("no head was shown"), Some(5_300));
    }
}
