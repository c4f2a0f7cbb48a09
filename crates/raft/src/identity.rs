//! Which group a replica belongs to, and how it comes to belong.
//!
//! An empty folder says nothing of whether its group is new or its volume is merely not mounted, so
//! a replica never starts a group by itself. It waits until a peer that is a member gives it the
//! group's [`Identity`], and then joins with an empty log. Only an operator's [`Bootstrap`] makes a
//! replica the first member of a group, from nothing or from a restored backup.

use std::{collections::HashSet, fmt, sync::Arc, time::Duration};

use alloy_primitives::B128;
use futures::future::join_all;
use itertools::Itertools;
use kestrel_net::{CallError, Caller, Net};
use kestrel_node::Node;
use kestrel_protocol::{BlockHash, Role, call};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use crate::{Fatal, store::folder::Folder};

/// A silent peer holds an empty replica up for this long. It doubles after each round that it ends.
const FIRST_ASK_LIMIT: Duration = Duration::from_millis(500);
const LONGEST_ASK_LIMIT: Duration = Duration::from_secs(8);
const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// A replica that finds a member sooner than this has nothing to report.
const REPORT_AFTER: Duration = Duration::from_secs(2);

/// Names one history. A chain's log and ledger have the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn at random when the chain is bootstrapped.
    pub id: B128,
    /// It starts at 0, and only a restore raises it.
    pub generation: u64,
}

impl Identity {
    /// The identity of a chain that is about to be bootstrapped.
    pub fn random() -> Self {
        Self { id: rand::random::<u128>().into(), generation: 0 }
    }

    /// What every folder and backup from before identities gets, without asking any other.
    pub(crate) fn migrated(genesis: BlockHash) -> Self {
        Self { id: B128::from_slice(&genesis[..B128::len_bytes()]), generation: 0 }
    }

    /// Whether this is a later generation of the same chain.
    pub(crate) fn supersedes(self, other: Self) -> bool {
        self.id == other.id && self.generation > other.generation
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "generation {} of group {}", self.generation, self.id)
    }
}

/// Names one backup, which has a file for each group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupId {
    pub id: B128,
    /// The history that it was taken from.
    pub of: Identity,
}

impl fmt::Display for BackupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "backup {}", self.id)
    }
}

/// What a replica's folder holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FolderState {
    Empty,
    /// It waits for the operator to give the backup a new generation.
    Restored(BackupId),
    /// It was told to start a new group, and may not have written the first entry yet.
    FirstMember(Identity),
    Member(Identity),
}

impl FolderState {
    pub fn identity(self) -> Option<Identity> {
        match self {
            Self::FirstMember(identity) | Self::Member(identity) => Some(identity),
            Self::Empty | Self::Restored(_) => None,
        }
    }
}

/// Asks what a replica's folder holds. It is served from the start of the process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identify;
call!(Identify => FolderState, "/raft/Identify", &[Role::Log, Role::Ledger, Role::Operator]);

/// Makes a waiting replica the first member of its group. It is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bootstrap {
    pub identity: Identity,
    /// The backup that the replica must hold, or none for a new chain.
    pub from: Option<BackupId>,
}

/// A [`Bootstrap`], and the group's first voters. They are those that the operator's command saw
/// running, since the replica's own topology may have changed by the time that it starts.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Found(pub Bootstrap, pub Vec<String>);
call!(Found => (), "/raft/Found", &[Role::Operator]);

impl Bootstrap {
    fn next_state(&self, state: FolderState) -> Option<FolderState> {
        match (state, self.from) {
            (FolderState::Empty, None) => Some(FolderState::FirstMember(self.identity)),
            (FolderState::Restored(held), Some(asked)) if held == asked => {
                Some(FolderState::Member(self.identity))
            }
            _ => None,
        }
    }
}

/// A folder and its state, which leaves `Empty` or `Restored` at most once.
struct Waiting {
    folder: Folder,
    genesis: BlockHash,
    state: watch::Sender<FolderState>,
    changing: parking_lot::Mutex<()>,
}

impl Waiting {
    /// Stores and returns the state that `next` gives, or else returns the present one.
    async fn change(
        self: Arc<Self>,
        founders: Vec<String>,
        next: impl FnOnce(FolderState) -> Option<FolderState> + Send + 'static,
    ) -> FolderState {
        let change = move || {
            let (_turn, state) = (self.changing.lock(), *self.state.borrow());
            let Some(next) = next(state) else { return state };
            self.folder
                .set_state(next, self.genesis, founders)
                .unwrap_or_else(|fatal| fatal.stop());
            self.state.send_replace(next);
            next
        };
        spawn_blocking(change).await.expect("storing a state stops the process or succeeds")
    }

    async fn bootstrap(self: Arc<Self>, Found(order, voters): Found) -> Result<(), CallError> {
        let identity = order.identity;
        match self.change(voters, move |state| order.next_state(state)).await {
            state if state.identity() == Some(identity) => Ok(()),
            state => Err(CallError::Invalid(format!("its data folder is now {state:?}"))),
        }
    }

    async fn follow_peers(self: Arc<Self>, node: &Node) -> ! {
        let mut limit = FIRST_ASK_LIMIT;
        loop {
            let asked = Instant::now();
            if *self.state.borrow() == FolderState::Empty
                && let Some(identity) = identity_of_peers(&node.net, node.role, limit).await
            {
                tracing::info!("a peer has the group's data, so this replica makes its tables");
                node.health.set("waitingFor", "its disk, to make the tables");
                let join = move |state| {
                    (state == FolderState::Empty).then_some(FolderState::Member(identity))
                };
                self.clone().change(Vec::new(), join).await;
            }
            if asked.elapsed() >= limit {
                limit = LONGEST_ASK_LIMIT.min(2 * limit);
            }
            sleep(ASK_INTERVAL).await;
        }
    }
}

/// Returns the replica's identity once it has one, and sends it with every call from then on.
pub(crate) async fn establish(node: &Node, folder: &Folder) -> Result<Identity, Fatal> {
    let genesis = node.genesis.hash;
    let state = folder.state(genesis, node.data.generation())?;
    let (sender, mut states) = watch::channel(state);
    let waiting =
        Arc::new(Waiting { folder: folder.clone(), genesis, state: sender, changing: ().into() });
    let (told, current) = (waiting.clone(), states.clone());
    node.net.handle(move |_, order: Found| told.clone().bootstrap(order));
    node.net.handle(move |_, Identify| std::future::ready(Ok(*current.borrow())));

    let (data, waiting_for) = match state {
        FolderState::Restored(_) => ("restored", "`kestrel bootstrap`, to start from the backup"),
        _ => {
            ("empty", "a replica that has the group's data, or `kestrel bootstrap` for a new chain")
        }
    };
    let report = |is_waiting: bool| {
        node.health.set("data", is_waiting.then_some(data));
        node.health.set("waitingFor", is_waiting.then_some(waiting_for));
    };
    report(state.identity().is_none());
    let mut known = async || {
        let known = states.wait_for(|state| state.identity().is_some()).await;
        known.ok().and_then(|state| state.identity()).expect("the sender is held here")
    };
    let known = async {
        if timeout(REPORT_AFTER, known()).await.is_err() && !waiting.changing.is_locked() {
            tracing::warn!("the data folder is {data}; waiting for {waiting_for}");
        }
        known().await
    };
    let identity = tokio::select! {
        biased;
        identity = known => identity,
        never = waiting.clone().follow_peers(node) => never,
    };

    node.net.set_group(&identity.to_string());
    node.health.set("identity", identity.to_string());
    report(false);
    tracing::info!(%identity, "joining the group");
    Ok(identity)
}

async fn identity_of_peers(net: &Net, role: Role, limit: Duration) -> Option<Identity> {
    let topology = net.topology();
    let peers = topology.of_role(role).filter(|peer| peer.name != net.name());
    let ask = async |name| net.peer(name).call(&Identify, limit).await.ok()?.identity();
    choose(join_all(peers.map(|peer| ask(&peer.name))).await.into_iter().flatten())
}

/// Peers differ only if one has a stray folder. The group that most have wins, in its latest
/// generation, since a restore starts from a single replica.
fn choose(identities: impl Iterator<Item = Identity>) -> Option<Identity> {
    let groups = identities.into_group_map_by(|identity| identity.id).into_values();
    groups.max_by_key(Vec::len)?.into_iter().max()
}

/// Refuses another replica unless it has the same identity.
pub(crate) struct Gate {
    name: String,
    identity: Identity,
    /// The identity as calls carry it.
    header: String,
    /// The replicas that have been refused, so that each is logged once.
    refused: parking_lot::Mutex<HashSet<Arc<str>>>,
}

impl Gate {
    pub fn new(node: &Node, identity: Identity) -> Self {
        let (name, header) = (node.name.clone(), identity.to_string());
        Self { name, identity, header, refused: Default::default() }
    }

    pub fn admit(&self, caller: &Caller) -> Result<(), CallError> {
        let theirs = caller.group().unwrap_or("no group");
        if theirs == self.header {
            return Ok(());
        }
        let Self { name, identity, .. } = self;
        let problem = format!("{} holds {theirs}, but {name} holds {identity}", caller.name);
        if self.refused.lock().insert(caller.name.clone()) {
            tracing::error!("refusing a replica of another history: {problem}");
        }
        Err(CallError::Denied(problem))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn identity(id: u8, generation: u64) -> Identity {
        Identity { id: B128::repeat_byte(id), generation }
    }

    #[test]
    fn an_empty_replica_joins_the_latest_generation_of_the_group_that_most_peers_have() {
        let peers = [identity(9, 7), identity(1, 0), identity(1, 2), identity(1, 0)];
        assert_eq!(choose(peers.into_iter()), Some(identity(1, 2)));
        assert_eq!(choose([].into_iter()), None);
    }

    #[test]
    fn only_an_empty_folder_or_the_named_backup_can_be_bootstrapped() {
        let backup = |id| BackupId { id: B128::repeat_byte(id), of: identity(1, 0) };
        let states = [
            FolderState::Empty,
            FolderState::Restored(backup(1)),
            FolderState::Restored(backup(2)),
            FolderState::FirstMember(identity(1, 0)),
            FolderState::Member(identity(1, 0)),
        ];
        let accepted = |from| {
            let order = Bootstrap { identity: identity(1, 1), from };
            states.map(|state| order.next_state(state).is_some())
        };
        assert_eq!(accepted(None), [true, false, false, false, false]);
        assert_eq!(accepted(Some(backup(1))), [false, true, false, false, false]);
    }
}
