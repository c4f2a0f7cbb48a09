//! Whether the groups may be started, and from which replicas.

use kestrel_ledger::rules::LAST_GENERATION;
use kestrel_node::Node;
use kestrel_protocol::Role;
use kestrel_raft::{BackupId, FolderState, Identity, admin::Bootstrap};

use super::Record;

/// The ledger is started last, since nothing is final without it.
const GROUPS: [Role; 2] = [Role::Log, Role::Ledger];

pub struct Replica {
    pub name: String,
    pub role: Role,
    pub state: FolderState,
}

/// What is known besides the folders and the record.
#[derive(Clone, Copy, Default)]
pub struct Seen {
    /// The highest that any running node reports, or that the operator names.
    pub generation: Option<u64>,
    /// The operator has named the last generation, so the archive need not.
    pub is_vouched_for: bool,
    pub is_drill: bool,
    pub head: Option<u64>,
    pub archive: InArchive,
}

/// What the replicas find of this chain in their archive, if they have one.
#[derive(Clone, Copy, Default)]
pub enum InArchive {
    #[default]
    Nothing,
    /// It cannot be read whole, so it may have more than this generation.
    Unknown(u64),
    /// The highest.
    Generation(u64),
}

#[derive(Debug)]
pub enum Plan {
    AlreadyStarted(Identity),
    Start { order: Bootstrap, first_members: Vec<String> },
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error(
        "this chain has been started before, and every {0} replica has an empty data folder. It \
         cannot start from genesis again: mount their volumes and restart them, or restore a backup"
    )]
    DataMissing(Role),
    #[error(
        "the archive shows that this chain has been started before, so bootstrap.json is an old \
         copy. It cannot start from genesis again: mount the replicas' volumes and restart them, or \
         restore from the archive"
    )]
    Archived,
    #[error("only the archive can show that this chain has never been started")]
    ArchiveUnread,
    #[error(
        "bootstrap.json may be an old copy, so without the archive a generation could be given \
         twice. Nothing was changed. Run this again once it can be read, or give --last-generation \
         with the highest that the chain has had. That is at least {0}"
    )]
    GenerationUnknown(u64),
    #[error("generation {0} would be past the last, {LAST_GENERATION}; check --last-generation")]
    NoGenerationLeft(u64),
    #[error(
        "{restored} holds a restored backup, but {members} still hold the chain. To restore, stop \
         every replica and move their data folders aside; otherwise move {restored}'s aside"
    )]
    StillHeld { restored: String, members: String },
    #[error(
        "{restored} holds a restored backup, but no {role} replica does: restore one from it too"
    )]
    HalfRestored { restored: String, role: Role },
    #[error(
        "{0} each hold a restored backup: restore one replica of each group, and leave the rest empty"
    )]
    RestoredTwice(String),
    #[error(
        "the log and the ledger are restored from different backups: {0}. Move one data folder \
         aside, and restore it from the other's backup"
    )]
    Unpaired(String),
    #[error(
        "the log holds {log}, but the ledger holds {ledger}: one group's data folders are from \
         before a restore, or from another chain"
    )]
    Mismatched { log: Identity, ledger: Identity },
}

pub fn make(replicas: &[Replica], record: Option<Record>, seen: Seen) -> Result<Plan, Refused> {
    let of = |role| replicas.iter().filter(move |replica| replica.role == role);
    let identity_of = |role| of(role).filter_map(|replica| replica.state.identity()).max();
    let restored = replicas.iter().find(|replica| backup_in(replica).is_some());
    if let (None, [Some(log), Some(ledger)]) = (restored, GROUPS.map(identity_of)) {
        let same = (log == ledger).then_some(Plan::AlreadyStarted(log));
        return same.ok_or(Refused::Mismatched { log, ledger });
    }

    // An interrupted command has started the log, and left the ledger to start in the same way.
    let begun = match record {
        Some(Record::Starting { identity, from }) if identity_of(Role::Log) == Some(identity) => {
            Some(Bootstrap { identity, from })
        }
        _ => {
            let drill = restored.and_then(backup_in).map(drill_of);
            drill.filter(|drill| identity_of(Role::Log) == Some(drill.identity))
        }
    };
    let left = &GROUPS[usize::from(begun.is_some())..];
    let Some(restored) = restored else {
        let is_unused = matches!(record, Some(Record::New | Record::Starting { from: None, .. }));
        let is_new = is_unused && seen.head.unwrap_or(0) == 0;
        if !is_new || left.iter().any(|role| identity_of(*role).is_some()) {
            let empty = GROUPS.into_iter().rfind(|role| identity_of(*role).is_none());
            return Err(Refused::DataMissing(empty.unwrap_or(Role::Ledger)));
        }
        match (&begun, seen.archive) {
            (None, InArchive::Generation(_)) => return Err(Refused::Archived),
            (None, InArchive::Unknown(_)) => return Err(Refused::ArchiveUnread),
            _ => {}
        }
        let order = begun.unwrap_or(Bootstrap { identity: Identity::random(), from: None });
        let first = |role: &Role| Some(of(*role).next()?.name.clone());
        return Ok(Plan::Start { order, first_members: left.iter().filter_map(first).collect() });
    };

    let sources = left.iter().map(|role| only_restored(of(*role), *role, restored));
    let sources = sources.collect::<Result<Vec<_>, _>>()?;
    let backup = sources[0].1;
    let order = match begun {
        Some(begun) => begun,
        None if seen.is_drill => drill_of(backup),
        None => restore_of(backup, record, seen)?,
    };
    if sources.iter().any(|(_, backup)| Some(*backup) != order.from) {
        let holdings = sources.iter().map(|(name, backup)| format!("{name} holds {backup}"));
        return Err(Refused::Unpaired(holdings.collect::<Vec<_>>().join(", and ")));
    }
    Ok(Plan::Start { order, first_members: sources.into_iter().map(|(name, _)| name).collect() })
}

/// The order that starts `backup` in a generation above every one that is known.
fn restore_of(backup: BackupId, record: Option<Record>, seen: Seen) -> Result<Bootstrap, Refused> {
    let known = record.and_then(Record::generation).max(seen.generation);
    let known = known.unwrap_or(0).max(backup.of.generation);
    let last = match seen.archive {
        InArchive::Nothing => known,
        InArchive::Unknown(least) if !seen.is_vouched_for => {
            return Err(Refused::GenerationUnknown(known.max(least)));
        }
        InArchive::Unknown(archived) | InArchive::Generation(archived) => known.max(archived),
    };
    match last.saturating_add(1) {
        generation @ ..=LAST_GENERATION => {
            Ok(Bootstrap { identity: Identity { generation, ..backup.of }, from: Some(backup) })
        }
        generation => Err(Refused::NoGenerationLeft(generation)),
    }
}

/// A drill is another group than the chain, so a replica of the chain that meets one does not take
/// it for a later generation and stop.
fn drill_of(backup: BackupId) -> Bootstrap {
    let identity = Identity { id: backup.id, generation: Node::DRILL_GENERATION };
    Bootstrap { identity, from: Some(backup) }
}

fn backup_in(replica: &Replica) -> Option<BackupId> {
    match replica.state {
        FolderState::Restored(backup) => Some(backup),
        _ => None,
    }
}

/// The one replica of a group that holds a backup, while all its others are empty.
fn only_restored<'a>(
    group: impl Iterator<Item = &'a Replica> + Clone,
    role: Role,
    any_restored: &Replica,
) -> Result<(String, BackupId), Refused> {
    let names = |wanted: fn(&Replica) -> bool| {
        let named = group.clone().filter(|replica| wanted(replica));
        named.map(|replica| replica.name.as_str()).collect::<Vec<_>>().join(", ")
    };
    let (restored, members) = (any_restored.name.clone(), names(|r| r.state.identity().is_some()));
    if !members.is_empty() {
        return Err(Refused::StillHeld { restored, members });
    }
    let mut sources = group.clone().filter_map(|r| Some((r.name.clone(), backup_in(r)?)));
    match (sources.next(), sources.next()) {
        (Some(source), None) => Ok(source),
        (Some(_), Some(_)) => Err(Refused::RestoredTwice(names(|r| backup_in(r).is_some()))),
        (None, _) => Err(Refused::HalfRestored { restored, role }),
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B128;

    use super::*;

    fn identity(generation: u64) -> Identity {
        Identity { id: B128::repeat_byte(7), generation }
    }

    fn backup(id: u8) -> BackupId {
        BackupId { id: B128::repeat_byte(id), of: identity(1) }
    }

    /// The log's folders and then the ledger's: empty (`-`), a generation, or the backup `a` or `b`.
    fn plan(folders: &str, record: Option<Record>, seen: Seen) -> Result<Plan, Refused> {
        let replica = |role, (folder, number): (char, u32)| {
            let state = match folder.to_digit(10) {
                Some(generation) => FolderState::Member(identity(generation.into())),
                None if folder == '-' => FolderState::Empty,
                None => FolderState::Restored(backup(folder as u8)),
            };
            Replica { name: format!("{role}-{number}"), role, state }
        };
        let groups = GROUPS.into_iter().zip(folders.split(' '));
        let replicas = groups
            .flat_map(|(role, group)| group.chars().zip(1..).map(move |one| replica(role, one)));
        make(&replicas.collect::<Vec<_>>(), record, seen)
    }

    /// The generation, and the replicas that are told.
    fn start(folders: &str, record: Option<Record>, seen: Seen) -> (u64, String) {
        match plan(folders, record, seen).unwrap() {
            Plan::Start { order, first_members } => {
                (order.identity.generation, first_members.join(" "))
            }
            Plan::AlreadyStarted(identity) => (identity.generation, String::new()),
        }
    }

    #[test]
    fn only_a_chain_that_has_never_started_starts_from_nothing() {
        let (new, nothing) = (Some(Record::New), Seen::default());
        assert_eq!(start("--- ---", new, nothing), (0, "log-1 ledger-1".into()));
        assert_eq!(start("-0- 0--", new, nothing), (0, String::new()));
        let restoring = Record::Starting { identity: identity(2), from: Some(backup(b'a')) };
        for (folders, record, seen, role) in [
            ("--- ---", Some(Record::Started(identity(0))), nothing, Role::Ledger),
            ("--- ---", Some(restoring), nothing, Role::Ledger),
            ("--- ---", None, nothing, Role::Ledger),
            // An old copy of the record.
            ("000 ---", new, nothing, Role::Ledger),
            ("--- 000", new, nothing, Role::Log),
            ("--- ---", new, Seen { head: Some(3), ..nothing }, Role::Ledger),
        ] {
            assert_eq!(plan(folders, record, seen).unwrap_err(), Refused::DataMissing(role));
        }
    }

    #[test]
    fn the_archive_outweighs_an_old_record() {
        let (new, seen) = (Some(Record::New), |archive| Seen { archive, ..Seen::default() });
        let [archived, unknown] = [InArchive::Generation(7), InArchive::Unknown(0)].map(seen);
        assert_eq!(plan("--- ---", new, archived).unwrap_err(), Refused::Archived);
        assert_eq!(plan("--- ---", new, unknown).unwrap_err(), Refused::ArchiveUnread);
        assert_eq!(start("a-- a--", new, archived).0, 8);
        // The log of an interrupted command has begun to archive.
        let starting = Some(Record::Starting { identity: identity(0), from: None });
        assert_eq!(start("00- ---", starting, archived), (0, "ledger-1".into()));
    }

    #[test]
    fn without_the_archive_only_the_operator_can_say_which_generation_is_unused() {
        let started = Some(Record::Started(identity(2)));
        let unknown = Seen { archive: InArchive::Unknown(0), ..Seen::default() };
        assert_eq!(plan("a-- a--", started, unknown).unwrap_err(), Refused::GenerationUnknown(2));
        let named = Seen { generation: Some(4), is_vouched_for: true, ..unknown };
        assert_eq!(start("a-- a--", started, named).0, 5);
    }

    #[test]
    fn a_drill_takes_no_generation_of_the_chain_and_needs_no_archive() {
        let seen = Seen { archive: InArchive::Unknown(0), is_drill: true, ..Seen::default() };
        assert_eq!(start("a-- a--", None, seen).0, Node::DRILL_GENERATION);
        const { assert!(Node::DRILL_GENERATION > LAST_GENERATION) };
    }

    #[test]
    fn an_interrupted_command_is_finished_with_the_same_identity() {
        let starting =
            |generation, from| Some(Record::Starting { identity: identity(generation), from });
        let (restoring, nothing) = (starting(2, Some(backup(b'a'))), Seen::default());
        assert_eq!(start("00- ---", starting(0, None), nothing), (0, "ledger-1".into()));
        assert_eq!(start("222 -a-", restoring, nothing), (2, "ledger-2".into()));
        assert_eq!(start("a-- -a-", restoring, nothing), (3, "log-1 ledger-2".into()));
        assert!(matches!(plan("222 -b-", restoring, nothing), Err(Refused::Unpaired(_))));
    }

    #[test]
    fn a_restore_takes_a_generation_above_every_one_that_is_known() {
        let seen =
            |generation| Seen { generation: Some(generation), head: Some(9), ..Seen::default() };
        let started = |generation| Some(Record::Started(identity(generation)));
        for (record, seen, next) in
            [(None, seen(0), 2), (started(4), seen(0), 5), (started(1), seen(6), 7)]
        {
            assert_eq!(start("--a a--", record, seen), (next, "log-3 ledger-1".into()));
        }
        let refused = plan("--a a--", None, seen(LAST_GENERATION)).unwrap_err();
        assert_eq!(refused, Refused::NoGenerationLeft(LAST_GENERATION + 1));
    }

    #[test]
    fn a_restore_needs_one_replica_of_each_group_from_one_backup_and_nothing_else() {
        let refused = |folders| plan(folders, None, Seen::default()).unwrap_err();
        assert!(matches!(refused("a-- b--"), Refused::Unpaired(_)));
        assert!(matches!(refused("a-- ---"), Refused::HalfRestored { role: Role::Ledger, .. }));
        assert!(matches!(refused("aa- a--"), Refused::RestoredTwice(_)));
        assert!(matches!(refused("a-1 a--"), Refused::StillHeld { .. }));
        assert!(matches!(refused("111 a--"), Refused::StillHeld { .. }));
        assert!(matches!(refused("111 222"), Refused::Mismatched { .. }));
    }
}
