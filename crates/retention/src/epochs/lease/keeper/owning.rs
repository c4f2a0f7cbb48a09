//! What a replica checks after a store has granted its history the lease, and before it takes that.

use std::time::Duration;

use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_raft::{Machine, Moment};

use super::{Keeper, SLOW_LOOK, State, renewal_interval};
use crate::epochs::{
    lease::{
        Holder, LONGEST_PAUSE, Side,
        holding::Finding,
        owner::{Bidder, Memory, Standing},
        wait_for,
    },
    store::Store,
};

/// Of two clusters that start at once, the one that loses the first store then leaves the second alone.
const SECOND_STORES_DELAY: Duration = Duration::from_secs(2);

/// By then an owner with a lease of this length has seen a bid, or has no lease, unless it reaches no store.
fn answer_time(lease: Duration) -> Duration {
    wait_for(lease.min(renewal_interval(lease) + LONGEST_PAUSE + SLOW_LOOK / 2))
}

impl<M: Machine> Keeper<M> {
    /// Takes the grant out of `finding`, unless this cluster may serve under it.
    pub(super) async fn check_grant(
        &self,
        (side, store): (Side, &Archive),
        own: Holder,
        finding: &mut Finding,
    ) -> Result<(), Error> {
        let Some(length) = finding.granted else {
            self.state.lock().standings[side as usize] = Standing::Unsettled;
            return Ok(());
        };
        let standing = self.settle_owner((side, store), own, length).await?;
        finding.is_beaten = standing == Standing::Beaten;
        if !matches!(standing, Standing::Own(_))
            || !self.call_orders_off((side, store), &finding.orders).await?
        {
            finding.granted = None;
        }
        Ok(())
    }

    async fn settle_owner(
        &self,
        (side, store): (Side, &Archive),
        own: Holder,
        length: Duration,
    ) -> Result<Standing, Error> {
        let (before, is_beaten) = {
            let state = self.state.lock();
            (state.stakes[side as usize], state.standings.contains(&Standing::Beaten))
        };
        let mut stake = before;
        let tokens = &self.tokens.lock().clone();
        let wait = answer_time(length) + SECOND_STORES_DELAY * u32::from(side == Side::Second);
        let may_write = self.is_in_touch() && !is_beaten;
        let bidder = Bidder { of: own.as_ordered(), tokens, may_write, wait };
        let settled = bidder.settle(store, &mut stake, || Moment::now().uptime_ms).await;
        let standing = {
            let State { stakes, standings, .. } = &mut *self.state.lock();
            // The operator has just had it forget a defeat.
            if stakes[side as usize] != before {
                return Ok(Standing::Unsettled);
            }
            stakes[side as usize] = stake;
            standings[side as usize] = settled?;
            standings[side as usize]
        };
        if let Standing::Own(token) = standing {
            self.remember(token).await;
        }
        Ok(standing)
    }

    async fn remember(&self, token: u64) {
        let _turn = self.remembering.lock().await;
        let Some(won) = self.tokens.lock().note_win(token) else { return };
        let memory = Memory::of(&self.node.data_dir);
        if let Err(error) = blocking(move || memory.keep(won)).await {
            tracing::warn!(%error, "a restart of the whole group will wait for its lease");
        }
    }

    /// An order to force another replica gave up only what the group held then. So a group that goes on
    /// after a stop ends the order first. Returns false if that is due, and the group is not running.
    async fn call_orders_off(
        &self,
        (side, store): (Side, &Archive),
        orders: &[String],
    ) -> Result<bool, Error> {
        if orders.is_empty() || !self.state.lock().holding.lacks_grant(side) {
            return Ok(true);
        } else if !self.is_in_touch() {
            return Ok(false);
        }
        for name in orders {
            store.put(name.clone(), Default::default()).await?;
        }
        Ok(true)
    }
}
