//! The archive's URL in a deployment's folder.

use std::path::PathBuf;

use anyhow::Context;
use kestrel_archive::{Location, Settings};
use kestrel_net::files::{self, Access};
use kestrel_node::{cluster::Cluster, config::Config};

fn configs(cluster: &Cluster) -> impl Iterator<Item = PathBuf> {
    let nodes = cluster.nodes.iter().filter(|node| node.role.uses_archive());
    let paths = nodes.map(|node| cluster.folder().join("nodes").join(&node.name));
    paths.map(|folder| folder.join("config.toml")).filter(|path| path.exists())
}

/// What the first config that has an archive says.
pub fn read(cluster: &Cluster) -> anyhow::Result<Settings> {
    let found = configs(cluster).find_map(|it| Config::read(&it).map(|it| it.archive).transpose());
    let folder = cluster.folder().join("nodes");
    found
        .transpose()?
        .with_context(|| format!("no config in {} has an [archive]", folder.display()))
}

/// Replaces the URL in every node's config that has one.
pub fn write(cluster: &Cluster, url: &Location) -> anyhow::Result<()> {
    for path in configs(cluster) {
        let mut config: Config = files::read_toml(&path)?;
        if let Some(archive) = config.archive.as_mut().filter(|archive| archive.url != *url) {
            archive.url = url.clone();
            files::write(&path, toml::to_string(&config)?.as_bytes(), Access::Everyone)?;
        }
    }
    Ok(())
}
