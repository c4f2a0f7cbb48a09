//! How long a folder has been on this boot, which bounds the age of what it came with.
//!
//! No wall clock can say that, and the group's time is unknown after a reboot. The first start in
//! each boot records it, before the replica can take a write.

use std::fs;

use kestrel_net::boot_id;
use serde::{Deserialize, Serialize};

use crate::{Fatal, Machine, apply::Applier, clock::uptime_ms, types::LogId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    machine: String,
    boot: String,
    /// The folder has taken nothing from another boot since this uptime.
    uptime_ms: u64,
    /// An entry with commands, and an uptime by which the folder had it.
    write: Option<(LogId, u64)>,
}

impl Arrival {
    /// A folder that was last used on this machine has lain still since the boot. Any other may have
    /// been brought here a moment ago.
    fn after(self, last: Option<Self>) -> Self {
        match last {
            Some(last) if last.boot == self.boot => {
                let is_known = |(was, _): &(LogId, u64)| self.write.is_some_and(|it| it.0 == *was);
                Self { write: last.write.filter(is_known).or(self.write), ..last }
            }
            Some(last) if last.machine == self.machine => {
                let up = kestrel_faults::since_simulated_boot();
                let booted_ms =
                    up.map_or(0, |up| uptime_ms().saturating_sub(up.as_millis() as u64));
                let write = self.write.map(|(entry, _)| (entry, booted_ms));
                Self { uptime_ms: booted_ms, write, ..self }
            }
            _ => self,
        }
    }

    /// The least age of anything from another boot.
    pub fn age_ms(&self) -> u64 {
        uptime_ms().saturating_sub(self.uptime_ms)
    }

    /// The most that the clocks may be believed about the age of the folder's last write. The
    /// group's time can have taken a step since the last start that did not know it.
    pub fn trusted_age_ms(&self, write: LogId, has_time: bool) -> u64 {
        match self.write {
            Some((known, since_ms)) if has_time || known == write => {
                uptime_ms().saturating_sub(since_ms)
            }
            None if has_time => self.age_ms(),
            _ => 0,
        }
    }
}

/// Records the arrival, and the last write for as long as the group's time cannot date it.
pub async fn note<M: Machine>(applier: &Applier<M>) -> Result<(), Fatal> {
    let last = applier.folder.arrival()?;
    if applier.clock.is_set() && last.as_ref().is_some_and(|last| last.boot == boot_id()) {
        return Ok(());
    }
    // Machines that were made from one image may share either of these.
    let names = ["/etc/machine-id", "/proc/sys/kernel/hostname"];
    let machine = names.map(|path| fs::read_to_string(path).unwrap_or_default()).concat();
    // A machine's ID is not to be shown to others, and data folders are.
    let machine = alloy_primitives::keccak256(machine).to_string();
    let write = applier.last_write().await.map_err(Fatal::raft)?;
    let write = write.map(|write| (write.entry, uptime_ms()));
    let now = Arrival { machine, boot: boot_id().into(), uptime_ms: uptime_ms(), write };
    let arrival = now.after(last.clone());
    if last.as_ref() == Some(&arrival) { Ok(()) } else { applier.folder.set_arrival(arrival) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::LeaderId;

    #[test]
    fn only_a_folder_from_an_earlier_boot_of_this_machine_is_as_old_as_the_boot() {
        let on = |machine: &str, boot: &str, uptime_ms| Arrival {
            machine: machine.into(),
            boot: boot.into(),
            uptime_ms,
            write: None,
        };
        let since = |last| on("here", "now", 900).after(last).uptime_ms;
        assert_eq!(since(Some(on("here", "earlier", 500))), 0);
        assert_eq!(since(Some(on("here", "now", 500))), 500);
        assert_eq!(since(Some(on("elsewhere", "earlier", 500))), 900);
        assert_eq!(since(None), 900);
    }

    #[test]
    fn a_write_is_as_old_as_the_start_that_first_found_it() {
        let with = |boot: &str, index, uptime_ms| {
            let write = Some((LogId::new(LeaderId { term: 1, node_id: 1 }, index), uptime_ms));
            Arrival { machine: String::new(), boot: boot.into(), uptime_ms, write }
        };
        let since = |last| with("now", 7, 900).after(Some(last)).write.unwrap().1;
        let found = [with("now", 7, 500), with("now", 6, 500), with("earlier", 6, 500)].map(since);
        assert_eq!(found, [500, 900, 0]);
    }
}
