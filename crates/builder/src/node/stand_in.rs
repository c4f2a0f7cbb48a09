//! The stand-in as a prover's process runs it: under the key and the proof time of each block.

use std::time::Duration;

use kestrel_net::Net;
use kestrel_protocol::jobs::{Job, Proofs};
use kestrel_protocol::terms::{DeriveProverKey, GetProverTerms};
use kestrel_protocol::{Role, SecretKey};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{ProofSystem, StandIn};

/// A proof is held up for no longer than this from its start, if Harrowgate does not answer.
const CALL_LIMIT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub struct LiveStandIn {
    net: Net,
    stand_in: Mutex<StandIn>,
}

impl LiveStandIn {
    /// `key` is that of genesis.
    pub fn serve(net: &Net, stand_in: StandIn, key: SecretKey) -> Self {
        net.handle(move |_, DeriveProverKey { salt }| {
            std::future::ready(Ok(key.derive(Some(salt)).public()))
        });
        Self { net: net.clone(), stand_in: stand_in.into() }
    }

    /// A block opens after every amendment that it has, so one answer is enough for a whole job.
    async fn learn_terms(&self) {
        let ledger = self.net.group(Role::Ledger);
        loop {
            match ledger.call(&GetProverTerms {}, CALL_LIMIT).await {
                Ok(terms) => return self.stand_in.lock().set_terms(terms),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }
}

impl ProofSystem for LiveStandIn {
    /// Without Harrowgate it goes by what it last heard. Builders discard a proof under an old key.
    async fn prove(&self, job: &Job) -> Proofs {
        let usual = || Duration::from_millis(self.stand_in.lock().latency_ms(&job.header));
        let began = Instant::now();
        tokio::select! {
            () = self.learn_terms() => {}
            () = sleep_until(began + usual().max(CALL_LIMIT)) => {}
        }
        match self.net.injector() {
            Some(injector) => {
                injector.take_a_proofs_time(usual().saturating_sub(began.elapsed())).await
            }
            None => sleep_until(began + usual()).await,
        }
        self.stand_in.lock().sign_all(job)
    }
}
