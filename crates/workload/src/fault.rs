//! The `[[fault]]` tables.

use std::{num::NonZeroU64, time::Duration};

use kestrel_protocol::Role;
use toml::Value;

use super::section::{ANY_TIME, Integer, Kind, Name, Number, Parsed, SHARE, Section};

const ROLES: Name<Role> = Name(&[
    Role::Ledger,
    Role::Log,
    Role::Builder,
    Role::Prover,
    Role::Verifier,
    Role::Rpc,
    Role::Front,
]);
/// In place of a role: the same fault once for each that every cluster has, as on a machine that runs them all.
pub(super) const EVERY_ROLE: &str = "every";

/// The keys that only some actions take.
const OWN_KEYS: [(&str, &[Action]); 10] = [
    ("disk_age_s", &[Action::RestartOld]),
    ("drop_share", &[Action::DropReplies]),
    ("delay_ms", &[Action::SlowLink]),
    ("mbit_s", &[Action::CappedLink]),
    ("sync_ms", &[Action::SlowDisk]),
    ("cpu_share", &[Action::SlowCpu]),
    ("factor", &[Action::SlowProofs, Action::SlowExecution]),
    ("cores", &[Action::FewCores]),
    ("leap_s", &[Action::ClockLeap]),
    ("files", &[Action::SlowDisk, Action::FailSync, Action::StuckSync]),
];
const DELAY_MS: Number = Number(0.0..=3_600_000.0);
/// Ten years either way.
const LEAP_S: Number = Number(-315_360_000.0..=315_360_000.0);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Action {
    Kill,
    Pause,
    CutOff,
    RestartEmpty,
    RestartOld,
    DropReplies,
    Compete,
    SlowLink,
    CappedLink,
    SlowDisk,
    SlowCpu,
    SlowProofs,
    SlowExecution,
    FewCores,
    FailSync,
    StuckSync,
    ClockLeap,
    Reboot,
    Stop,
}

impl Action {
    /// Whether it sets a condition under which other faults may strike the same process.
    pub fn is_background(self) -> bool {
        matches!(self, Self::ClockLeap | Self::SlowExecution | Self::FewCores)
    }
}

/// What a fault's `pick` counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Unit {
    Process,
    /// With all its verifiers.
    Participant,
    /// With all its nodes. The fault's role says whose leader `"leader"` means.
    Site,
}

/// Which processes of the role a fault hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pick {
    Leader,
    /// The site that has both groups' leaders and the lead builder.
    Leaders,
    Any,
    All,
    /// At least 1.
    Count(u32),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    /// From time 0.
    pub at: Duration,
    pub action: Action,
    pub role: Role,
    pub pick: Pick,
    pub unit: Unit,
    /// How long until it is undone, if ever.
    pub lasts: Option<Duration>,
    /// How long before `at` its processes are picked, which is at most `at`. That is also when
    /// [`Action::RestartOld`] copies their disks.
    pub picked_before: Duration,
    /// For [`Action::DropReplies`].
    pub drop_share: f64,
    /// For [`Action::SlowLink`] and [`Action::SlowDisk`].
    pub delay: Duration,
    /// For [`Action::CappedLink`].
    pub kbit_s: NonZeroU64,
    /// For [`Action::SlowCpu`].
    pub cpu_share: f64,
    /// For [`Action::SlowProofs`] and [`Action::SlowExecution`].
    pub factor: f64,
    /// For [`Action::FewCores`].
    pub cores: u32,
    /// For [`Action::ClockLeap`].
    pub leap_ms: i64,
    /// For the actions on syncs: they hit the files whose path contains this.
    pub files: String,
}

struct Text;

impl Kind for Text {
    type Value = String;

    fn read(&self, value: &Value) -> Option<String> {
        value.as_str().map(String::from)
    }

    fn expected(&self) -> String {
        "text".into()
    }
}

pub(super) struct Roles;

impl Kind for Roles {
    type Value = Vec<Role>;

    fn read(&self, value: &Value) -> Option<Vec<Role>> {
        match value.as_str() {
            Some(EVERY_ROLE) => {
                Some(ROLES.0.iter().copied().filter(|role| *role != Role::Front).collect())
            }
            _ => ROLES.read(value).map(|role| vec![role]),
        }
    }

    fn expected(&self) -> String {
        format!("{}, or \"{EVERY_ROLE}\"", ROLES.expected())
    }
}

struct RolesOrUnit;

impl Kind for RolesOrUnit {
    type Value = (Vec<Role>, Unit);

    fn read(&self, value: &Value) -> Option<Self::Value> {
        match value.as_str() {
            Some("participant") => Some((vec![Role::Verifier], Unit::Participant)),
            Some("site") => Some((vec![Role::Log], Unit::Site)),
            _ => Roles.read(value).map(|roles| (roles, Unit::Process)),
        }
    }

    fn expected(&self) -> String {
        format!(r#"{}, or "participant" or "site""#, Roles.expected())
    }
}

struct Selector;

impl Kind for Selector {
    type Value = Pick;

    fn read(&self, value: &Value) -> Option<Pick> {
        match value.as_str() {
            Some("leader") => Some(Pick::Leader),
            Some("leaders") => Some(Pick::Leaders),
            Some("any") => Some(Pick::Any),
            Some("all") => Some(Pick::All),
            _ => Integer(1..=u32::MAX).read(value).map(Pick::Count),
        }
    }

    fn expected(&self) -> String {
        r#""leader", "leaders", "any", "all" or a count of at least 1"#.into()
    }
}

impl Fault {
    /// A fault with every default.
    pub fn new(action: Action, role: Role) -> Self {
        let disk_age = Duration::from_secs(20);
        Self {
            at: Duration::ZERO,
            action,
            role,
            pick: Pick::Any,
            unit: Unit::Process,
            lasts: Some(Duration::from_secs(10)),
            picked_before: if action == Action::RestartOld { disk_age } else { Duration::ZERO },
            drop_share: 1.0,
            delay: Duration::from_millis(200),
            kbit_s: NonZeroU64::new(1_000).expect("it is not zero"),
            cpu_share: 0.1,
            factor: 2.0,
            cores: 1,
            leap_ms: 8 * 3_600_000,
            files: String::new(),
        }
    }

    /// Gives one fault for each role that the table names.
    pub(super) fn read(mut keys: Section) -> Parsed<Vec<Self>> {
        let action = keys.get("action", Name::ANY, Action::Kill)?;
        for (key, only) in OWN_KEYS {
            if keys.has(key) && !only.contains(&action) {
                let only: Vec<_> = only.iter().map(|action| format!("\"{action}\"")).collect();
                return Err(keys.error(key, format!("applies only to {}", only.join(", "))));
            }
        }
        let usual = Self::new(
            action,
            if action == Action::SlowProofs { Role::Prover } else { Role::Builder },
        );
        let (roles, unit) = keys.get("role", RolesOrUnit, (vec![usual.role], usual.unit))?;
        let mbit_s =
            keys.get("mbit_s", Number(0.001..=100_000.0), usual.kbit_s.get() as f64 / 1e3)?;
        let lasts = keys.get("for_s", ANY_TIME, usual.lasts.unwrap_or_default())?;
        let delay_key = if action == Action::SlowDisk { "sync_ms" } else { "delay_ms" };
        let delay_ms = keys.get(delay_key, DELAY_MS, usual.delay.as_millis() as f64)?;
        let fault = Self {
            at: keys.get("at_s", ANY_TIME, usual.at)?,
            pick: keys.get("pick", Selector, usual.pick)?,
            unit,
            lasts: Some(lasts).filter(|lasts| !lasts.is_zero()),
            picked_before: keys.get("disk_age_s", ANY_TIME, usual.picked_before)?,
            drop_share: keys.get("drop_share", SHARE, usual.drop_share)?,
            delay: Duration::from_millis(delay_ms.round() as u64),
            kbit_s: NonZeroU64::new((mbit_s * 1e3).round() as u64).unwrap_or(NonZeroU64::MIN),
            cpu_share: keys.get("cpu_share", Number(0.01..=1.0), usual.cpu_share)?,
            factor: keys.get("factor", Number(1.0..=1_000.0), usual.factor)?,
            cores: keys.get("cores", Integer(1..=1_024), usual.cores)?,
            leap_ms: (keys.get("leap_s", LEAP_S, usual.leap_ms as f64 / 1e3)? * 1e3) as i64,
            files: keys.get("files", Text, String::new())?,
            ..usual
        };
        let faults: Vec<_> = roles.into_iter().map(|role| Self { role, ..fault.clone() }).collect();
        match faults.iter().find_map(Self::contradiction) {
            Some((key, problem)) => Err(keys.error(key, problem)),
            None => keys.finish(faults),
        }
    }

    /// Whether both could have hold of one process's threads at once, which only one can.
    pub(super) fn clashes_with(&self, other: &Self) -> bool {
        let outlasts = |it: &Self, time| it.lasts.is_none_or(|lasts| it.at + lasts > time);
        matches!(self.action, Action::SlowExecution | Action::FewCores)
            && self.action == other.action
            && (self.role == other.role || self.unit == Unit::Site || other.unit == Unit::Site)
            && outlasts(self, other.at)
            && outlasts(other, self.at)
    }

    fn contradiction(&self) -> Option<(&'static str, &'static str)> {
        match self.action {
            Action::RestartOld if self.picked_before > self.at => {
                Some(("disk_age_s", "(20 unless set) must be at most at_s"))
            }
            Action::DropReplies if self.role != Role::Log && !self.role.is_public() => {
                Some(("role", r#"must be "ledger", "log", "rpc" or "front" for "drop_replies""#))
            }
            Action::SlowProofs if self.role != Role::Prover => {
                Some(("role", r#"must be "prover" for "slow_proofs""#))
            }
            Action::SlowExecution
                if self.unit == Unit::Site
                    || !matches!(self.role, Role::Builder | Role::Verifier | Role::Rpc) =>
            {
                Some(("role", r#"must be "builder", "verifier" or "rpc" for "slow_execution""#))
            }
            Action::Compete if self.role != Role::Builder => {
                Some(("role", r#"must be "builder" for "compete""#))
            }
            Action::Compete if self.pick == Pick::Leader => {
                Some(("pick", r#"cannot be "leader" for "compete""#))
            }
            _ if self.unit != Unit::Site && self.pick == Pick::Leaders => {
                Some(("pick", r#"can be "leaders" only for "site""#))
            }
            _ if self.unit == Unit::Participant && self.pick == Pick::Leader => {
                Some(("pick", r#"cannot be "leader" for "participant""#))
            }
            _ => None,
        }
    }
}
