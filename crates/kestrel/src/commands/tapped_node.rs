//! `kestrel tapped-node`, the hidden entry through which the bench starts nodes that it will
//! interfere with. It is the same node as `kestrel node`, which has no way to be given a fault.

use kestrel_bench::faults::RemoteInjector;
use kestrel_builder::BuilderMode;
use tokio::sync::watch;

use super::node;

pub fn run(args: node::Args) -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_io().build()?;
    let injector = runtime.block_on(async { RemoteInjector::listen(&args.config) })?;
    let (mode, watched) = watch::channel(BuilderMode::Cooperate);
    let mut competing = injector.competing();
    runtime.spawn(async move {
        while competing.changed().await.is_ok() {
            let competes = *competing.borrow_and_update();
            mode.send_replace(if competes { BuilderMode::Compete } else { BuilderMode::Cooperate });
        }
    });
    node::run_with(args, Some(injector), watched)
}
