//! How many open transactions fit in this node.
//!
//! The log's limit is in genesis, and suits the largest machines. Every rpc node holds every open
//! transaction, so each also stops taking sends at a limit of its own.

use std::{fs, path::Path};

use kestrel_admission::Settings;

use crate::{
    limits::{BACKLOG_SHARE, OPEN_TX_BYTES, QUOTA_UNIT_BYTES},
    read::open::OpenTxs,
};

pub struct BacklogLimit {
    most_bytes: u64,
}

impl BacklogLimit {
    pub fn new(settings: &Settings) -> Self {
        let by_default = || Some(memory_bytes(Path::new("/"))? / BACKLOG_SHARE);
        let most_bytes = settings.backlog_bytes().or_else(by_default).unwrap_or(u64::MAX);
        metrics::gauge!("kestrel_rpc_backlog_limit_bytes").set(most_bytes as f64);
        Self { most_bytes }
    }

    pub fn is_full(&self, open: &OpenTxs) -> bool {
        open.count() as u64 * OPEN_TX_BYTES + open.extra_weight() * QUOTA_UNIT_BYTES as u64
            >= self.most_bytes
    }
}

/// The least of the machine's memory and the limits of this process's control groups, on Linux.
fn memory_bytes(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let (machine, groups) = (read("proc/meminfo".as_ref()), read("proc/self/cgroup".as_ref()));
    let machine_kib = machine.lines().find_map(|line| {
        line.strip_prefix("MemTotal:")?.trim().strip_suffix(" kB")?.parse::<u64>().ok()
    });
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, file) = match controllers {
            "" => (Path::new("sys/fs/cgroup"), "memory.max"),
            "memory" => (Path::new("sys/fs/cgroup/memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let limit = |group| read(&mount.join(group).join(file)).trim().parse::<u64>().ok();
        Path::new(group).ancestors().filter_map(limit).min()
    };
    groups.lines().filter_map(limit_of).chain(machine_kib.map(|kib| kib << 10)).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn by_default_the_backlog_may_take_half_of_the_memory() {
        let memory = memory_bytes(Path::new("/")).unwrap();
        assert_eq!(BacklogLimit::new(&Settings::default()).most_bytes, memory / 2);
    }

    #[test]
    fn a_node_has_the_least_of_its_machines_memory_and_its_groups_limits() {
        let root = tempfile::tempdir().unwrap();
        let after = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
            memory_bytes(root.path())
        };
        assert_eq!(after("proc/self/cgroup", "4:memory:/old\n0::/slice/rpc\n"), None);
        assert_eq!(after("proc/meminfo", "MemTotal:       8 kB\nMemFree: 1 kB\n"), Some(8_192));
        assert_eq!(after("sys/fs/cgroup/slice/rpc/memory.max", "max\n"), Some(8_192));
        assert_eq!(after("sys/fs/cgroup/slice/memory.max", "5000\n"), Some(5_000));
        // A container sees its own group at the root.
        assert_eq!(after("sys/fs/cgroup/memory/memory.limit_in_bytes", "300\n"), Some(300));
    }
}
