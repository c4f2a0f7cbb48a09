//! Keeps slow work off the threads that serve sockets.

/// Runs work that takes milliseconds, or waits for a disk. Its panic becomes the caller's.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is stopping, and is about to drop the caller.
        Err(Err(_)) => std::future::pending().await,
    }
}
