//! `kestrel replica recover`.

mod epoch;

use std::{collections::BTreeSet, time::Duration};

use anstream::{eprintln, println};
use anyhow::{Context, bail, ensure};
use kestrel_ledger::rules::Ledger;
use kestrel_log::Log;
use kestrel_net::{CallError, Net, Topology};
use kestrel_node::{
    Status,
    cluster::Cluster,
    config::{Config, Keys},
};
use kestrel_protocol::{Role, ledger::NoteLogRecovery};
use kestrel_raft::admin::{self, GroupSurvey, Holding, Inspection, Upset};

use super::replica::members;
use crate::{
    client::Client,
    deploy::lease,
    past::{BRIEFLY, Inquiry},
};

/// How long the command watches a group that it has told to go on.
const RESUME_LIMIT: Duration = Duration::from_secs(120);
/// How long a stopped log replica's order waits for Harrowgate, which may be electing a leader.
const TELL_LIMIT: Duration = Duration::from_secs(15);
/// What the operator must do after a restore, or a forced recovery of the ledger.
pub(super) const REVIEW: &str = "Harrowgate is closed for review, and no block opens. Have both \
    officers rejoin, and the banks revoke and reduce again and then rejoin. Redo every lost blocking, \
    pay-in, pay-out, admission, retirement, close of a day, freeze and amendment, and every lost \
    change of keys or confirmers. Then run `kestrel operator reopen`, which freezes each bank that \
    has yet to rejoin. docs/recovery.md has the steps.";
/// What the operator must know before it forces the log.
const EXPIRIES: &str = "On a chain with deadlines, no block opens after a forced log until Harrowgate has read \
    from every rpc node and the archive what had expired. So leave the rpc nodes' folders in place until \
    `kestrel operator reopen` succeeds. It names whatever is missing.";
const POLL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Group {
    Ledger,
    Log,
}

impl From<Group> for Role {
    fn from(group: Group) -> Self {
        match group {
            Group::Ledger => Self::Ledger,
            Group::Log => Self::Log,
        }
    }
}

/// The flags that come with `--force`.
#[derive(Clone)]
pub struct Force {
    /// None are named if only one group can be meant.
    pub groups: Vec<Role>,
    pub replace: BTreeSet<u64>,
    pub lease: lease::Flags,
}

impl Force {
    fn covers(&self, role: Role) -> bool {
        self.groups.is_empty() || self.groups.contains(&role)
    }
}

/// Shows what every reachable node knows, and with `force` lets the halted groups that it names go on.
pub async fn running_replicas(cluster: Cluster, force: Option<Force>) -> anyhow::Result<()> {
    let (net, client) = (cluster.operator_net()?, Client::new(cluster)?);
    let (ledger, log) = tokio::join!(
        GroupSurvey::settled(&net, Role::Ledger),
        GroupSurvey::settled(&net, Role::Log)
    );
    let statuses = client.node_statuses(&client.cluster.nodes).await;
    let statuses: Vec<_> = statuses.into_iter().flatten().collect();
    let mut halted = vec![(Role::Ledger, ledger), (Role::Log, log)];
    halted.retain(|(_, group)| !group.is_running());
    if halted.is_empty() {
        println!("Both groups are running, so there is nothing to recover.");
        return Ok(());
    }
    if let Some(force) = &force {
        for (role, _) in halted.extract_if(.., |(role, _)| !force.covers(*role)) {
            println!("The {role} group seems to have halted, but --force does not name it.");
        }
        ensure!(!halted.is_empty(), "the group that --force names is running. Nothing was changed");
    }
    print_heads(&statuses);
    for (role, group) in &halted {
        println!("\nThe {role} group has halted.");
        print_replicas(group, &statuses);
        check_for_strays(group)?;
        println!("{}", risk(group).join("\n"));
        if let Some(((name, _), survivor)) = group.newest().zip(group.survivor()) {
            let inquiry = Inquiry::through(&net, [name].into_iter(), BRIEFLY).await;
            epoch::print_archive(
                &inquiry.context("run this again")?,
                (*role, survivor),
                halted.len() > 1,
            );
        }
        if *role == Role::Ledger {
            println!("After a forced recovery, {REVIEW}");
        } else {
            println!("{EXPIRIES}");
        }
    }
    if let Some((role, _)) = halted.iter().find(|(_, group)| !group.can_go_on()) {
        bail!(
            "too few {role} replicas are running to go on; start a majority of the voters, with the \
             newest disk among them and on empty data folders where a disk is gone, and run this again"
        );
    }
    check_for_upsets(&halted)?;
    halted.iter().try_for_each(|(_, group)| check_for_obstacles(group, &statuses))?;
    let names = Vec::from_iter(halted.iter().map(|(role, _)| role.to_string())).join(",");
    let Some(force) = force else {
        println!(
            "\nNothing was changed. To accept the risk and go on, run this again with --force {names}"
        );
        return Ok(());
    };
    // A long hiccup looks like a halt, and only the operator knows which halt it has accepted.
    ensure!(
        halted.len() == 1 || !force.groups.is_empty(),
        "both groups seem to have halted. Nothing was changed. Name what to force: --force ledger, \
         --force log or --force {names}"
    );
    let folder = client.cluster.folder();
    let draft = async |role, group: &GroupSurvey| {
        let inquiry = Inquiry::through(&net, group.present().map(|(name, _)| name), BRIEFLY).await;
        let survivor = group.survivor().context("no replica has any of the group's data")?;
        epoch::Recovery::draft(
            inquiry
                .context("run this again")?
                .after_recovery(admin::witnessed_recovery(&net, role).await),
            (role, survivor),
            force.clone(),
            &[folder],
        )
    };
    // If the second group would be refused, the first is not forced.
    if let Some((role, group)) = halted.get(1) {
        draft(*role, group).await?;
    }
    // The ledger comes first, so that it can stop the blocks in flight before the log loses their records.
    let mut ledger_waits = false;
    for &(role, ref group) in &halted {
        let recovery = draft(role, group).await?;
        let number = recovery.reserve(folder).await?;
        admin::number_recovery(folder, number)?;
        // A forced ledger that has no lease yet cannot be told, and builds nothing until the log reports.
        if role == Role::Log && !ledger_waits {
            let stopped = stop_blocks(&net, RESUME_LIMIT).await;
            stopped.context("Harrowgate has not stopped the blocks in flight; run this again")?;
        }
        group
            .go_on(&net, number)
            .await
            .with_context(|| format!("the {role} group; run this again"))?;
        tokio::select! {
            () = until_running(&net, role) => {}
            obstacle = until_obstructed(&client, group) => return Err(obstacle),
            () = tokio::time::sleep(RESUME_LIMIT) => {
                bail!("the {role} group is not running yet; a replica may still be copying its data")
            }
        }
        println!("The {role} group is running again.");
        if recovery.takeover().is_some_and(|it| it.needs_extension()) {
            lease::confirm_once_started(&client, &[role], force.lease).await?;
        }
        ledger_waits = recovery.takeover().is_some_and(|it| it.has_to_wait());
    }
    for (_, group) in &halted {
        redo_replacements(&client.cluster, group).await?;
    }
    Ok(())
}

/// A survivor that missed a replacement has brought the removed voter back, in the newcomer's place.
async fn redo_replacements(cluster: &Cluster, group: &GroupSurvey) -> anyhow::Result<()> {
    for (old, new) in group.unlisted_voters().into_iter().zip(group.spares()) {
        let step = admin::Replace { old: old.into(), new: new.into() };
        let changed = tokio::time::timeout(RESUME_LIMIT, members::change(cluster, new, &step));
        let unfinished =
            || format!("{old} has its vote back; run `kestrel replica replace {old} {new}`");
        changed.await.with_context(unfinished)?.with_context(unfinished)?;
        println!("{new} has replaced {old}, which the topology no longer lists.");
    }
    Ok(())
}

/// Once this returns, no block commits until a leader of the log has reported to Harrowgate.
async fn stop_blocks(net: &Net, limit: Duration) -> Result<(), CallError> {
    net.group(Role::Ledger).call(&NoteLogRecovery(None), limit).await
}

/// The survivor's host need not have the operator's files, so this calls as the survivor.
async fn stop_blocks_as(survivor: &Config, without_harrowgate: bool) -> anyhow::Result<()> {
    let identity = Keys::read(&survivor.keys)?.identity;
    let net = Net::client(&identity, Topology::read(&survivor.topology)?)?;
    match stop_blocks(&net, TELL_LIMIT).await {
        Ok(()) => println!("Harrowgate has stopped the blocks in flight."),
        Err(error) if without_harrowgate => {
            eprintln!("warning: Harrowgate has not stopped the blocks in flight: {error}");
        }
        Err(error) => bail!(
            "Harrowgate has not stopped the blocks in flight ({error}), so one could commit over \
             records that the log loses, and no node could derive it. Nothing was changed on {}. \
             Run this again once it reaches a running ledger. To accept that risk, or if you are \
             forcing the ledger too, give --without-harrowgate",
            survivor.name
        ),
    }
    Ok(())
}

async fn until_running(net: &Net, role: Role) {
    // Asking only the leader keeps a silent replica from holding this up.
    while net.group(role).call(&admin::ListMembers, RESUME_LIMIT).await.is_err() {
        tokio::time::sleep(POLL).await;
    }
}

/// Fails unless the replicas are of one history, since nothing else can be said of them until then.
fn check_for_strays(group: &GroupSurvey) -> anyhow::Result<()> {
    let identities = group.identities();
    let held = identities.iter().map(|(it, names)| format!("{it} on {}", names.join(", ")));
    ensure!(
        identities.len() <= 1,
        "these replicas refuse each other, since they hold {}. Nothing was changed. Stop those whose \
         data is not this chain's, move their data folders aside, start them, and run this again",
        Vec::from_iter(held).join(", and ")
    );
    Ok(())
}

/// Fails unless each group is sure to elect its newest log.
fn check_for_upsets(halted: &[(Role, GroupSurvey)]) -> anyhow::Result<()> {
    let explain = |(role, group): &(Role, GroupSurvey)| {
        let (name, _) = group.newest()?;
        let why = match group.upset()? {
            Upset::NoVote => {
                "it has no vote, since it is still joining or has been replaced".into()
            }
            Upset::Rival(rival) => {
                format!("{rival} knows other voters, which could elect it instead")
            }
        };
        Some(format!("{name} has the {role} group's newest log, but {why}"))
    };
    let upsets = Vec::from_iter(halted.iter().filter_map(explain));
    // A forced log first tells Harrowgate, which cannot answer while it has halted too.
    let flag = if halted.len() > 1 { " For the log, add --without-harrowgate." } else { "" };
    ensure!(
        upsets.is_empty(),
        "{}. Nothing was changed. To keep such a log, start its group anew from it:\n\
         1. Stop every replica of that group.\n\
         2. Remove those that are gone for good from the topology, with `kestrel init --lost`.\n\
         3. Run `kestrel replica recover --config FILE --force` on the replica with the newest log.{flag}\n\
         4. Move the others' data folders aside, and start them all.",
        upsets.join(". ")
    );
    Ok(())
}

/// Fails if a replica that the group would go on with needs something other than force.
fn check_for_obstacles(group: &GroupSurvey, statuses: &[Status]) -> anyhow::Result<()> {
    for status in statuses.iter().filter(|it| group.present().any(|(name, _)| name == it.name)) {
        if let Some(alarm) = &status.alarm {
            bail!("{} has stopped with the alarm {alarm}", status.name);
        }
        if let Some(problem) = status.details.get("timeProblem").and_then(|it| it.as_str()) {
            bail!("{problem}. Then run this again");
        }
    }
    Ok(())
}

async fn until_obstructed(client: &Client, group: &GroupSurvey) -> anyhow::Error {
    loop {
        tokio::time::sleep(POLL).await;
        let statuses = client.node_statuses(&client.cluster.nodes).await;
        if let Err(error) =
            check_for_obstacles(group, &Vec::from_iter(statuses.into_iter().flatten()))
        {
            return error;
        }
    }
}

/// The last finalized block that each role has seen. A follower may know more than any replica.
fn print_heads(statuses: &[Status]) {
    for role in [Role::Ledger, Role::Builder, Role::Verifier, Role::Rpc] {
        let of_role = statuses.iter().filter(|status| status.role == role);
        let heads = of_role.filter_map(|s| Some((s.details.get("head")?.as_u64()?, &s.name)));
        if let Some((head, name)) = heads.max() {
            println!("The highest head of any {role} is block {head}, on {name}.");
        }
    }
}

fn print_replicas(group: &GroupSurvey, statuses: &[Status]) {
    let row = |[name, last, committed, disk]: [&str; 4]| {
        println!("{name:<16} {last:<46} {committed:<46} {disk}");
    };
    row(["REPLICA", "LOG ENDS AT", "KNOWN TO BE COMMITTED", "DISK"]);
    for (name, replica) in &group.0 {
        let show = |entry: Option<Holding>| entry.map_or("-".to_owned(), |entry| entry.to_string());
        let alarm = statuses.iter().find(|s| s.name == *name).and_then(|s| s.alarm.as_ref());
        let disk = match (replica, alarm) {
            (_, Some(alarm)) => format!("stopped with the alarm {alarm}"),
            (None, _) => "no answer".to_owned(),
            (Some(replica), _) if replica.lost_data => {
                let kind = if replica.last().is_some() { "old" } else { "empty" };
                replica.missing.map_or(kind.into(), |entry| format!("{kind}; it once had {entry}"))
            }
            (Some(Inspection { vouches: true, .. }), _) => "current".to_owned(),
            (Some(_), _) => "unproven since a reboot".to_owned(),
        };
        let replica = replica.as_ref();
        let last = show(replica.and_then(Inspection::last));
        row([name, &last, &show(replica.and_then(|replica| replica.committed)), &disk]);
    }
}

/// What going on would keep and could lose, a sentence to a line.
fn risk(group: &GroupSurvey) -> Vec<String> {
    let Some((name, Some(last))) = group.newest().map(|(name, best)| (name, best.last())) else {
        return vec![
            "No replica that answers has any of the group's data. If every disk is lost, use \
             `kestrel restore` with the archive or a backup."
                .into(),
        ];
    };
    let would_win = group.upset().is_none();
    let source = match would_win {
        true => format!("it would go on from {name}'s log"),
        false => format!("only --config can be relied on to keep {name}'s log"),
    };
    let mut lines = vec![format!(
        "RISK: {source}, which ends at {last}. Anything later is given up for good, even if a \
         wallet or a bank was told that it was final."
    )];
    let missing = group.present().filter_map(|(_, replica)| replica.missing).max();
    if let Some(missing) = missing.filter(|missing| *missing > last) {
        lines.push(format!("The log once reached {missing}, so EXPECT TO LOSE DATA."));
    } else if !group.present().any(|(_, replica)| replica.lost_data)
        && group.can_go_on()
        && would_win
    {
        lines.push(
            "Nothing is lost unless one of these disks was replaced by an older copy of itself."
                .into(),
        );
    }
    let older = group.older_than_a_recovery().join(", ");
    if !older.is_empty() {
        lines.push(format!(
            "The data of {older} is from before an earlier forced recovery, and may be the only copy \
             of what that gave up. To keep it, stop the group and force a recovery from the newest \
             of those disks, with --config."
        ));
    }
    let absent: Vec<_> = group.absent().into_iter().collect();
    if !absent.is_empty() {
        lines.push(format!(
            "{} may hold more. Bring back any that you can first: one that returns with committed \
             entries that were given up stops with an alarm.",
            absent.join(", ")
        ));
    }
    lines
}

/// Shows how far one stopped replica got, and with `force` makes it its group's only source.
pub async fn stopped_replica(
    config: &Config,
    cluster: Option<Cluster>,
    force: Option<Force>,
    without_harrowgate: bool,
) -> anyhow::Result<()> {
    let Config { name, role, data_dir, .. } = config;
    let survivor = match role {
        Role::Log => admin::survivor::<Log>(data_dir),
        Role::Ledger => admin::survivor::<Ledger>(data_dir),
        _ => bail!("{name} is a {role} node; only the log and the ledger have replicas"),
    }?;
    ensure!(
        force.as_ref().is_none_or(|it| it.groups.iter().all(|named| named == role)),
        "{name} is a {role} replica, and --force names another group"
    );
    println!("{name} got to {}.", survivor.holding);
    let genesis = kestrel_net::files::read_genesis(&config.genesis)?.hash;
    let inquiry = Inquiry::briefly(config.archive.as_ref(), genesis).await;
    epoch::print_archive(&inquiry, (*role, survivor), false);
    if let Some(force) = force {
        let shared =
            config.topology.parent().into_iter().chain(cluster.as_ref().map(Cluster::folder));
        let folders = Vec::from_iter([data_dir.as_path()].into_iter().chain(shared));
        let recovery = epoch::Recovery::draft(inquiry, (*role, survivor), force, &folders)?;
        let number = recovery.reserve(data_dir).await?;
        if *role == Role::Log {
            stop_blocks_as(config, without_harrowgate).await?;
        }
        admin::number_recovery(data_dir, number)?;
        match role {
            Role::Log => admin::force_recovery::<Log>(data_dir),
            _ => admin::force_recovery::<Ledger>(data_dir),
        }?;
        println!(
            "Move aside the data folder of every other {role} node, and start them all within an \
             hour. {name} waits until each that the topology lists runs on an empty folder, and then \
             starts the group anew. The order ends if one of them runs with its data. To call this \
             off, move {name}'s folder aside instead."
        );
    } else {
        println!(
            "Nothing was changed. Pick the survivor with the highest term, then the highest entry.\n\
             WARNING: --force gives up for good whatever only other replicas held, even if a wallet \
             or a bank was told that it was final. If a majority's disks can be brought back, do that."
        );
    }
    if *role == Role::Ledger {
        println!("After a forced recovery, {REVIEW}");
    } else {
        println!("{EXPIRIES}");
    }
    Ok(())
}
