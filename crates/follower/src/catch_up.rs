//! How far a node must get before it answers anyone.
//!
//! A node cannot tell that its disk is old. So after every start it reads the head and the end of
//! the log linearizably. Whatever it said before it stopped lies behind both.

use std::time::Duration;

use kestrel_chain::Chain;
use kestrel_net::{Group, Net};
use kestrel_protocol::ledger::{GetHead, Heartbeat};
use kestrel_protocol::log::{Locate, Located};
use kestrel_protocol::{Call, Position, Role};
use tokio::sync::watch;

const ATTEMPT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);

pub(super) struct CatchUp {
    ledger: watch::Receiver<Option<Heartbeat>>,
    log: watch::Receiver<Option<Located>>,
    is_done: bool,
}

impl CatchUp {
    pub fn ask(net: &Net) -> Self {
        let ledger = keep_asking(net.group(Role::Ledger), GetHead);
        Self { ledger, log: keep_asking(net.group(Role::Log), Locate(Vec::new())), is_done: false }
    }

    /// Waits for as long as Harrowgate does not answer.
    pub async fn ledger_head(&mut self) -> Heartbeat {
        let answer = self.ledger.wait_for(Option::is_some).await.ok().and_then(|head| *head);
        match answer {
            Some(head) => head,
            // The runtime is stopping.
            None => std::future::pending().await,
        }
    }

    /// Where the committed head ended when Harrowgate's leader answered, or 0 if it has not.
    pub fn committed_end(&self) -> Position {
        self.ledger.borrow().map_or(Position(0), |head| head.end)
    }

    pub fn is_done(&mut self, chain: &Chain) -> bool {
        if !self.is_done
            && let (Some(ledger), Some(log)) = (&*self.ledger.borrow(), &*self.log.borrow())
        {
            self.is_done = chain.head().header.number >= ledger.number
                && chain.executed_to() >= log.end
                && !chain.is_behind_ledger();
        }
        self.is_done
    }
}

/// Asks until there is an answer, or nobody waits for one.
fn keep_asking<C: Call>(group: Group, request: C) -> watch::Receiver<Option<C::Reply>> {
    let (sender, answer) = watch::channel(None);
    tokio::spawn(async move {
        while !sender.is_closed() {
            match group.call(&request, ATTEMPT).await {
                Ok(reply) => return drop(sender.send(Some(reply))),
                Err(error) => tracing::warn!(call = C::PATH, %error, "cannot catch up yet"),
            }
            tokio::time::sleep(PAUSE).await;
        }
    });
    answer
}
