//! P13: on a chain with a limit on the time to settle, a transaction is final in time or never.

use std::time::Duration;

use super::{Promise::P13, findings::Findings};
use crate::history::{DeadlineHeard, Fate, History, Time, TimeLimit};

/// How far the log's clock may run ahead of the generator's.
const CLOCK_SKEW_MS: u64 = 1_000;

pub(super) fn is_kept(history: &History, fates: &[Fate], found: &mut Findings) {
    let Some(TimeLimit { within_ms, .. }) = history.setting.time_limit else { return };
    let committed_ms = |fate: &Fate| {
        let Fate::Finalized { block, .. } = fate else { return None };
        let number = history.blocks[*block as usize].number;
        Some(history.expiries.committed_ms.get(&number).copied().unwrap_or(u64::MAX))
    };
    for &DeadlineHeard { tx, final_by_ms, expired } in &history.expiries.heard {
        let Some(at_ms) = committed_ms(&fates[tx as usize]) else { continue };
        let which = || format!("{} at {at_ms}, after {final_by_ms:?}", history.tx(tx).hash);
        found.require(expired.is_none(), P13, "nothing is final once it is `expired`", which);
        let is_in_time = final_by_ms.is_none_or(|by_ms| at_ms <= by_ms);
        found.require(is_in_time, P13, "nothing is final after its finalBy", which);
    }
    // Most wallets never ask for a status.
    for (tx, fate) in history.txs.iter().zip(fates) {
        let Some((at_ms, accepted)) = committed_ms(fate).zip(tx.accepted_at()) else { continue };
        let is_in_time = at_ms <= accepted.ms() + within_ms + CLOCK_SKEW_MS;
        let rule = "nothing is final later than the limit after its acceptance";
        found.require(is_in_time, P13, rule, || format!("{} at {at_ms}", tx.hash));
    }
    pays_again(history, fates, Duration::from_millis(within_ms), found);
}

/// A workload goes on for some time after its last fault.
fn pays_again(history: &History, fates: &[Fate], within: Duration, found: &mut Findings) {
    let last = |is_wanted: fn(&Fate) -> bool| {
        let txs = history.txs.iter().zip(fates).filter(|(_, fate)| is_wanted(fate));
        txs.map(|(tx, _)| tx.scheduled).max().unwrap_or(Time::MIN)
    };
    let unpaid = last(|_| true) - last(|fate| matches!(fate, Fate::Finalized { .. }));
    found.require(unpaid <= within, P13, "the chain pays again once faults stop", || {
        format!("nothing that was sent in the last {unpaid:.0?} became final")
    });
}

#[cfg(test)]
mod tests {
    use super::{
        super::tests::{BAD_LEG, BEHIND, NATIVE, at, check, honest},
        *,
    };

    /// The rules that are broken once `doctor` has changed a run that kept a limit of 2 s.
    fn broken(doctor: impl FnOnce(&mut History)) -> Vec<&'static str> {
        let mut history = honest();
        history.setting.time_limit = Some(TimeLimit { within_ms: 2_000, updates_before: 0 });
        history.expiries.committed_ms = [(1, 990), (2, 1_990)].into();
        history.expiries.heard = vec![
            DeadlineHeard { tx: NATIVE, final_by_ms: Some(2_100), expired: None },
            DeadlineHeard { tx: BAD_LEG, final_by_ms: Some(1_000), expired: Some(at(1_100)) },
        ];
        doctor(&mut history);
        Vec::from_iter(check(&history).iter().filter(|it| it.promise == P13).map(|it| it.rule))
    }

    #[test]
    fn each_breach_of_a_deadline_is_caught() {
        assert_eq!(broken(|_| ()), [""; 0]);
        let late = |ms| move |it: &mut History| _ = it.expiries.committed_ms.insert(1, ms);
        assert_eq!(broken(late(2_100)), [""; 0]);
        assert_eq!(broken(late(2_101)), ["nothing is final after its finalBy"]);
        let unasked = broken(|it| {
            it.expiries.heard.clear();
            late(3_200)(it);
        });
        assert_eq!(unasked, ["nothing is final later than the limit after its acceptance"]);
        let called_expired = broken(|it| it.expiries.heard[0].expired = Some(at(500)));
        assert_eq!(called_expired, ["nothing is final once it is `expired`"]);
        let stuck = broken(|it| it.txs[BEHIND as usize].scheduled = at(2_200));
        assert_eq!(stuck, ["the chain pays again once faults stop"]);
    }
}
