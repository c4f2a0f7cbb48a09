//! TLS for a devnet of release 0.5.0, whose nodes can serve it though `kestrel devnet` has no `--tls`.
//! Delete this once that release is no longer a baseline.

use std::{
    io::Write,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, SystemTime},
};

use anyhow::Context;
use kestrel_net::{
    files::{self, Access},
    tls::{self, Authority, Subject},
};
use kestrel_node::cluster::Cluster;
use serde_json::Value;

const LIFETIME: Duration = Duration::from_secs(365 * 86_400);
const TABLE: &str = "\n[public.tls]\ncertificate = \"bench.crt\"\nkey = \"bench.key\"\n";

pub fn has_tls_flag(kestrel_exe: &Path) -> anyhow::Result<bool> {
    let mut asked = Command::new(kestrel_exe);
    asked.args(["devnet", "--tls=true", "--help"]).stdout(Stdio::null()).stderr(Stdio::null());
    Ok(asked.status().with_context(|| format!("cannot run {}", kestrel_exe.display()))?.success())
}

/// Has each node that serves wallets use TLS from its next start, as an operator with certificates of
/// their own would. Returns the authority's certificate.
pub fn give_certificates(cluster: &Cluster) -> anyhow::Result<String> {
    let (authority, key) = (Authority::generate()?, tls::generate_key()?);
    let subject = Subject { name: std::net::Ipv4Addr::LOCALHOST.to_string(), role: None };
    let certificate =
        authority.certify(&subject, &tls::public_half(&key)?, SystemTime::now() + LIFETIME)?;
    for node in cluster.nodes.iter().filter(|node| node.role.serves_wallets()) {
        let beside = |name| node.config.with_file_name(name);
        files::write(&beside("bench.crt"), certificate.as_bytes(), Access::Everyone)?;
        files::write(&beside("bench.key"), key.as_bytes(), Access::Owner)?;
        if !files::read_text(&node.config)?.contains("[public.tls]") {
            std::fs::File::options()
                .append(true)
                .open(&node.config)?
                .write_all(TABLE.as_bytes())?;
        }
    }
    Ok(authority.certificate)
}

/// The devnet knows nothing of those certificates, so its `cluster.json` needs mending.
pub fn list_as_https(cluster_file: &Path, authority: &str) -> anyhow::Result<()> {
    let mut listed: Value = serde_json::from_str(&files::read_text(cluster_file)?)?;
    let cluster = Cluster::read(cluster_file)?;
    listed["rpc"] = cluster.rpc.iter().map(|url| url.replacen("http:", "https:", 1)).collect();
    listed["authority"] = (cluster.authority + authority).into();
    Ok(files::write_json(cluster_file, &listed, Access::Owner)?)
}
