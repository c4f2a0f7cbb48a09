//! When a front leaves its generation for another that an rpc node names.
//!
//! Generations alone do not say which chain came last. A drill has the highest, and undoing a restore
//! lowers the generation while the recovery number rises. So a front stores its chain's recovery number.

use std::{fs, path::PathBuf};

use kestrel_net::{
    checked,
    files::{self, Access},
};
use kestrel_node::Node;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

const FILE: &str = "followed-recovery.json";

#[derive(Default, Serialize, Deserialize)]
struct Followed {
    recovery: u64,
}

pub struct Generations {
    own: u64,
    path: PathBuf,
    followed: Mutex<Followed>,
    /// The generation and the recovery number that have taken the place of this front's.
    successor: watch::Sender<Option<(u64, u64)>>,
}

impl Generations {
    pub fn load(node: &Node) -> Self {
        let path = node.data_dir.join(FILE);
        // The first rpc node of this generation tells it again, so a lost file does no lasting harm.
        let stored = fs::read(&path).ok().and_then(|it| checked::decode::<Followed>(&it).ok());
        let followed = stored.map(|it| it.value).unwrap_or_default().into();
        Self { own: node.data.generation(), path, followed, successor: watch::Sender::default() }
    }

    /// Notes a recovery number of this front's own generation.
    pub fn note_recovery(&self, recovery: u64) {
        let followed = &mut *self.followed.lock();
        if recovery > followed.recovery {
            followed.recovery = recovery;
            self.store(followed);
        }
    }

    /// Notes an rpc node of another generation.
    pub fn note_other(&self, generation: u64, recovery: u64, hears_harrowgate: bool) {
        let own = (self.own, self.followed.lock().recovery);
        if is_successor((generation, recovery), own, hears_harrowgate) {
            self.successor.send_replace(Some((generation, recovery)));
        }
    }

    /// Waits for another generation to take the place of this front's, and has `leave` record it.
    pub async fn until_replaced<E>(&self, leave: impl Fn(u64) -> Result<(), E>) -> Result<(), E> {
        let successor = self.successor.subscribe().wait_for(Option::is_some).await.map(|it| *it);
        let (generation, recovery) = successor.ok().flatten().expect("`self` holds the sender");
        leave(generation).map(|()| self.store(&Followed { recovery }))
    }

    fn store(&self, followed: &Followed) {
        let text = checked::encode(followed);
        if let Err(error) = files::write(&self.path, text.as_bytes(), Access::Everyone) {
            tracing::warn!(%error, "cannot store the recovery number");
        }
    }
}

/// Each chain is given by its generation and its recovery number.
fn is_successor(found: (u64, u64), own: (u64, u64), hears_harrowgate: bool) -> bool {
    let ((found, found_recovery), (own, own_recovery)) = (found, own);
    if hears_harrowgate {
        return Node::must_leave(own, found) || found_recovery > own_recovery;
    }
    // It may have been left behind by a drill, or by a restore that was undone.
    found > own && found != Node::DRILL_GENERATION && found_recovery >= own_recovery
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_was_left_behind_never_takes_a_front_back() {
        let (first, restored, undone) = ((1, 10), (2, 20), (1, 30));
        let drill = (Node::DRILL_GENERATION, 40);
        for (earlier, later) in [(first, restored), (restored, undone), (drill, restored)] {
            assert!(is_successor(later, earlier, true) && !is_successor(earlier, later, false));
        }
        assert!(is_successor(restored, first, false));
        // Old hosts that were never stopped still hear a Harrowgate of their own.
        assert!(!is_successor(first, restored, true));
    }
}
