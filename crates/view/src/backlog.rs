//! How many open transactions fit in this node.
//!
//! The log's limit is in genesis, and suits the largest machines. Every rpc node holds every open
//! transaction, so each also stops taking sends at a limit of its own.

use std::{fs, path::Path};

use kestrel_admission::Settings;
use kestrel_rpc_types::limits::{BACKLOG_SHARE, OPEN_TX_BYTES, QUOTA_UNIT_BYTES};

use crate::read::open::OpenTxs;

/// What an open transaction may cost on a chain with deadlines, where one stall can expire them all.
/// Its block then keeps its own copy of each node of the tombstones' maps that the refusal changed.
const EXPIRING_TX_BYTES: u64 = 4 * OPEN_TX_BYTES;

pub struct BacklogLimit {
    most_bytes: u64,
}

impl BacklogLimit {
    /// Call it once the state is loaded.
    pub fn new(settings: &Settings) -> Self {
        let by_default = || default_bytes(Path::new("/"));
        let most_bytes = settings.backlog_bytes().or_else(by_default).unwrap_or(u64::MAX);
        metrics::gauge!("kestrel_rpc_backlog_limit_bytes").set(most_bytes as f64);
        Self { most_bytes }
    }

    pub fn is_full(&self, open: &OpenTxs, has_deadlines: bool) -> bool {
        let each = if has_deadlines { EXPIRING_TX_BYTES } else { OPEN_TX_BYTES };
        open.count() as u64 * each + open.extra_weight() * QUOTA_UNIT_BYTES as u64
            >= self.most_bytes
    }
}

/// A share of the memory that the process has left. The rest is for the state to grow, and for reads.
fn default_bytes(root: &Path) -> Option<u64> {
    let status = fs::read_to_string(root.join("proc/self/status")).unwrap_or_default();
    let used = bytes_of("RssAnon:", &status).unwrap_or(0);
    Some(memory_bytes(root)?.saturating_sub(used) / BACKLOG_SHARE)
}

fn bytes_of(field: &str, text: &str) -> Option<u64> {
    let kib =
        |line: &str| line.strip_prefix(field)?.trim().strip_suffix(" kB")?.parse::<u64>().ok();
    text.lines().find_map(kib).map(|kib| kib << 10)
}

/// The least of the machine's memory and the limits of this process's control groups, on Linux.
fn memory_bytes(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let (machine, groups) = (read("proc/meminfo".as_ref()), read("proc/self/cgroup".as_ref()));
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
    groups.lines().filter_map(limit_of).chain(bytes_of("MemTotal:", &machine)).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn by_default_the_backlog_may_take_nothing_that_the_state_has() {
        let state = std::hint::black_box(vec![1u8; 64 << 20]);
        let left = memory_bytes(Path::new("/")).unwrap() - state.len() as u64;
        assert!(
            (left / 4..=left / 2).contains(&BacklogLimit::new(&Settings::default()).most_bytes)
        );
    }

    #[test]
    fn a_quarter_as_many_transactions_fit_if_they_can_expire() {
        use kestrel_chain::testing::{Log, Wallet};
        let (limit, wallet) = (BacklogLimit { most_bytes: 16 << 10 }, Wallet::new(0));
        let fitting = |has_deadlines| {
            let (open, mut log) = (OpenTxs::new(), Log::default());
            (1..).find(|nonce| {
                open.accept(
                    [(&log.append(wallet.pay(*nonce, wallet.address, 1)), None)].into_iter(),
                );
                limit.is_full(&open, has_deadlines)
            })
        };
        assert_eq!([false, true].map(fitting), [Some(8), Some(2)]);
    }

    #[test]
    fn the_default_is_half_of_the_memory_that_is_left() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("proc/self")).unwrap();
        fs::write(root.path().join("proc/meminfo"), "MemTotal: 14 kB\n").unwrap();
        fs::write(root.path().join("proc/self/status"), "RssAnon:\t 10 kB\n").unwrap();
        assert_eq!(default_bytes(root.path()), Some(2_048));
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
