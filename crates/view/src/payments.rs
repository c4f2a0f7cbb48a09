//! How this node's wallets fare, for [the operator](kestrel_node::problems). The head can move on
//! time while nobody is paid, so its pace alone says too little.

use std::time::Instant;

use kestrel_node::problems::{EXPIRING, LATE, PATIENCE, SHEDDING, Spell};
use kestrel_protocol::Params;

use crate::health::{Reading, stall_after};

#[derive(Default)]
pub struct PaymentWatch {
    late: Spell,
    shedding: Spell,
    expiries: Relapse,
    stalls: Relapse,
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
        let expires_again = self.expiries.stands(expiring.is_some(), now);
        let expiring = expiring.or(expires_again.then_some("they do so again and again"));
        // A log whose clock leaps makes the blocks in flight look old, until they have committed.
        let limit = stall_after(params);
        let is_late = reading.head_age > limit && !reading.is_stalled(params);
        let late = self
            .late
            .lasts(is_late, PATIENCE.max(limit), now)
            .then(|| format!("blocks commit, but {} s behind the log", reading.head_age.as_secs()));
        let stalls_again = self.stalls.stands(reading.stalled_for > limit, now);
        let late = late.or_else(|| stalls_again.then(|| "the chain stalls again and again".into()));
        let has_shed = self.shedding.lasts(shedding.is_some(), PATIENCE, now);
        let shedding = shedding.filter(|_| has_shed && !reading.has_expired_backlog);
        [
            (EXPIRING, expiring.map(str::to_owned)),
            (LATE, late),
            (SHEDDING, shedding.map(str::to_owned)),
        ]
    }
}

/// Something that has come back soon after it ended. One good block then says little, so it stands until it has
/// stayed away for as long.
#[derive(Default)]
struct Relapse {
    /// When it was last so, and whether it has ended since.
    last: Option<(Instant, bool)>,
    has_returned: bool,
}

impl Relapse {
    fn stands(&mut self, is_so: bool, now: Instant) -> bool {
        self.last.take_if(|(at, has_ended)| *has_ended && now - *at > PATIENCE);
        self.has_returned = self.last.is_some_and(|it| self.has_returned || is_so && it.1);
        self.last = if is_so { Some((now, false)) } else { self.last.map(|(at, _)| (at, true)) };
        self.has_returned
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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

    #[test]
    fn a_problem_that_comes_back_at_once_stands_until_it_has_stayed_away() {
        let params = kestrel_node::testing::empty_genesis().0.params;
        let well =
            Reading { harrowgate_reachable: true, log_reachable: true, ..Reading::default() };
        for (bad, key) in [
            (Reading { is_head_too_late: true, ..well }, EXPIRING),
            (Reading { stalled_for: Duration::from_secs(90), ..well }, LATE),
        ] {
            let (mut watch, start) = (PaymentWatch::default(), Instant::now());
            let mut has_problem = |second, reading| {
                let found =
                    watch.problems(reading, &params, None, start + Duration::from_secs(second));
                found.iter().any(|it| it.0 == key && it.1.is_some())
            };
            has_problem(0, &bad);
            assert!(!has_problem(1, &well), "one stall ends with its first good block");
            assert!(has_problem(5, &bad) && has_problem(6, &well) && has_problem(15, &well));
            assert!(!has_problem(16, &well));
            has_problem(17, &bad);
            assert!(!has_problem(18, &well));
        }
    }
}
