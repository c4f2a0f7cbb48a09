//! The stand-in as a prover's process runs it: under the key and the proof time of each block.

use std::{sync::Arc, time::Duration};

use kestrel_net::Net;
use kestrel_protocol::jobs::{Job, Proofs};
use kestrel_protocol::terms::{DeriveProverKey, GetProverTerms};
use kestrel_protocol::{Role, SecretKey};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{ProofSystem, StandIn};

/// A proof is held up for no longer than this from its start, if Harrowgate does not answer.
const LONGEST_HOLD_UP: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub struct LiveStandIn {
    net: Net,
    stand_in: Arc<Mutex<StandIn>>,
    /// How many jobs have begun, and how many had when the last answer of Harrowgate was asked for.
    begun: watch::Sender<u64>,
    answered: watch::Receiver<u64>,
}

impl LiveStandIn {
    /// `key` is that of genesis.
    pub fn serve(net: &Net, stand_in: StandIn, key: SecretKey) -> Self {
        net.handle(move |_, DeriveProverKey { salt }| {
            std::future::ready(Ok(key.derive(Some(salt)).public()))
        });
        let ((begun, mut asked), (answer, answered)) = (watch::channel(0), watch::channel(0));
        let (ledger, stand_in) = (net.group(Role::Ledger), Arc::new(Mutex::new(stand_in)));
        let taught = stand_in.clone();
        // An answer may take longer than a proof, so the call outlives the job that wanted it.
        net.spawn(async move {
            while asked.changed().await.is_ok() {
                let jobs = *asked.borrow_and_update();
                if let Ok(terms) = ledger.call_patiently(&GetProverTerms {}).await {
                    taught.lock().set_terms(terms);
                    answer.send_replace(jobs);
                } else {
                    asked.mark_changed();
                    sleep(RETRY_PAUSE).await;
                }
            }
        });
        Self { net: net.clone(), stand_in, begun, answered }
    }

    /// A block opens after every amendment that it has, so one answer is enough for a whole job.
    async fn learn_terms(&self) {
        self.begun.send_modify(|jobs| *jobs += 1);
        let job = *self.begun.borrow();
        self.answered.clone().wait_for(|jobs| *jobs >= job).await.ok();
    }
}

impl ProofSystem for LiveStandIn {
    /// Without Harrowgate it goes by what it last heard. Builders discard a proof under an old key.
    async fn prove(&self, job: &Job) -> Proofs {
        let usual = || Duration::from_millis(self.stand_in.lock().latency_ms(&job.header));
        let began = Instant::now();
        tokio::select! {
            () = self.learn_terms() => {}
            () = sleep_until(began + usual().max(LONGEST_HOLD_UP)) => {}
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
