//! Which nodes run under the fault injector: only those of a devnet that was started with `--faults`.

use std::{fs, path::Path};

use anyhow::Context;
use kestrel_faults::{Control, Injector};
use kestrel_node::{cluster::ClusterNode, config::Config};
use tokio::sync::watch;

use super::settings;

/// Gives each node a folder of faults, or takes it away. Faults that are already in it stay.
pub fn prepare(nodes: &[ClusterNode], wanted: bool) -> anyhow::Result<()> {
    for node in nodes {
        let Control(folder) = Control::beside(&node.config);
        match (wanted, folder.exists()) {
            (true, false) => fs::create_dir(&folder),
            (false, true) => fs::remove_dir_all(&folder),
            _ => Ok(()),
        }
        .with_context(|| folder.display().to_string())?;
    }
    Ok(())
}

/// Puts this process under its folder of faults, if it has one and `path` is in a devnet's folder.
pub fn injector(path: &Path, config: &Config) -> anyhow::Result<Option<Injector>> {
    let control = Control::beside(path);
    // The config is DIR/nodes/NAME/config.toml.
    let is_devnet = path.with_file_name("..").join("..").join(settings::FILE).exists();
    if !is_devnet || !control.0.is_dir() {
        return Ok(None);
    }
    let folder = control.0.display();
    tracing::warn!(%folder, "this node is under the fault injector");
    control.obey(&config.data_dir).map(Some).with_context(|| folder.to_string())
}

/// Whether a fault has this builder compete with the others.
pub fn competing(injector: Injector) -> watch::Receiver<bool> {
    let (competes, watched) = watch::channel(false);
    tokio::spawn(async move {
        for wanted in [true, false].into_iter().cycle() {
            injector.until_competing(wanted).await;
            competes.send_replace(wanted);
        }
    });
    watched
}
