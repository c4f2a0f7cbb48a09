//! `kestrel tapped-node`, the hidden entry through which the bench starts nodes that it will
//! interfere with. It is the same node as `kestrel node`, which has no way to be given a fault.

use kestrel_bench::faults::Switchboard;
use kestrel_builder::Conduct;
use tokio::sync::watch;

use super::node;

pub fn run(args: node::Args) -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_io().build()?;
    let switchboard = runtime.block_on(async { Switchboard::listen(&args.config) })?;
    let (conduct, watched) = watch::channel(Conduct::Cooperate);
    let mut competing = switchboard.competing();
    runtime.spawn(async move {
        while competing.changed().await.is_ok() {
            let competes = *competing.borrow_and_update();
            conduct.send_replace(if competes { Conduct::Compete } else { Conduct::Cooperate });
        }
    });
    node::run_with(args, Some(switchboard), watched)
}
