//! Takes sends gradually after payments have expired.
//!
//! Wallets resend all that was shed as soon as the node takes sends again. If the verifiers cannot confirm
//! that much in time, it expires too, and so on for good. Their lag shows only a proof later, so until
//! then the node goes by what they managed before. See `journal/a-sweep-of-outages.md`.

use std::time::Duration;

use kestrel_protocol::Params;

/// So few cost a verifier no time.
const LEAST_OPEN: f64 = 4_096.0;
/// The first limit, over the usual number. It leaves room for the usual load's own ups and downs.
const FIRST_SHARE: f64 = 1.25;
/// The limit ends once it has grown to this many times the first.
const LAST_SHARE: f64 = 8.0;
/// What it grows by in the time that a payment takes, which is also how late a lag shows.
const GROWTH: f64 = 1.0 / 3.0;
/// Verifiers keep up while a proved block waits for less than the slack over this.
const LAGS_IN_SLACK: u32 = 4;

#[derive(Default)]
pub struct SlowStart {
    /// The transactions that were open at the last timely commit with no limit.
    usual: Option<usize>,
    /// The limit, over the first one.
    share: Option<f64>,
    is_expiring: bool,
}

pub struct Commit {
    pub open: usize,
    /// How long the block had been proved, and how long ago its parent committed.
    pub proved_for: Duration,
    pub since_last: Duration,
}

impl SlowStart {
    pub fn set_expired_backlog(&mut self, has_one: bool) {
        self.is_expiring = has_one;
        if has_one {
            self.share = Some(1.0);
        }
    }

    pub fn on_commit(&mut self, commit: Commit, params: &Params, within_ms: Option<u64>) {
        let Some(within_ms) = within_ms else { return *self = Self::default() };
        let slack = Duration::from_millis(within_ms.saturating_sub(params.floor_ms()));
        if self.is_expiring || commit.proved_for > slack / LAGS_IN_SLACK {
            return;
        }
        let Some(share) = self.share else { return self.usual = Some(commit.open) };
        // The empty blocks of a long stall commit all at once, so it grows by time and not by blocks.
        let passed = commit.since_last.min(Duration::from_millis(params.block_interval_ms));
        let growth = GROWTH * passed.div_duration_f64(Duration::from_millis(params.floor_ms()));
        self.share = Some(share * (1.0 + growth)).filter(|it| *it < LAST_SHARE);
    }

    /// How many transactions may be open. While there is an expired backlog no new send is taken anyway,
    /// and a resend must get as far as its answer. A node that has just started knows no usual number.
    pub fn most_open(&self) -> Option<usize> {
        let share = self.share.filter(|_| !self.is_expiring)?;
        Some((share * (FIRST_SHARE * self.usual? as f64).max(LEAST_OPEN)) as usize)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const RATE: u64 = 2_000;
    const STALL_S: std::ops::Range<u64> = 40..130;

    /// Plays seconds, with a block in each, and wallets that resend all that is shed. The verifier can
    /// confirm `capacity` a second. Gives what the wallets still wait to send, and the last expiry.
    fn play(proof_s: u64, within_s: u64, capacity: u64, is_heeded: bool) -> (u64, u64) {
        let mut params = kestrel_node::testing::empty_genesis().0.params;
        (params.block_interval_ms, params.proof_ms) = (1_000, (0, proof_s * 1_000));
        let (mut start, mut blocks) = (SlowStart::default(), VecDeque::<(u64, u64)>::new());
        let (mut waiting, mut verified, mut expired_s, mut moved_s) = (0, 0, 0, 0);
        for now_s in 0..900 {
            let open = |blocks: &VecDeque<(u64, u64)>| blocks.iter().map(|it| it.1).sum::<u64>();
            let has_expired = blocks.iter().any(|it| it.1 > 0 && it.0 + within_s < now_s);
            start.set_expired_backlog(has_expired);
            let most = start.most_open().filter(|_| is_heeded).map_or(u64::MAX, |it| it as u64);
            let room = if has_expired { 0 } else { most.saturating_sub(open(&blocks)) };
            let taken = room.min(waiting + RATE);
            waiting = waiting + RATE - taken;
            blocks.push_back((now_s, taken));
            verified = open(&blocks).min(verified + capacity);
            while let Some(&(cut_s, count)) = blocks.front()
                && (cut_s + proof_s <= now_s && count <= verified && !STALL_S.contains(&now_s))
            {
                (verified, _) = (verified - count, blocks.pop_front());
                if count > 0 && cut_s + within_s < now_s {
                    expired_s = now_s;
                }
                let proved_for = Duration::from_secs(now_s - cut_s - proof_s);
                let since_last =
                    Duration::from_secs(now_s - std::mem::replace(&mut moved_s, now_s));
                let commit = Commit { open: open(&blocks) as usize, proved_for, since_last };
                start.on_commit(commit, &params, Some(within_s * 1_000));
            }
        }
        (waiting, expired_s)
    }

    #[test]
    fn a_flood_of_resends_drains_and_none_expires_however_little_the_verifier_can_spare() {
        for (proof_s, within_s) in [(5, 20), (15, 40)] {
            for capacity in [RATE * 5 / 4, RATE * 3 / 2] {
                assert_eq!(play(proof_s, within_s, capacity, true), (0, STALL_S.end), "{capacity}");
                assert!(play(proof_s, within_s, capacity, false).1 > STALL_S.end, "{capacity}");
            }
        }
    }
}
