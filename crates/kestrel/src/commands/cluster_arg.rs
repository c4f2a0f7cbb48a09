//! The `--cluster` option.

use std::path::PathBuf;

use kestrel_net::SetupError;
use kestrel_node::cluster::{self, Cluster};

#[derive(clap::Args)]
pub struct ClusterArg {
    /// The cluster.json that `devnet` or `init` wrote, or its folder
    #[arg(long, visible_alias = "dir", value_name = "FILE", env = "KESTREL_CLUSTER", default_value = cluster::DEFAULT_PATH)]
    cluster: PathBuf,
}

impl ClusterArg {
    pub fn read(&self) -> Result<Cluster, SetupError> {
        Cluster::read(&self.cluster)
    }
}
