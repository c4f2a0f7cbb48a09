//! The `[[maintenance]]` tables: what the operator does on purpose, one step after another.

use std::time::Duration;

use kestrel_protocol::Role;
use toml::Value;

use super::{
    fault::{EVERY_ROLE, Roles},
    section::{ANY_TIME, Flag, Integer, Kind, Name, Number, Parsed, Section},
};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Task {
    Restart,
    Upgrade,
    RollBack,
    Activate,
}

/// Which nodes stop together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turns {
    Host,
    Node,
    Site,
    /// As if the nodes were spread over this many hosts.
    Count(u32),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Maintenance {
    /// From time 0. It also waits for the step before it.
    pub at: Duration,
    pub task: Task,
    pub turns: Turns,
    pub roles: Vec<Role>,
    /// The share of the turns to take, from the first.
    pub share: f64,
    /// From the last exit of a turn to its restart.
    pub down: Duration,
    /// For [`Task::Activate`].
    pub kills_leaders: bool,
}

struct Grouping;

impl Kind for Grouping {
    type Value = Turns;

    fn read(&self, value: &Value) -> Option<Turns> {
        match value.as_str() {
            Some("host") => Some(Turns::Host),
            Some("site") => Some(Turns::Site),
            Some("node") => Some(Turns::Node),
            _ => Integer(1..=u32::MAX).read(value).map(Turns::Count),
        }
    }

    fn expected(&self) -> String {
        r#""host", "site", "node" or a count of at least 1"#.into()
    }
}

impl Maintenance {
    pub(super) fn read(mut keys: Section) -> Parsed<Self> {
        let task = keys.get("action", Name::ANY, Task::Restart)?;
        let foreign: &[_] = match task {
            Task::Activate => &["turns", "role", "share", "down_s"],
            _ => &["kill_leaders"],
        };
        if let Some(key) = foreign.iter().find(|key| keys.has(key)) {
            return Err(keys.error(key, format!("does not apply to \"{task}\"")));
        }
        let step = Self {
            task,
            at: keys.get("at_s", ANY_TIME, Duration::ZERO)?,
            turns: keys.get("turns", Grouping, Turns::Host)?,
            roles: keys.get("role", Roles, Roles.read(&EVERY_ROLE.into()).unwrap_or_default())?,
            share: keys.get("share", Number(0.001..=1.0), 1.0)?,
            down: keys.get("down_s", ANY_TIME, Duration::ZERO)?,
            kills_leaders: keys.get("kill_leaders", Flag, false)?,
        };
        keys.finish(step)
    }
}
