//! The `[[fault]]` tables.

use std::time::Duration;

use kestrel_protocol::Role;
use toml::Value;

use super::section::{ANY_TIME, Integer, Kind, Name, Parsed, SHARE, Section};

const ROLES: Name<Role> =
    Name(&[Role::Ledger, Role::Log, Role::Builder, Role::Prover, Role::Verifier, Role::Rpc]);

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
}

/// Which processes of the role a fault hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pick {
    Leader,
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
    /// How long until it is undone, if ever.
    pub lasts: Option<Duration>,
    /// For [`Action::RestartOld`]: how long before `at` the disk is copied. At most `at`.
    pub disk_age: Duration,
    /// For [`Action::DropReplies`].
    pub drop_share: f64,
}

struct Selector;

impl Kind for Selector {
    type Value = Pick;

    fn read(&self, value: &Value) -> Option<Pick> {
        match value.as_str() {
            Some("leader") => Some(Pick::Leader),
            Some("any") => Some(Pick::Any),
            Some("all") => Some(Pick::All),
            _ => Integer(1..=u32::MAX).read(value).map(Pick::Count),
        }
    }

    fn expected(&self) -> String {
        r#""leader", "any", "all" or a count of at least 1"#.into()
    }
}

impl Fault {
    pub(super) fn read(mut keys: Section) -> Parsed<Self> {
        let action = keys.get("action", Name::ANY, Action::Kill)?;
        for (key, only) in [("disk_age_s", Action::RestartOld), ("drop_share", Action::DropReplies)]
        {
            if keys.has(key) && action != only {
                return Err(keys.error(key, format!("applies only to the action \"{only}\"")));
            }
        }
        let lasts = keys.get("for_s", ANY_TIME, Duration::from_secs(10))?;
        let fault = Self {
            at: keys.get("at_s", ANY_TIME, Duration::ZERO)?,
            action,
            role: keys.get("role", ROLES, Role::Builder)?,
            pick: keys.get("pick", Selector, Pick::Any)?,
            lasts: Some(lasts).filter(|lasts| !lasts.is_zero()),
            disk_age: keys.get("disk_age_s", ANY_TIME, Duration::from_secs(20))?,
            drop_share: keys.get("drop_share", SHARE, 1.0)?,
        };
        match fault.contradiction() {
            Some((key, problem)) => Err(keys.error(key, problem)),
            None => keys.finish(fault),
        }
    }

    fn contradiction(&self) -> Option<(&'static str, &'static str)> {
        match self.action {
            Action::RestartOld if self.disk_age > self.at => {
                Some(("disk_age_s", "(20 unless set) must be at most at_s"))
            }
            Action::DropReplies if !matches!(self.role, Role::Ledger | Role::Log | Role::Rpc) => {
                Some(("role", r#"must be "ledger", "log" or "rpc" for "drop_replies""#))
            }
            Action::Compete if self.role != Role::Builder => {
                Some(("role", r#"must be "builder" for "compete""#))
            }
            Action::Compete if self.pick == Pick::Leader => {
                Some(("pick", r#"cannot be "leader" for "compete""#))
            }
            _ => None,
        }
    }
}
