//! How this node's wallets fare, for [the operator](kestrel_node::problems). The head can move on
//! time while nobody is paid, so its pace alone says too little.

use std::time::{Duration, Instant};

use kestrel_node::problems::{EXPIRING, LATE, SHEDDING};
use kestrel_protocol::Params;

use crate::health::{Reading, stall_after};

/// A burst or an election is worked off sooner than this, and needs nobody.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct PaymentWatch {
    late: Spell,
    shedding: Spell,
}

impl PaymentWatch {
    /// Each key of the node's status, with its sentence while the problem lasts. `shedding` says why
    /// sends are being turned away, if they are.
    pub fn problems(
        &mut self,
        reading: &Reading,
        params: &Params,
        shedding: Option<&str>,
        now: Instant,
    ) -> [(&'static str, Option<String>); 3] {
        let expiring = match (reading.has_expired_backlog, reading.is_head_too_late) {
            (true, _) => Some("no new one is taken until a block has refused those"),
            (_, true) => Some("blocks commit, but too late for the payments in them"),
            _ => None,
        };
        // A log whose clock leaps makes the blocks in flight look old, until they have committed.
        let limit = stall_after(params);
        let is_late = reading.head_age > limit && !reading.is_stalled(params);
        let late = self
            .late
            .lasts(is_late, PATIENCE.max(limit), now)
            .then(|| format!("blocks commit, but {} s behind the log", reading.head_age.as_secs()));
        let has_shed = self.shedding.lasts(shedding.is_some(), PATIENCE, now);
        let shedding = shedding.filter(|_| has_shed && !reading.has_expired_backlog);
        [
            (EXPIRING, expiring.map(str::to_owned)),
            (LATE, late),
            (SHEDDING, shedding.map(str::to_owned)),
        ]
    }
}

/// Since when something has been so.
#[derive(Default)]
struct Spell(Option<Instant>);

impl Spell {
    fn lasts(&mut self, is_so: bool, least: Duration, now: Instant) -> bool {
        self.0 = is_so.then(|| self.0.unwrap_or(now));
        self.0.is_some_and(|since| now - since >= least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The problems at the last of these looks, each of which is a minute after the one before.
    fn after(looks: &[(Reading, Option<&str>)]) -> Vec<&'static str> {
        let params = kestrel_node::testing::empty_genesis().0.params;
        let (mut watch, mut now, mut found) = (PaymentWatch::default(), Instant::now(), Vec::new());
        for (reading, shedding) in looks {
            now += Duration::from_secs(60);
            let problems = watch.problems(reading, &params, *shedding, now).into_iter();
            found = problems.filter_map(|(key, said)| said.map(|_| key)).collect();
        }
        found
    }

    #[test]
    fn a_chain_whose_head_moves_has_a_problem_while_wallets_are_not_paid_in_time() {
        let well =
            Reading { harrowgate_reachable: true, log_reachable: true, ..Reading::default() };
        let late = Reading { head_age: Duration::from_secs(90), ..well };
        let stalled = Reading { stalled_for: Duration::from_secs(90), ..late };
        assert_eq!(after(&[(Reading { is_head_too_late: true, ..well }, None)]), [EXPIRING]);
        assert_eq!(after(&[(late, None); 2]), [LATE]);
        assert_eq!(after(&[(well, Some("full")); 2]), [SHEDDING]);
        assert!(after(&[(stalled, None), (late, None)]).is_empty(), "a stall that has just ended");
        assert!(after(&[(well, Some("full")), (well, None), (well, Some("full"))]).is_empty());
        assert!(after(&[(late, None), (late, None), (well, None)]).is_empty());
    }
}
