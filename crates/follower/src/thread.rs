//! The thread that owns a chain.

/// Runs a loop that executes blocks, and so must not hold up the tasks that serve sockets.
pub async fn on_own_thread(
    role: impl Future<Output = anyhow::Result<()>> + Send + 'static,
) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Handle::current();
    let (done, outcome) = tokio::sync::oneshot::channel();
    std::thread::Builder::new()
        .name("chain".into())
        .spawn(move || done.send(runtime.block_on(role)))?;
    outcome.await?
}
