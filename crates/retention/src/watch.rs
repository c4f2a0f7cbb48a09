//! Tells the operator while a restore from the archive would not work.

use std::{collections::BTreeMap, time::Duration};

use kestrel_node::Node;
use kestrel_protocol::Role;
use kestrel_raft::{Machine, Replica};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::sharing;

/// How often a leader stores what its group has gained.
pub const PIECE_INTERVAL: Duration = Duration::from_secs(2);
/// The most that a restore from the archive loses without being told to.
pub const RESTORE_LOSS: Duration = Duration::from_secs(10);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const SHARING_INTERVAL: Duration = Duration::from_secs(10);

/// What a leader's uploads and checks have found.
#[derive(Default)]
pub struct Watch(watch::Sender<Found>);

#[derive(Clone)]
struct Found {
    /// The archive can restore all that the group had at this moment.
    current_at: Instant,
    /// Until this holds, that moment is only when this replica began to lead.
    has_stored: bool,
    upload: Option<String>,
    check: Option<String>,
    manifest: Option<String>,
    sharing: Option<String>,
    /// Why each kind of object is not being copied to the second store.
    copies: BTreeMap<&'static str, Option<String>>,
}

impl Default for Found {
    fn default() -> Self {
        Self {
            current_at: Instant::now(),
            has_stored: false,
            upload: None,
            check: None,
            manifest: None,
            sharing: None,
            copies: BTreeMap::new(),
        }
    }
}

impl Watch {
    pub fn current_at(&self, moment: Instant) {
        self.0.send_modify(|found| {
            found.has_stored |= moment >= found.current_at;
            found.current_at = found.current_at.max(moment);
        });
    }

    pub fn upload_problem(&self, problem: Option<String>) {
        self.0.send_modify(|found| found.upload = problem);
    }

    pub fn check_problem(&self, problem: Option<String>) {
        self.0.send_modify(|found| found.check = problem);
    }

    pub fn manifest_problem(&self, problem: Option<String>) {
        self.0.send_modify(|found| found.manifest = problem);
    }

    pub fn copy_problem(&self, objects: &'static str, problem: Option<String>) {
        self.0.send_modify(|found| _ = found.copies.insert(objects, problem));
    }

    /// It is apart from the work, so that an upload which hangs is reported as one that fails is.
    pub async fn run<M: Machine>(&self, node: &Node, replica: &Replica<M>) -> ! {
        tokio::select! {
            never = self.report(node, replica) => never,
            never = self.check_sharing(node, replica), if node.role == Role::Log => never,
        }
    }

    async fn check_sharing<M: Machine>(&self, node: &Node, replica: &Replica<M>) -> ! {
        loop {
            sleep(SHARING_INTERVAL).await;
            if replica.status().borrow().leading {
                let problem = sharing::lost_way(node).await.or(sharing::problem(node).await);
                self.0.send_modify(|found| found.sharing = problem);
            }
        }
    }

    async fn report<M: Machine>(&self, node: &Node, replica: &Replica<M>) -> ! {
        let failing = metrics::gauge!(format!("kestrel_{}_archive_tail_failing", node.role));
        node.health.set("archivePending", true);
        node.health.set("hasArchive", true);
        loop {
            kestrel_net::next_tick(REPORT_INTERVAL).await;
            if !replica.status().borrow().leading {
                self.0.send_replace(Found::default());
            }
            let found = self.0.borrow().clone();
            node.health.set_age("archiveLagMs", Some(found.current_at.elapsed()));
            node.health.set("archivePending", (!found.has_stored).then_some(true));
            let behind = Some(found.current_at.elapsed()).filter(|it| *it > RESTORE_LOSS);
            let behind = behind.map(|it| format!("it is {} s behind", it.as_secs()));
            let problem =
                found.upload.or(found.check).or(behind).or(found.manifest).or(found.sharing);
            let problem = problem
                .map(|why| format!("the {} cannot be restored from the archive: {why}", node.role));
            failing.set(u8::from(problem.is_some()));
            let uncopied = found.copies.into_iter().find_map(|(objects, why)| {
                Some(format!(
                    "the {}'s newest {objects} may have only one copy: {}",
                    node.role, why?
                ))
            });
            node.health.set("archiveTailProblem", problem.or(uncopied));
        }
    }
}
