//! The calls that Kestrel's nodes make. Any replica serves them, and forwards writes to the leader.

use std::sync::Arc;

use kestrel_net::{CallError, Caller, Net, blocking};
use kestrel_protocol::{
    Denial, Submission,
    activation::Activate,
    holds::{Object, ProvingLate, ReportOrder},
    judge::GetSettledIds,
    ledger::{
        CheckArchived, CheckLegs, GetConfirmers, GetHead, GetReview, GetSettledAt, ShowSignedHead,
        Verdict,
    },
    order::MAX_SIZE_KEPT,
    parameter::Parameter,
    terms::{Handover, MAX_HANDOVERS},
    undone::KeepRefused,
};
use kestrel_raft::{Error, ReadTables, Replica};
use metrics::counter;
use tokio::sync::Mutex;

use crate::{
    extending,
    outages::Outages,
    participants::participant_of,
    reader::Reader,
    rules::{Command, Ledger, read_context, read_settled_ids, read_settlement},
};

pub fn serve(net: &Net, replica: &Replica<Ledger>, reader: &Arc<Reader>, outages: Outages) {
    let server =
        Server { replica: replica.clone(), outages: outages.into(), extending: Arc::default() };
    extending::serve(net, replica, server.extending.clone());
    let (this, asked) = (server.clone(), net.clone());
    net.handle(move |caller: Caller, call: Object| {
        this.clone().object(participant_of(&asked, &caller), call)
    });
    let (this, asked) = (server.clone(), net.clone());
    net.handle(move |caller: Caller, call: ReportOrder| {
        this.clone().report_order(participant_of(&asked, &caller), call)
    });
    let this = server.clone();
    net.handle(move |_: Caller, _: ProvingLate| this.clone().submit(Command::ProvingLate));
    let this = server.clone();
    net.handle(move |_: Caller, report: KeepRefused| this.clone().keep_refused(report));
    let (this, history) = (server.clone(), reader.clone());
    net.handle(move |_: Caller, GetSettledAt(id)| {
        let (replica, reader) = (this.replica.clone(), history.clone());
        async move {
            replica.barrier().await?;
            let read = move || reader.read_here(|it| read_settlement(id, it));
            let found = kestrel_cold::read_off_thread(read).await.map_err(unavailable)?;
            Ok(found.map(|found| found.settled_at_ms))
        }
    });
    let history = reader.clone();
    net.handle(move |_: Caller, CheckArchived(first)| {
        let reader = history.clone();
        async move {
            match reader.check_archived(first).await {
                Ok(next) => Ok(Ok(next)),
                Err(lost) if lost.is_loss() => Ok(Err(lost.to_string())),
                Err(away) => Err(unavailable(away)),
            }
        }
    });
    let (this, reader) = (server.clone(), reader.clone());
    net.handle(move |_: Caller, submission: Submission| {
        let (Server { replica, .. }, reader) = (this.clone(), reader.clone());
        async move {
            commit(&replica, &reader, submission).await.map_err(|failure| match failure {
                NoVerdict::Group(error) => error.into(),
                NoVerdict::Archive(error) => unavailable(error),
            })
        }
    });
    let this = server.clone();
    net.handle(move |_: Caller, _: GetHead| this.clone().read(|ledger, _| ledger.heartbeat()));
    let this = server.clone();
    net.handle(move |_: Caller, _: GetConfirmers| {
        this.clone().read(|ledger, _| ledger.confirmers().clone())
    });
    let this = server.clone();
    net.handle(move |_: Caller, call: GetSettledIds| {
        let replica = this.replica.clone();
        let read = move || read_settled_ids(call, &replica.view());
        async move { kestrel_cold::read_off_thread(read).await.map_err(unavailable) }
    });
    let this = server.clone();
    net.handle(move |_: Caller, _: GetReview| this.clone().read(|ledger, _| ledger.review()));
    let (this, asking) = (server.clone(), net.clone());
    net.handle(move |caller: Caller, call: ShowSignedHead| {
        this.clone().check_head(asking.clone(), caller, call)
    });
    let this = server.clone();
    net.handle(move |_: Caller, Activate { version }| {
        this.clone().submit(Command::activate(version))
    });
    net.handle(move |_: Caller, call: CheckLegs| server.clone().check_legs(call));
}

pub fn unavailable(error: kestrel_archive::Error) -> CallError {
    CallError::Unavailable(error.to_string())
}

#[derive(Clone)]
struct Server {
    replica: Replica<Ledger>,
    outages: Arc<Outages>,
    /// Held for each large extension until it has been applied.
    extending: Arc<Mutex<()>>,
}

impl Server {
    async fn read<T>(
        self,
        reader: impl FnOnce(&Ledger, &dyn ReadTables) -> T,
    ) -> Result<T, CallError> {
        self.replica.barrier().await?;
        Ok(self.replica.read(reader))
    }

    async fn submit(self, command: Command) -> Result<(), CallError> {
        Ok(self.replica.submit(command.into()).await.map(drop)?)
    }

    async fn check_head(
        self,
        net: Net,
        caller: Caller,
        call: ShowSignedHead,
    ) -> Result<(), CallError> {
        let params = self.clone().read(|it, _| it.schedule().newest().params.clone()).await?;
        let (chain_id, own) = (params.chain_id, params.ledger_key);
        let ShowSignedHead { signed, handovers } = call;
        if handovers.len() > MAX_HANDOVERS {
            return Err(CallError::Invalid(format!("a call may carry {MAX_HANDOVERS} handovers")));
        }
        let claimed = signed.claims().map(|(it, key)| (it.heartbeat, key.unwrap_or(own.into())));
        let Some((signed, key)) = claimed.filter(|it| signed.is_signed_by(chain_id, it.1)) else {
            return Err(CallError::Invalid("Harrowgate has not signed this update".into()));
        };
        // A key that has been replaced proves nothing, since it may have been stolen.
        let is_own = move || Handover::lead_to(chain_id, &handovers, own, key);
        if !self.replica.read(|ledger, _| ledger.skipped().reaches_back_to(signed.time_ms)) {
            self.outages.ask_others(&net, &self.replica).await;
        }
        let is_lost = |ledger: &Ledger, tables: &dyn ReadTables| {
            ledger.has_silently_lost(&signed, tables) || self.outages.contradict(&signed, ledger)
        };
        let is_lost =
            kestrel_cold::read(|| self.replica.read(is_lost)).await.map_err(unavailable)?;
        if !is_lost || !blocking(is_own).await {
            return Ok(());
        }
        let (witness, number) = (&*caller.name, signed.number);
        tracing::error!(witness, number, "committed history has been lost; closing for review");
        self.submit(Command::HeadLost(signed.recovery())).await
    }

    async fn confirming(&self, participant: Option<String>) -> Result<String, CallError> {
        let confirms = |ledger: &Ledger, _: &dyn ReadTables| {
            participant.filter(|name| ledger.confirmers().contains_key(name))
        };
        let problem = "only the verifier of a confirming participant may object";
        self.clone().read(confirms).await?.ok_or_else(|| CallError::Denied(problem.into()))
    }

    /// Every verifier sends the same, and only the first needs to be replicated.
    async fn report_order(
        self,
        participant: Option<String>,
        call: ReportOrder,
    ) -> Result<(), CallError> {
        let participant = self.confirming(participant).await?;
        if call.order.size() > MAX_SIZE_KEPT {
            return Err(CallError::Invalid(format!("an order may have {MAX_SIZE_KEPT} items")));
        }
        let _turn = self.extending.clone().lock_owned().await;
        if !self.replica.read(|ledger, _| ledger.awaits_lost_order()) {
            return Ok(());
        }
        self.submit(Command::ReportOrder { participant, call: call.into() }).await
    }

    /// Every rpc node of release 0.5.0 sends much the same, and only what is new needs to be replicated.
    async fn keep_refused(self, report: KeepRefused) -> Result<(), CallError> {
        let _turn = self.extending.clone().lock_owned().await;
        self.replica.barrier().await?;
        if !self.replica.read(|ledger, _| ledger.is_news(&report)) {
            return Ok(());
        }
        self.submit(Command::KeepRefused(report.into())).await
    }

    async fn object(self, participant: Option<String>, call: Object) -> Result<(), CallError> {
        let participant = self.confirming(participant).await?;
        tracing::warn!(participant, entry = call.entry.len, "a verifier objects to the hold list");
        self.submit(Command::Object { participant, call }).await
    }

    async fn check_legs(self, CheckLegs(legs): CheckLegs) -> Result<Option<Denial>, CallError> {
        let most = *Parameter::TxLegs.range().end();
        if legs.len() > most as usize {
            return Err(CallError::Invalid(format!("a transaction may make {most} legs")));
        }
        self.replica.barrier().await?;
        let check = || self.replica.read(|ledger, tables| ledger.check_legs(&legs, tables));
        kestrel_cold::read(check).await.map_err(unavailable)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum NoVerdict {
    #[error(transparent)]
    Group(#[from] Error),
    #[error(transparent)]
    Archive(#[from] kestrel_archive::Error),
}

/// Examines a submission beside the machine, and replicates it only if it passes and is new.
pub async fn commit(
    replica: &Replica<Ledger>,
    reader: &Reader,
    submission: Submission,
) -> Result<Verdict, NoVerdict> {
    let (header, submission) = (submission.header.clone(), Arc::new(submission));
    let examine = async || -> Result<_, NoVerdict> {
        let number = header.number;
        let look = |ledger: &Ledger, tables: &dyn ReadTables| {
            let next = (!ledger.has_committed(&header, tables)).then(|| ledger.context());
            (next, ledger.params_to_examine(number, tables))
        };
        let (next, params) = kestrel_cold::read(|| replica.read(look)).await?;
        let context = match next {
            Some(context) => context,
            None => (reader.read(None, move |tables| read_context(number, tables)).await?)
                .expect("each commit has a context"),
        };
        let (replica, submission) = (replica.clone(), submission.clone());
        let examine = move || {
            let examined = context.examine(&params, &submission)?;
            replica.read(|ledger, tables| {
                let is_new = !ledger.has_committed(&submission.header, tables);
                is_new.then(|| ledger.admit(examined, &submission.legs, tables)).transpose()
            })
        };
        Ok(kestrel_cold::read_off_thread(examine).await?)
    };
    // The machine checks that the validation context still stands, so only a rejection needs the
    // newest one.
    let in_touch = replica.status().borrow().in_touch;
    let examined = if in_touch && let Ok(examined) = examine().await? {
        Ok(examined)
    } else {
        replica.barrier().await?;
        examine().await?
    };
    let verdict = match examined {
        Err(rejection) => Verdict::Rejected(rejection),
        Ok(None) => Verdict::Committed,
        Ok(Some(admitted)) => {
            replica.submit(Command::Commit(admitted.into()).into()).await?.verdict()
        }
    };
    if let Verdict::Rejected(rejection) = &verdict {
        let reason: &str = rejection.into();
        counter!("kestrel_ledger_rejections_total", "reason" => reason).increment(1);
        tracing::info!(number = header.number, %rejection, "rejected a submission");
    }
    Ok(verdict)
}
