//! A devnet's processes.

use anyhow::Context;
use kestrel_node::{cluster::ClusterNode, parent_pipe::ParentPipe};
use tokio::{sync::watch, task::JoinSet};

/// A node's process that has ended.
pub struct Exit {
    pub node: ClusterNode,
    pub how: String,
}

pub struct Children {
    running: JoinSet<Exit>,
    stop: watch::Sender<()>,
    _parent_pipe: ParentPipe,
}

impl Children {
    /// Starts `kestrel node --config ..` for each node, and fills in its `pid`.
    pub fn start(nodes: &mut [ClusterNode]) -> anyhow::Result<Self> {
        let program = std::env::current_exe()?;
        let parent_pipe = ParentPipe::new()?;
        let (mut running, stop) = (JoinSet::new(), watch::Sender::new(()));
        for node in nodes {
            let mut child = parent_pipe
                .spawn(&program, "node", node)
                .with_context(|| format!("cannot start {}", node.name))?;
            node.pid = child.id();
            let (node, mut stopped) = (node.clone(), stop.subscribe());
            running.spawn(async move {
                tokio::select! {
                    _ = child.wait() => {}
                    _ = stopped.changed() => drop(child.start_kill()),
                }
                let how =
                    child.wait().await.map_or_else(|e| e.to_string(), |status| status.to_string());
                Exit { node, how }
            });
        }
        Ok(Self { running, stop, _parent_pipe: parent_pipe })
    }

    /// The next process to end. Safe to cancel.
    pub async fn next_exit(&mut self) -> Exit {
        match self.running.join_next().await {
            Some(Ok(exit)) => exit,
            _ => std::future::pending().await,
        }
    }

    /// Kills every process, and returns once all have let go of their ports and folders.
    pub async fn stop(self) {
        self.stop.send_replace(());
        self.running.join_all().await;
    }
}
