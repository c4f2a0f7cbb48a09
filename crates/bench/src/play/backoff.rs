//! How long a wallet waits before it sends shed bytes again.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::payer::GUIDES_PAUSE;
use crate::{history::WalletId, workload::Clients};

const MOST_DOUBLINGS: u16 = 3;

/// A patient wallet's pause doubles each time, and has jitter. That is drawn for the wallet and not for the
/// transaction, so that nonces which were shed together come back in order.
pub fn pause(clients: Clients, wallet: WalletId, times_shed: u16) -> Duration {
    if clients == Clients::Impatient {
        return GUIDES_PAUSE;
    }
    let doublings = times_shed.saturating_sub(1).min(MOST_DOUBLINGS);
    let mut rng = SmallRng::seed_from_u64(u64::from(wallet) << 16 | u64::from(times_shed));
    (GUIDES_PAUSE * (1 << doublings)).mul_f64(rng.random_range(0.5..1.5))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patient_wallets_pause_grows_to_a_limit_and_differs_from_the_others() {
        for (times_shed, mean_s) in [(1, 1.0), (2, 2.0), (4, 8.0), (100, 8.0)] {
            let pauses = (0..1_000).map(|wallet| pause(Clients::Patient, wallet, times_shed));
            let [least, most] =
                [pauses.clone().min(), pauses.max()].map(|it| it.unwrap().as_secs_f64() / mean_s);
            assert!((0.5..0.6).contains(&least) && (1.4..1.5).contains(&most));
        }
        assert_eq!(pause(Clients::Impatient, 0, 100), GUIDES_PAUSE);
    }
}
