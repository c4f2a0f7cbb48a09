//! The state at any finalized moment: in memory, or else from what [the
//! recorder](crate::history::recorder) has stored.

use std::{sync::Arc, time::Instant};

use kestrel_chain::{Block, Rerun, StateView, state_at_opening};
use kestrel_history::{HistoryError, Reach};
use kestrel_past::{Moment, PastError, PastState, WalletIndex};
use kestrel_rpc_types::{
    cpu::within,
    error::{Error, Result},
    limits::{RECORDING_TIME, RERUN_TIME},
};
use tokio::sync::watch;

use crate::read::{blocks::Blocks, reach, view::View};

/// What the recorder has made so far.
#[derive(Clone, Default)]
pub struct Recorded {
    pub keeps_state: bool,
    pub keeps_wallets: bool,
    /// `None` too until it is open, and after a failure.
    pub state: Option<Arc<PastState>>,
    pub wallets: Option<Arc<WalletIndex>>,
    /// The last block that it has taken as the chain went on.
    pub newest: u64,
    /// The oldest state that needs none of the blocks which it has yet to derive, or 0 once it has them.
    pub state_from: u64,
    /// Whether the index has every block before the node's start.
    pub has_old_wallets: bool,
    /// Whether it lacks blocks that it is set to keep, since only a lost archive had them.
    pub is_stopgap: bool,
    /// Why it has stopped, for the operator.
    pub problem: Option<String>,
}

impl Recorded {
    /// Whether blocks have left memory unrecorded, so that no stored state can be reached from there.
    pub fn is_behind(&self, view: &View) -> bool {
        (self.state.is_some() || self.wallets.is_some()) && self.newest < view.oldest_number()
    }
}

#[derive(Default)]
pub struct Past(pub watch::Sender<Recorded>);

impl Past {
    pub fn now(&self) -> Recorded {
        self.0.borrow().clone()
    }

    /// Waits a little for the index to have every block up to `number`.
    pub async fn await_wallets(&self, number: u64) {
        self.wait_for(|it| it.has_old_wallets && it.newest >= number).await;
    }

    async fn wait_for(&self, is_enough: impl Fn(&Recorded) -> bool) {
        within(RECORDING_TIME, async { _ = self.0.subscribe().wait_for(is_enough).await }).await;
    }
}

impl Blocks {
    /// Waits a little for the state after block `number`, so that a read just after a start finds it.
    pub async fn await_state(&self, number: u64) {
        let base = self.view().oldest_number();
        if number < base && self.past.0.borrow().keeps_state {
            self.past.wait_for(|it| it.state_from <= number && it.newest >= base).await;
        }
    }

    /// Runs `read` on the state at a finalized moment.
    pub fn read_at<T>(
        &self,
        moment: Moment,
        read: impl Fn(&dyn StateView) -> Result<T>,
    ) -> Result<T> {
        let (view, number) = (self.view(), moment.number());
        let live = |number| view.finalized(number).map(|live| &*live.block);
        let with_parent = number.checked_sub(1).and_then(live).zip(live(number));
        match (moment, live(number), with_parent) {
            (Moment::After(_), Some(block), _) => return read(block),
            (Moment::Before(_, 0), _, Some(blocks)) => return run_up_to(0, blocks, read),
            _ if reach::current() == Reach::Memory => return Err(HistoryError::OutOfReach.into()),
            _ => {}
        }
        let (recorded, base) = (self.past.now(), number.max(view.oldest_number()));
        let base = live(base).ok_or(Error::NoBlock)?;
        let stored = recorded.state.as_ref().map(|state| state.read(moment, base, &read));
        match (stored.unwrap_or(Err(PastError::Lacking)), moment, with_parent) {
            (Ok(found), ..) => found,
            (Err(_), Moment::Before(_, index), Some(blocks)) => run_up_to(index, blocks, read),
            (Err(PastError::Lacking), ..) => Err(missing_state(&recorded, &view, moment)),
            (Err(error), ..) => Err(error.into()),
        }
    }
}

/// With no stored values, the state inside a block takes running the transactions before it.
fn run_up_to<T>(
    index: u32,
    (parent, block): (&Block, &Block),
    read: impl Fn(&dyn StateView) -> Result<T>,
) -> Result<T> {
    let (opening, began) = (state_at_opening(parent, block), Instant::now());
    let mut rerun: Rerun = Rerun::new(&opening);
    for (tx, receipt) in block.txs.iter().zip(&block.receipts).take(index as usize) {
        if began.elapsed() > RERUN_TIME {
            let problem = "cannot tell: running the block up to that transaction takes too long; \
                           ask a node that has recorded its past state";
            return Err(Error::Unavailable(problem.into()));
        }
        rerun.skip(tx.sender, &tx.raw, receipt.success).map_err(PastError::from)?;
    }
    read(rerun.view())
}

/// Foundry knows geth's words for a state that has been pruned.
fn missing_state(recorded: &Recorded, view: &View, moment: Moment) -> Error {
    let stored = recorded.state.as_ref().and_then(|it| it.oldest(view.oldest_number()).ok());
    let oldest = stored.unwrap_or(view.oldest_number());
    let number = moment.number() - u64::from(matches!(moment, Moment::Before(1.., _)));
    let why = match recorded {
        _ if number >= oldest => "is of protocol version 1, and cannot be read".into(),
        Recorded { keeps_state: true, state_from: 1.., .. } => format!(
            "is not at this node, which is still rebuilding its past state; the oldest that can be \
             read so far is {oldest}"
        ),
        Recorded { keeps_state: true, newest, .. } if recorded.is_behind(view) => format!(
            "cannot be read yet, since this node has recorded its past state only up to block {newest}"
        ),
        Recorded { keeps_state: true, .. } => {
            format!("is no longer kept; the oldest that can be read is {oldest}")
        }
        _ => format!(
            "is no longer kept; the oldest that can be read is {oldest}, since this node is not set \
             to keep past_state"
        ),
    };
    Error::Unavailable(format!("missing trie node: the state of block {number} {why}"))
}
