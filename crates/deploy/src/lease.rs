//! The operator's side of [the lease](kestrel_retention::epochs::lease): what a restore or a forced
//! recovery must know of the old hosts, and the word that lets running replicas serve.

use std::{collections::BTreeSet, path::Path, time::Duration};

use anstream::{eprintln, println};
use anyhow::{bail, ensure};
use futures::future::{join_all, try_join_all};
use humantime::format_duration;
use kestrel_client::Client;
use kestrel_net::{Net, unix_ms};
use kestrel_node::{Status, cluster::Cluster};
use kestrel_protocol::Role;
use kestrel_retention::epochs::{
    Timeline, date,
    lease::{Confirm, Extension, FindStores, Need, Side, Unconfirmed, Words, wait_for},
};
use tokio::time::{Instant, sleep};

use crate::past::{Archived, Inquiry};

pub const GROUPS: [Role; 2] = [Role::Ledger, Role::Log];
/// What a confirmation gives if the archive is away, and the operator has named no time.
const USUAL_EXTENSION: Duration = Duration::from_secs(3600);
const CALL_LIMIT: Duration = Duration::from_secs(30);
const FIND_LIMIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);
/// How long a group that has just started may take to ask for its lease.
const START_LIMIT: Duration = Duration::from_secs(60);

/// The flags by which an operator shortens a takeover.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Flags {
    /// Do not wait out the old hosts' lease. Each of them is powered off, and stays so until the chain
    /// serves. A host that is frozen, suspended or cut off is not off
    #[arg(long)]
    pub old_hosts_off: bool,
    /// Go on without this one of the archive's two stores, which no host can ever read again
    #[arg(long, value_name = "WHICH")]
    pub gone_store: Option<Which>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Which {
    First,
    Second,
}

impl Flags {
    fn words(self) -> Words {
        let side = |which| if which == Which::First { Side::First } else { Side::Second };
        Words { old_hosts_off: self.old_hosts_off, gone: self.gone_store.map(side) }
    }

    pub fn are_given(self) -> bool {
        self.words() != Words::default()
    }
}

/// A restore or a forced recovery, which begins histories in place of those that hold the lease.
pub struct Takeover<'a> {
    pub inquiry: &'a Inquiry,
    pub begins: &'a BTreeSet<Timeline>,
    pub flags: Flags,
}

impl Takeover<'_> {
    /// Refuses if no wait can show that the old hosts have stopped. `folders` may record an extension.
    pub fn check(&self, folders: &[&Path]) -> anyhow::Result<()> {
        const ADVICE: &str = "Nothing was changed. Power them off, and give --old-hosts-off";
        if self.flags.old_hosts_off {
            return Ok(());
        }
        for (folder, begun) in
            folders.iter().flat_map(|it| self.begins.iter().map(move |begun| (it, begun)))
        {
            let over_ms = Extension::all_over_unix_ms(folder, begun.role)?;
            ensure!(
                over_ms <= unix_ms(),
                "`kestrel replica confirm-epoch` has let the old hosts serve without the archive \
                 until {}. {ADVICE}, or run this again after that time",
                date(over_ms)
            );
        }
        let is_read = matches!(self.inquiry.archived, Archived::Empty | Archived::Found(_));
        ensure!(
            !is_read || self.flags.gone_store == Some(Which::First) || self.wait().is_some(),
            "the old hosts hold no lease from this archive, so nothing makes them stop. They may run \
             release 0.5.0 or earlier, or have had another archive or none. {ADVICE}"
        );
        Ok(())
    }

    /// The longest that a new history waits, if the archive has a lease of each of their groups.
    fn wait(&self) -> Option<Duration> {
        let leases = &self.inquiry.past()?.epochs.leases;
        let lengths = self.begins.iter().map(|it| leases.get(&it.role).copied());
        lengths.collect::<Option<Vec<_>>>()?.into_iter().max().map(wait_for)
    }

    /// Whether the operator's word that the old hosts are off has to wait for [`confirm_once_started`].
    pub fn needs_extension(&self) -> bool {
        self.flags.old_hosts_off && self.has_no_store()
    }

    /// Whether the new histories may be without a lease for longer than it takes to ask for one.
    pub fn has_to_wait(&self) -> bool {
        !self.flags.old_hosts_off && !matches!(self.inquiry.archived, Archived::NoArchive)
    }

    fn has_no_store(&self) -> bool {
        matches!(self.inquiry.archived, Archived::Unread(_))
            && self.flags.gone_store != Some(Which::First)
    }

    /// Records the flags in the archive, where the new histories find them, and says what follows.
    pub async fn record(&self) {
        let old_hosts_off = self.flags.old_hosts_off;
        if matches!(self.inquiry.archived, Archived::NoArchive) {
            if !old_hosts_off {
                eprintln!(
                    "warning: with no archive there is no lease, so old hosts that still run go on as \
                     a second chain. Power them off."
                );
            }
            return;
        }
        if self.has_no_store() {
            eprintln!(
                "warning: a group serves only under a lease from the archive. Until that is back, \
                 `kestrel replica confirm-epoch --for TIME` lets it serve, if the old hosts are off."
            );
            return;
        }
        for timeline in self.begins.iter().filter(|_| self.flags.are_given()) {
            let role = timeline.role;
            match self.inquiry.confirm_history(*timeline, self.flags.words()).await {
                Ok(true) => {}
                Ok(false) => eprintln!(
                    "warning: the {role} will serve nobody yet. If the old hosts came back, they could \
                     renew their lease from a second store that is away, or is no longer in the config. \
                     Bring it back, or run `kestrel replica confirm-epoch --gone-store second`."
                ),
                // The group then only waits longer, so this need not end a command that is half done.
                Err(why) => eprintln!(
                    "warning: the archive has not recorded the flags for the {role}: {why:#}. If it \
                     waits for its lease, give them to `kestrel replica confirm-epoch`."
                ),
            }
        }
        if let Some(wait) = self.wait().filter(|_| !old_hosts_off) {
            println!(
                "It serves nobody for {} from its start, until the old hosts' lease has run out. If they \
                 are all powered off, `kestrel replica confirm-epoch --old-hosts-off` ends that wait.",
                format_duration(wait)
            );
        }
    }
}

/// What came of a confirmation at one replica.
pub struct Answer {
    pub name: String,
    pub role: Role,
    /// It is running, and has refused.
    pub has_refused: bool,
    /// The time for which it may serve, if that is all that it got.
    pub outcome: Result<Option<Duration>, String>,
}

/// Tells the running replicas of `groups` that they are the chain. The archive records that, and if
/// it is away they get an extension. With `extension` they get only that.
pub async fn confirm(
    cluster: &Cluster,
    groups: &[Role],
    flags: Flags,
    extension: Option<Duration>,
) -> anyhow::Result<Vec<Answer>> {
    let (net, mut answers) = (cluster.operator_net()?, Vec::new());
    let mut to_extend = Vec::from(groups);
    if extension.is_none() && !groups.is_empty() {
        let found = find_stores(&net).await;
        let confirm = async |role: &Role| {
            let is_extension_out =
                Extension::all_over_unix_ms(cluster.folder(), *role)? > unix_ms();
            let (words, found) = (flags.words(), found.clone());
            anyhow::Ok(
                tell(&net, *role, &Confirm::InArchive { words, is_extension_out, found }).await,
            )
        };
        let told = try_join_all(groups.iter().map(confirm)).await?;
        to_extend.clear();
        for (role, told) in groups.iter().zip(told) {
            let is_away = |it: &Told| matches!(it.1, Ok(Err(Unconfirmed::ArchiveAway(_))));
            match told.iter().any(is_away) && !told.iter().any(|it| matches!(it.1, Ok(Ok(())))) {
                true => to_extend.push(*role),
                false => answers.extend(told.into_iter().map(|it| Answer::of(*role, it, None))),
            }
        }
    }
    if !to_extend.is_empty() {
        let length = extension.unwrap_or(USUAL_EXTENSION);
        let extension = Extension::new(unix_ms(), length);
        extension.record(cluster.folder(), &to_extend)?;
        let call = Confirm::For(extension);
        let told = join_all(to_extend.iter().map(|role| tell(&net, *role, &call))).await;
        for (role, told) in to_extend.into_iter().zip(told) {
            answers.extend(told.into_iter().map(|it| Answer::of(role, it, Some(length))));
        }
    }
    Ok(answers)
}

/// The stores that any running replica may have. A replica whose volume is not mounted must not make another.
async fn find_stores(net: &Net) -> Vec<Side> {
    let topology = net.topology();
    let replicas = GROUPS.into_iter().flat_map(|role| topology.of_role(role));
    let asks = replicas.map(async |it| net.peer(&it.name).call(&FindStores, FIND_LIMIT).await);
    let found = join_all(asks).await.into_iter().flat_map(|answer| match answer {
        Err(silence) if silence.may_have_applied() => vec![Side::First, Side::Second],
        answer => answer.unwrap_or_default(),
    });
    BTreeSet::from_iter(found).into_iter().collect()
}

type Told = (String, Result<Result<(), Unconfirmed>, kestrel_net::CallError>);

async fn tell(net: &Net, role: Role, call: &Confirm) -> Vec<Told> {
    let tell = async |name: &str| (name.to_owned(), net.peer(name).call(call, CALL_LIMIT).await);
    join_all(net.topology().of_role(role).map(|node| tell(&node.name))).await
}

impl Answer {
    fn of(role: Role, (name, told): Told, extension: Option<Duration>) -> Self {
        let has_refused = matches!(told, Ok(Err(_)));
        let told = told.map_err(|it| it.to_string()).and_then(|it| it.map_err(|it| it.to_string()));
        Self { name, role, has_refused, outcome: told.map(|()| extension) }
    }
}

/// The statuses of the replicas that lead their groups, whether or not they serve.
async fn leaders(client: &Client) -> Vec<Status> {
    let replicas = GROUPS.into_iter().flat_map(|role| client.cluster.of_role(role).cloned());
    let statuses = client.node_statuses(&Vec::from_iter(replicas)).await.into_iter().flatten();
    statuses.filter(|it| it.details.get("leader").is_some_and(|it| *it == true)).collect()
}

/// Confirms each of `groups` whose leader says that it has no lease.
pub async fn confirm_waiting(client: &Client, groups: &[Role], flags: Flags) -> anyhow::Result<()> {
    let waiting = leaders(client).await.into_iter().filter(|it| Need::of(it).is_some());
    let waiting = BTreeSet::from_iter(waiting.map(|it| it.role).filter(|it| groups.contains(it)));
    confirm(&client.cluster, &Vec::from_iter(waiting), flags, None).await.map(drop)
}

/// Returns once the leader of this group serves. It waits for as long as the old hosts' lease takes.
pub async fn until_served(client: &Client, role: Role) -> anyhow::Result<()> {
    let (mut deadline, mut has_said) = (Instant::now() + START_LIMIT, false);
    loop {
        let leader = leaders(client).await.into_iter().find(|it| it.role == role);
        let problem = leader.as_ref().and_then(|it| it.details.get("leaseProblem")?.as_str());
        match leader.as_ref().map(|it| (it.ready, Need::of(it))) {
            Some((true, _)) => return Ok(()),
            Some((_, Some(Need::Time))) => {
                deadline = Instant::now() + START_LIMIT;
                if !std::mem::replace(&mut has_said, true) {
                    eprintln!("Waiting, because {}", problem.unwrap_or_default());
                }
            }
            _ if Instant::now() < deadline => {}
            _ => {
                bail!("{}", problem.map_or(format!("the {role} group is not running"), Into::into))
            }
        }
        sleep(POLL).await;
    }
}

/// With the archive away, the word that the old hosts are off can reach `groups` only once they run.
pub async fn confirm_once_started(
    client: &Client,
    groups: &[Role],
    flags: Flags,
) -> anyhow::Result<()> {
    let keep_confirming = async {
        loop {
            confirm_waiting(client, groups, flags).await?;
            sleep(POLL).await;
        }
    };
    let served = try_join_all(groups.iter().map(|it| until_served(client, *it)));
    tokio::select! { failed = keep_confirming => return failed, served = served => served? };
    println!(
        "It serves without the archive for {}. `kestrel replica confirm-epoch --for TIME` extends that.",
        format_duration(USUAL_EXTENSION)
    );
    Ok(())
}
