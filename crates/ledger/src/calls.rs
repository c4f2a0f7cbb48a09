//! The calls that Kestrel's nodes make. Any replica serves them, and forwards writes to the leader.

use std::sync::Arc;

use kestrel_net::{CallError, Caller, Net, blocking};
use kestrel_protocol::{
    Denial, SecretKey, Submission, TxLegs,
    ledger::{
        CheckLegs, GetConfirmers, GetHead, Hold, HoldAnswer, MAX_HOLD_BATCH, Screen, Verdict,
    },
};
use kestrel_raft::{Error, ReadTables, Replica};
use metrics::counter;

use crate::rules::{Command, GenesisConfig, Ledger, Reply, sign_denials};

pub fn serve(
    net: &Net,
    replica: &Replica<Ledger>,
    genesis_config: &Arc<GenesisConfig>,
    key: SecretKey,
) {
    let server = Server {
        replica: replica.clone(),
        genesis_config: genesis_config.clone(),
        key: Arc::new(key),
    };
    let this = server.clone();
    net.handle(move |_: Caller, hold: Hold| this.clone().hold(hold));
    let this = server.clone();
    net.handle(move |_: Caller, screen: Screen| this.clone().screen(screen));
    let this = server.clone();
    net.handle(move |_: Caller, submission: Submission| {
        let Server { replica, genesis_config, .. } = this.clone();
        async move { Ok(commit(&replica, genesis_config, submission).await?) }
    });
    let this = server.clone();
    net.handle(move |_: Caller, _: GetHead| this.clone().read(|ledger, _| ledger.heartbeat()));
    let this = server.clone();
    net.handle(move |_: Caller, _: GetConfirmers| {
        this.clone().read(|ledger, _| ledger.confirmers().clone())
    });
    net.handle(move |_: Caller, CheckLegs(legs)| {
        let this = server.clone();
        async move {
            check_batch(legs.len())?;
            this.read(|ledger, tables| Some(ledger.test_legs(&legs, tables).err()?.1)).await
        }
    });
}

#[derive(Clone)]
struct Server {
    replica: Replica<Ledger>,
    genesis_config: Arc<GenesisConfig>,
    key: Arc<SecretKey>,
}

impl Server {
    async fn read<T>(
        self,
        reader: impl FnOnce(&Ledger, &dyn ReadTables) -> T,
    ) -> Result<T, CallError> {
        self.replica.barrier().await?;
        Ok(self.replica.read(reader))
    }

    async fn hold(self, hold: Hold) -> Result<Vec<HoldAnswer>, CallError> {
        check_batch(hold.txs.len())?;
        self.decide(hold.txs.clone(), Command::Hold(hold)).await
    }

    async fn screen(self, Screen(txs): Screen) -> Result<Vec<Denial>, CallError> {
        check_batch(txs.len())?;
        let replica = self.replica.clone();
        let txs =
            blocking(move || replica.read(|ledger, tables| ledger.suspects(txs, tables))).await;
        if txs.is_empty() {
            return Ok(Vec::new());
        }
        let answers = self.decide(txs.clone(), Command::Screen(txs)).await?;
        Ok(answers.into_iter().filter_map(HoldAnswer::into_denial).collect())
    }

    /// Replicates a hold or a screen of `txs`, and signs its denials.
    async fn decide(
        self,
        txs: Vec<TxLegs>,
        command: Command,
    ) -> Result<Vec<HoldAnswer>, CallError> {
        let Reply::Hold(decisions) = self.replica.submit(command).await? else {
            unreachable!("a command's reply is of its own kind");
        };
        let chain_id = self.genesis_config.params().chain_id;
        Ok(blocking(move || sign_denials(chain_id, &txs, decisions, &self.key)).await)
    }
}

fn check_batch(length: usize) -> Result<(), CallError> {
    if length > MAX_HOLD_BATCH {
        return Err(CallError::Invalid(format!("a call may carry {MAX_HOLD_BATCH} items")));
    }
    Ok(())
}

/// Examines a submission beside the machine, and replicates it only if it passes and is new.
pub async fn commit(
    replica: &Replica<Ledger>,
    genesis_config: Arc<GenesisConfig>,
    submission: Submission,
) -> Result<Verdict, Error> {
    let (header, submission) = (submission.header.clone(), Arc::new(submission));
    let examine = || {
        let context = replica.read(|ledger, tables| ledger.context_for(&header, tables));
        let (genesis_config, submission) = (genesis_config.clone(), submission.clone());
        blocking(move || context.examine(genesis_config.params(), Submission::clone(&submission)))
    };
    // The machine checks that the validation context still stands, so only a rejection needs the
    // newest one.
    let in_touch = replica.status().borrow().in_touch;
    let examined = if in_touch && let Ok(examined) = examine().await {
        Ok(examined)
    } else {
        replica.barrier().await?;
        examine().await
    };
    let verdict = match examined {
        Err(rejection) => Verdict::Rejected(rejection),
        Ok(_) if replica.read(|ledger, tables| ledger.has_committed(&header, tables)) => {
            Verdict::Committed
        }
        Ok(examined) => match replica.submit(Command::Commit(Box::new(examined))).await? {
            Reply::Commit(verdict) => verdict,
            _ => unreachable!("a command's reply is of its own kind"),
        },
    };
    if let Verdict::Rejected(rejection) = &verdict {
        let reason: &str = rejection.into();
        counter!("kestrel_ledger_rejections_total", "reason" => reason).increment(1);
        tracing::info!(number = header.number, %rejection, "rejected a submission");
    }
    Ok(verdict)
}
