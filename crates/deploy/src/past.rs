//! How the operator's commands learn a chain's past, and claim its next epoch.
//!
//! Data folders can all be old or empty at once, and any clock can be wrong, so only the archive can
//! show which generations and recovery numbers have been used. The operator's machine need not
//! reach the archive: the replicas read and write it on its behalf.

use std::{path::Path, time::Duration};

use anstream::{eprintln, println};
use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use kestrel_archive::{Archive, Error, Settings};
use kestrel_net::{CallError, Net, Peer, blocking, unix_ms};
use kestrel_node::{Node, archive::chain_folder};
use kestrel_protocol::{BlockHash, Role, call};
use kestrel_raft::admin::{last_recovery, number_recovery};
use kestrel_retention::{
    epochs::{
        self, Cause, ClaimError, Epoch, Intent, OBJECTION_WAIT, Past, Reaches, Timeline,
        lease::{Claimant, Side, Unconfirmed, Words, confirm_in},
    },
    group_archive,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

/// How long a command waits for the archive if it can go on without it, and if it cannot.
pub const BRIEFLY: Duration = Duration::from_secs(10);
pub const PATIENTLY: Duration = Duration::from_secs(600);
const CALL_MARGIN: Duration = Duration::from_secs(5);

/// One chain's part of an archive.
#[derive(Clone)]
pub struct ChainArchive(Archive);

/// The archive in a config, if there is one and it can be opened.
type Opened = Result<Option<ChainArchive>, Error>;

/// What a replica finds in its archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Archived {
    NoArchive,
    /// Nothing follows from this, and least of all that the archive is empty.
    Unread(String),
    /// It has nothing at all of this chain.
    Empty,
    Found(Past),
}

/// One step of a claim. Each is safe to repeat.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Step {
    Reserve,
    CheckForObjections,
    Confirm,
}

/// The reply has the replica's time in seconds too.
#[derive(Clone, Serialize, Deserialize)]
struct AskPast(Duration);
call!(AskPast => (u64, Archived), "/kestrel/AskEpochs", &[Role::Operator]);

#[derive(Clone, Serialize, Deserialize)]
struct ClaimEpoch(Step, Epoch);
call!(ClaimEpoch => Result<(), ClaimError>, "/kestrel/ClaimEpoch", &[Role::Operator]);

#[derive(Clone, Serialize, Deserialize)]
struct ConfirmHistory(Timeline, Words);
call!(ConfirmHistory => Result<bool, Unconfirmed>, "/kestrel/ConfirmHistory", &[Role::Operator]);

/// Gives a restored replica the number that it will start with.
#[derive(Clone, Serialize, Deserialize)]
pub struct NumberRecovery(pub u64);
call!(NumberRecovery => (), "/kestrel/NumberRecovery", &[Role::Operator]);

/// A replica answers from the start of its process, whatever its folder holds.
pub fn serve(node: &Node) {
    let archive = node.open_archive().map(|it| it.map(ChainArchive));
    if let Ok(Some(archive)) = archive.clone() {
        let confirming = archive.clone();
        node.net.handle(move |_, call: ConfirmHistory| {
            let archive = confirming.clone();
            async move { Ok(archive.confirm(call).await) }
        });
        node.net.handle(move |_, ClaimEpoch(step, epoch)| {
            let archive = archive.clone();
            async move { Ok(archive.take(step, &epoch).await) }
        });
    }
    node.net.handle(move |_, AskPast(limit)| {
        let archive = archive.clone();
        async move {
            let archived = Archived::read(&archive, limit).await;
            Ok((unix_ms() / 1000, archived))
        }
    });
    let data_dir = node.data_dir.clone();
    node.net.handle(move |_, NumberRecovery(unix_s)| {
        let data_dir = data_dir.clone();
        let failed = |error: kestrel_raft::Fatal| CallError::Unavailable(error.to_string());
        async move { blocking(move || number_recovery(&data_dir, unix_s)).await.map_err(failed) }
    });
    if node.role == Role::Log {
        kestrel_view::receipts_backup::serve(node);
    }
    crate::restore::provenance::serve(node);
}

impl ChainArchive {
    pub fn open(settings: &Settings, genesis: BlockHash) -> Result<Self, Error> {
        Archive::follow(settings, &chain_folder(genesis)).map(Self)
    }

    /// See [`Archive::listing_both`].
    pub fn listing_both(&self) -> Self {
        Self(self.0.listing_both())
    }

    /// Waits out a store that throttles, or is away for a while.
    pub async fn read(&self) -> Result<Past, Error> {
        read_past(&self.0.insisting()).await
    }

    async fn survey(&self, limit: Duration) -> Result<Archived, Error> {
        // The first error says more than a timeout would.
        let past = match read_past(&self.0).await {
            Err(first) => timeout(limit / 2, self.read()).await.unwrap_or(Err(first))?,
            Ok(past) => past,
        };
        if past.epochs.last_number() == 0 && past.extents.is_empty() {
            let list = async |role| group_archive(&self.0, role).list("").await;
            if list(Role::Log).await?.is_empty() && list(Role::Ledger).await?.is_empty() {
                return Ok(Archived::Empty);
            }
        }
        Ok(Archived::Found(past))
    }

    async fn confirm(
        &self,
        ConfirmHistory(timeline, words): ConfirmHistory,
    ) -> Result<bool, Unconfirmed> {
        // Only this host has looked at the second store, whose volume may not be mounted here.
        let elsewhere = words.gone.is_none().then_some(Side::Second);
        let store = epochs::epochs_archive(&self.0).insisting();
        confirm_in(&store, Claimant::unstarted(timeline), words, elsewhere.as_slice()).await
    }

    async fn take(&self, step: Step, epoch: &Epoch) -> Result<(), ClaimError> {
        let store = epochs::epochs_archive(&self.0).insisting();
        // A restore may do this only with its word about the old hosts.
        if matches!(step, Step::Reserve) && epoch.cause == Cause::Genesis {
            epochs::give_id(&store.first()).await?;
        }
        match step {
            Step::Reserve => epochs::reserve(&store, epoch).await,
            Step::CheckForObjections => epochs::check_for_objections(&store, epoch).await,
            Step::Confirm => epochs::confirm(&store, epoch).await,
        }
    }
}

async fn read_past(chain: &Archive) -> Result<Past, Error> {
    // The epochs come second, so that they include that of any history which is found.
    let extents = kestrel_ledger::backup::extents(chain.clone()).await?;
    Ok(Past::new(epochs::read(&epochs::epochs_archive(chain)).await?, extents))
}

impl Archived {
    async fn read(archive: &Opened, limit: Duration) -> Self {
        let archive = match archive {
            Ok(Some(archive)) => archive,
            Ok(None) => return Self::NoArchive,
            Err(error) => return Self::Unread(error.to_string()),
        };
        let silent = |_| Error::Unavailable("it does not answer".into());
        let surveyed = timeout(limit, archive.survey(limit)).await.map_err(silent).flatten();
        surveyed.unwrap_or_else(|error| Self::Unread(error.to_string()))
    }

    /// Replicas differ only while some have the wrong archive, cannot reach it, or know no leases.
    fn weight(&self) -> (u8, u64, Option<u64>, usize) {
        match self {
            Self::NoArchive => (0, 0, None, 0),
            Self::Empty => (1, 0, None, 0),
            Self::Unread(_) => (2, 0, None, 0),
            Self::Found(past) => {
                (3, past.epochs.last_number(), past.last_generation(), past.epochs.leases.len())
            }
        }
    }
}

/// How a command reaches the archive.
enum Route {
    Replica(Peer),
    Direct(ChainArchive),
}

/// What a command has learned of the chain's past.
pub struct Inquiry {
    pub archived: Archived,
    /// The median of the replicas' clocks, unless a witness knows of a later recovery.
    least_recovery_s: u64,
    route: Option<Route>,
}

impl Inquiry {
    pub async fn through(
        net: &Net,
        replicas: impl Iterator<Item = &str>,
        limit: Duration,
    ) -> anyhow::Result<Self> {
        let ask = async |name| {
            let peer = net.peer(name);
            let (clock_s, archived) = peer.call(&AskPast(limit), limit + CALL_MARGIN).await?;
            anyhow::Ok(Self {
                archived,
                least_recovery_s: clock_s,
                route: Some(Route::Replica(peer)),
            })
        };
        let mut answers = try_join_all(replicas.map(ask)).await?;
        answers.sort_by_key(|it| it.least_recovery_s);
        let clock_s = answers.get(answers.len() / 2).map_or(0, |it| it.least_recovery_s);
        let best = answers.into_iter().max_by_key(|it| it.archived.weight());
        Ok(Self { least_recovery_s: clock_s, ..best.context("no replica answers")? })
    }

    /// For a command that runs on a replica's own machine.
    pub async fn briefly(archive: Option<&Settings>, genesis: BlockHash) -> Self {
        Self::direct(archive.map(|it| ChainArchive::open(it, genesis)).transpose(), BRIEFLY).await
    }

    pub async fn direct(archive: Opened, limit: Duration) -> Self {
        let archived = Archived::read(&archive, limit).await;
        Self {
            archived,
            least_recovery_s: unix_ms() / 1000,
            route: archive.ok().flatten().map(Route::Direct),
        }
    }

    /// The same, where a witness knows of a recovery with this `number`.
    pub fn after_recovery(self, number: u64) -> Self {
        Self { least_recovery_s: self.least_recovery_s.max(number.saturating_add(1)), ..self }
    }

    pub fn past(&self) -> Option<&Past> {
        if let Archived::Found(past) = &self.archived { Some(past) } else { None }
    }

    /// The replicas' time, or a number beyond every earlier one if that is higher. `folder` is the
    /// deployment's, or with no deployment at hand the replica's own.
    pub fn next_recovery(&self, folder: &Path, parents: &Reaches) -> anyhow::Result<u64> {
        let known =
            last_recovery(folder)?.into_iter().chain(self.past().map(Past::last_recovery_s));
        let last = known.chain(parents.keys().map(|it| it.lineage.forced_s)).max();
        Ok(self.least_recovery_s.max(last.unwrap_or(0) + 1))
    }

    /// `None` if there is no archive to claim an epoch in. A leader claims one once there is.
    pub fn draft(&self, intent: Intent) -> anyhow::Result<Option<Epoch>> {
        let draft = match &self.archived {
            Archived::Found(past) => past.draft(intent),
            Archived::Empty => Past::default().draft(intent),
            Archived::NoArchive => {
                ensure!(intent.replace.is_empty(), "--replace: only an archive has epochs");
                return Ok(None);
            }
            Archived::Unread(why) => {
                ensure!(
                    intent.replace.is_empty(),
                    "--replace needs the archive, but {why}. Nothing was changed. Leave the flag \
                     out, and give it to `kestrel bootstrap` once the archive is back"
                );
                eprintln!("warning: {why}. The leaders will claim an epoch once it is back.");
                return Ok(None);
            }
        };
        Ok(Some(draft.context("nothing was changed")?))
    }

    pub async fn reserve(&self, epoch: &Epoch) -> anyhow::Result<()> {
        self.take(Step::Reserve, epoch).await
    }

    /// The past, if it has histories whose hosts `epoch` would leave free to serve.
    fn with_rivals_of(&self, epoch: &Epoch) -> Option<&Past> {
        self.past().filter(|past| !past.rivals(&epoch.begins).is_subset(&epoch.replaces))
    }

    pub fn check_replaces_all(&self, epoch: &Epoch) -> anyhow::Result<()> {
        let Some(past) = self.with_rivals_of(epoch) else { return Ok(()) };
        bail!(
            "hosts of an earlier epoch would serve a second chain if they came back, so nothing was \
             started. A drill needs `kestrel restore --drill`. {}",
            past.advice(&epoch.begins)
        )
    }

    /// Fails if a running leader objects to a reserved epoch that does not name it.
    pub async fn hear_objections(&self, epoch: &Epoch) -> anyhow::Result<()> {
        if self.with_rivals_of(epoch).is_some() {
            sleep(OBJECTION_WAIT).await;
            self.take(Step::CheckForObjections, epoch).await?;
        }
        Ok(())
    }

    pub async fn confirm(&self, epoch: &Epoch) -> anyhow::Result<()> {
        self.take(Step::Confirm, epoch).await
    }

    /// Records the operator's `words` about a history that has yet to start. See [`confirm_in`].
    pub async fn confirm_history(&self, timeline: Timeline, words: Words) -> anyhow::Result<bool> {
        let call = ConfirmHistory(timeline, words);
        let confirmed = match self.route.as_ref().context("the archive cannot be opened")? {
            Route::Direct(archive) => archive.confirm(call).await,
            Route::Replica(peer) => peer.call(&call, PATIENTLY).await?,
        };
        Ok(confirmed?)
    }

    /// Tells the operator the epoch's number, and how to stop for good any hosts that it has not named.
    pub fn announce(&self, epoch: &Epoch) {
        println!("The archive records this as epoch {}.", epoch.number);
        if let Some(past) = self.with_rivals_of(epoch) {
            let flag = past.replace_flag(&epoch.begins);
            println!(
                "It has not given up the earlier epochs. To do that, run `kestrel bootstrap {flag}` \
                 once this chain runs."
            );
        }
    }

    async fn take(&self, step: Step, epoch: &Epoch) -> anyhow::Result<()> {
        let (number, claim) = (epoch.number, ClaimEpoch(step, epoch.clone()));
        let taken = match self.route.as_ref().context("only an archive has epochs")? {
            Route::Direct(archive) => archive.take(step, epoch).await,
            Route::Replica(peer) => {
                let called = peer.call(&claim, PATIENTLY).await;
                called.unwrap_or_else(|error| Err(ClaimError::Archive(error.to_string())))
            }
        };
        match (taken, step, self.past()) {
            (Err(ClaimError::Lost), Step::CheckForObjections, Some(past)) => bail!(
                "the chain is still running elsewhere, so nothing was started. A drill needs \
                 `kestrel restore --drill`. {}",
                past.advice(&epoch.begins)
            ),
            (taken, ..) => taken
                .with_context(|| format!("cannot claim epoch {number}; run this command again")),
        }
    }
}
