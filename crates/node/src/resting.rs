//! How an rpc node keeps a [resting](crate::config::Config::rests_when_idle) log cutting blocks.
//!
//! A queued or deferred transaction needs further cuts, and the log does not know that there is one.

use std::time::Duration;

use kestrel_net::Net;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};

const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// How long the log cuts every block after a transaction, or after it was last asked to.
pub const AWAKE_TIME: Duration = Duration::from_millis(300);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepCutting;
call!(KeepCutting => (), "/log/KeepCutting", &[Role::Rpc]);

/// Asks for cuts whenever `has_open` says that some transaction has yet to end.
pub async fn keep_log_awake(net: &Net, has_open: impl Fn() -> bool) -> ! {
    let log = net.group(Role::Log);
    loop {
        kestrel_net::next_tick(ASK_INTERVAL).await;
        if has_open() {
            // A call that fails costs only time.
            log.call(&KeepCutting, AWAKE_TIME).await.ok();
        }
    }
}
