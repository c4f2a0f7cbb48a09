//! A prover whose proofs a fault can slow down, for benchmarks and tests.

use std::time::Duration;

use kestrel_faults::Injector;
use kestrel_protocol::proving::{Proofs, Prove};

use crate::{ProofSystem, StandIn};

pub struct Slowed {
    pub stand_in: StandIn,
    pub injector: Injector,
}

impl ProofSystem for Slowed {
    async fn prove(&self, job: &Prove) -> Proofs {
        let usual = Duration::from_millis(self.stand_in.latency_ms(job.header.hash()));
        self.injector.take_a_proofs_time(usual).await;
        self.stand_in.sign_all(job)
    }
}
