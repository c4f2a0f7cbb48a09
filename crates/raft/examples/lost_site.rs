//! One group and its callers, with no other work, for timing a failover. `scripts/lost-site/run` runs it.

use std::{
    env,
    error::Error,
    path::Path,
    time::{Duration, Instant},
};

use kestrel_net::{Net, Topology, tls, unix_ms};
use kestrel_node::{
    Node, Secrets,
    config::Config,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{Role, call};
use kestrel_raft::{
    Bytes, Identity, Machine, ReadTables, Replica, Table, Tables,
    admin::{self, Bootstrap},
};
use serde::{Deserialize, Serialize};

/// Each node with its site's number. The sites are east, west and north.
const NODES: [(&str, Role, u8); 9] = [
    ("log-1", Role::Log, 1),
    ("log-2", Role::Log, 2),
    ("log-3", Role::Log, 3),
    ("log-4", Role::Log, 1),
    ("log-5", Role::Log, 2),
    ("rpc-1", Role::Rpc, 2),
    ("rpc-2", Role::Rpc, 3),
    ("rpc-3", Role::Rpc, 2),
    ("rpc-4", Role::Rpc, 3),
];
const SITES: [&str; 3] = ["east", "west", "north"];
const SPACING: Duration = Duration::from_millis(10);
const LIMIT: Duration = Duration::from_secs(10);

type Done = Result<(), Box<dyn Error>>;

#[derive(Clone, Serialize, Deserialize)]
struct Put(Bytes);
call!(Put => (), "/test/Put", &[Role::Rpc]);

struct Sink;

impl Machine for Sink {
    type Config = ();
    type Command = Put;
    type Reply = ();
    const FORMAT: u32 = 1;
    const TABLES: &[Table] = &[];

    fn load((): &(), _: &dyn ReadTables) -> Self {
        Self
    }

    fn apply(&mut self, _: u64, _: Put, _: &mut dyn Tables) {}

    fn checkpoint(&mut self, _: &mut dyn Tables) {}
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Done {
    tracing_subscriber::fmt().with_ansi(false).with_writer(std::io::stderr).init();
    let args = Vec::from_iter(env::args().skip(1));
    let open = |config: &str| Node::open(&Config::read(config.as_ref())?, None);
    match Vec::from_iter(args.iter().map(String::as_str))[..] {
        ["lay-out", dir] => lay_out(dir.as_ref()),
        ["bootstrap", dir] => bootstrap(dir.as_ref()).await,
        ["replica", config] => replicate(open(config)?).await,
        ["caller", config, bytes_per_s] => call(open(config)?, bytes_per_s.parse()?).await,
        _ => Err("run scripts/lost-site/run".into()),
    }
}

fn lay_out(dir: &Path) -> Done {
    let mut cluster = TestCluster::new(dir, &empty_genesis().0, &NODES.map(|it| (it.0, it.1)));
    for (place, (name, _, site)) in NODES.into_iter().enumerate() {
        let mut config = cluster.config(name, Secrets::default());
        config.listen.set_ip([10, 201, site, 1].into());
        std::fs::write(dir.join(format!("{name}.toml")), toml::to_string(&config)?)?;
        let node = &mut cluster.topology.nodes[place];
        (node.site, node.address) =
            (SITES[usize::from(site) - 1].into(), config.listen.to_string());
    }
    cluster.publish_topology();
    let operator = cluster.authority.issue("operator", Role::Operator)?;
    Ok(std::fs::write(dir.join("operator.toml"), toml::to_string(&operator)?)?)
}

async fn bootstrap(dir: &Path) -> Done {
    let operator: tls::Identity =
        toml::from_str(&std::fs::read_to_string(dir.join("operator.toml"))?)?;
    let net = Net::client(&operator, Topology::read(&dir.join("topology.json"))?)?;
    let order = Bootstrap { identity: Identity::random(), from: None };
    Ok(admin::bootstrap(&net, "log-1", &order).await.map(drop)?)
}

async fn replicate(node: Node) -> Done {
    let replica = Replica::<Sink>::start(&node, ()).await?;
    let this = replica.clone();
    node.net.handle(move |_, put: Put| {
        let this = this.clone();
        async move { Ok(this.propose(put).await?) }
    });
    Err(replica.failed().await.into())
}

/// Prints when each call was due, how many milliseconds it took, and who then led.
async fn call(node: Node, bytes_per_s: f64) -> Done {
    let put = Put(vec![1; (bytes_per_s * SPACING.as_secs_f64()) as usize].into());
    let mut ticks = tokio::time::interval(SPACING);
    loop {
        let due: Instant = ticks.tick().await.into();
        let (log, put) = (node.net.group(Role::Log), put.clone());
        tokio::spawn(async move {
            let leader = log.call(&put, LIMIT).await.ok().and_then(|()| log.leader());
            let took_ms = due.elapsed().as_millis() as u64;
            println!("{} {took_ms} {}", unix_ms() - took_ms, leader.as_deref().unwrap_or("nobody"));
        });
    }
}
