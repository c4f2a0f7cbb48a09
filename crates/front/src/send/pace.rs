//! Slows down a client whose batches are mostly rejected.
//!
//! A rejected send costs its sender nothing, and this node a signature check. So the answer to a
//! request with many of them waits its turn in one line, and meanwhile keeps its part of the budget
//! for requests. That leaves a flood a fraction of a core, however many connections it has.

use std::time::Duration;

use kestrel_admission::{Budget, Caller, Reserve, Resource, Shape};
use kestrel_rpc_types::{
    error::{Error, Result, Shed},
    limits::{FREE_REJECTIONS, REJECTIONS_PER_S, SEND_TIME, SEND_UNIT_BYTES},
};

pub struct RejectionPace(Budget);

impl RejectionPace {
    pub fn new() -> Self {
        Self(Budget::new(Shape {
            name: "rejections",
            resource: Resource::Writes,
            capacity: 1,
            client_share: 1,
            reserve: Reserve::NONE,
            longest_wait: SEND_TIME,
        }))
    }

    /// Returns when a request may have its answers. Each comes with its send's length.
    pub async fn wait_after<T>(
        &self,
        caller: &Caller,
        answers: &[Result<T>],
        bytes: impl Iterator<Item = usize>,
    ) {
        let rejected = bytes.zip(answers).filter(|(_, it)| match it {
            Err(Error::Overloaded(_, why)) => *why == Shed::Unjudged,
            answer => matches!(answer, Err(Error::Rejected(_))),
        });
        let units = rejected.map(|(bytes, _)| bytes.div_ceil(SEND_UNIT_BYTES).max(1));
        let count = units.sum::<usize>().saturating_sub(FREE_REJECTIONS) as u32;
        if count > 0 {
            let _turn = self.0.take_patiently(caller, 1).await;
            tokio::time::sleep(Duration::from_secs(1) * count / REJECTIONS_PER_S).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;
    use kestrel_rpc_types::rejection::RejectionReason;

    fn answers(accepted: usize, rejected: usize) -> Vec<Result<()>> {
        let rejection = || Err(RejectionReason::Blob.because("").into());
        let accepted = std::iter::repeat_with(|| Ok(())).take(accepted);
        accepted.chain(std::iter::repeat_with(rejection).take(rejected)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn rejections_share_one_rate_and_a_few_mistakes_never_wait() {
        let (pace, start) = (RejectionPace::new(), Instant::now());
        let timed = async |answers: Vec<Result<()>>| {
            pace.wait_after(&Caller::default(), &answers, std::iter::repeat(2 * SEND_UNIT_BYTES))
                .await;
            start.elapsed().as_millis() / 100
        };
        let flood = || answers(0, FREE_REJECTIONS / 2 + REJECTIONS_PER_S as usize / 4);
        let requests = [flood(), flood(), answers(10_000, FREE_REJECTIONS / 2)];
        assert_eq!(join_all(requests.map(timed)).await, [5, 10, 0]);
    }
}
