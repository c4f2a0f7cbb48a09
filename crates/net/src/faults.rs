//! The one place where a test can interfere with a node's traffic.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::BoxStream};

/// Decides which traffic is lost. It is handed over in-process: `kestrel node` never has one, and
/// no file, flag or request can give it one.
pub trait FaultInjector: Send + Sync + 'static {
    /// Whether nothing passes to or from this peer now. As on a broken link under TCP, a message
    /// waits, and still arrives if the link heals before its sender gives up.
    fn cuts(&self, peer: &str) -> bool;

    /// Whether to lose the reply to this call, which has taken effect. Asked once for each reply.
    fn drops_reply(&self, path: &str) -> bool;
}

const RECHECK: Duration = Duration::from_millis(20);

/// Returns once traffic may pass to or from `peer`.
pub(crate) async fn pass(injector: &Option<Arc<dyn FaultInjector>>, peer: &str) {
    while injector.as_ref().is_some_and(|injector| injector.cuts(peer)) {
        tokio::time::sleep(RECHECK).await;
    }
}

/// Holds each item back until traffic may pass to or from `peer`.
pub(crate) fn hold<T: Send + 'static>(
    items: BoxStream<'static, T>,
    injector: Option<Arc<dyn FaultInjector>>,
    peer: Arc<str>,
) -> BoxStream<'static, T> {
    let held = items.then(move |item| {
        let (injector, peer) = (injector.clone(), peer.clone());
        async move {
            pass(&injector, &peer).await;
            item
        }
    });
    held.boxed()
}
