//! Where every read, subscription and send of a private chain meets the [rights](kestrel_access).
//!
//! Rights are read at the head. Whatever rests on one, or on the lack of one, first waits for a check of
//! Harrowgate's head, so a node that lags honours no right that has ended. A wallet's questions about
//! itself rest on none. An answer may show a later block than that head, so the rights are read again
//! before it leaves.

mod hiding;
mod pushing;
mod sending;

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use kestrel_access::{Class, Query, Rights, Ruling, Sent, Sight, class_of};
use kestrel_admission::jsonrpc::{Answer, Encoded};
use kestrel_node::{Health, problems::LAPSED};
use kestrel_protocol::TxHash;
use kestrel_rpc_types::{
    error::{Error, Result},
    methods::{POLL, filter_id},
};
use kestrel_view::{
    read::{blocks::Blocks, index::FoundTx},
    workers::off_thread,
};

use self::hiding::{Nulls, veiled};
pub(super) use self::pushing::subscribe;
use super::{Api, Args, Methods, Need, Params, Reads, Shared, Table, kestrel::pipeline};

const PIPELINE_INTERVAL: Duration = Duration::from_millis(250);
const RECHECK_AFTER: Duration = Duration::from_millis(250);
const LOST: &str = "this token has just lost the right to see this";

pub fn register(methods: &mut Methods) {
    if !methods.shared.is_private {
        return;
    }
    methods.add(
        "kestrel_getAccess",
        |_| Need::Newest,
        async |api, params| {
            let address = Args::new(&params).required("address")?;
            Ok(api.with_rights(|rights| rights.standing(address)))
        },
    );
    methods.add(
        "kestrel_getRights",
        |_| Need::Newest,
        async |api, _| {
            let shared = api.shared.clone();
            api.work(move |_: &Blocks| Ok(shared.with_rights(|rights| rights.list()))).await
        },
    );
}

impl Reads {
    /// `kestrel status` has no token, so on a private chain it finds the pipeline at the ops port, and
    /// there too what a recovery has left to do.
    pub async fn report_pipeline(&self, health: &Health) -> ! {
        let api = self.shared.serving(Default::default());
        if !api.is_private {
            std::future::pending().await
        }
        let mut looked_at = None;
        loop {
            health.set("pipeline", pipeline(&api));
            let (edition, shared) = (Some(api.edition()), api.shared.clone());
            let look = move || Ok(shared.with_rights(|rights| rights.left_to_renew()));
            if looked_at != edition
                && let Ok(left) = off_thread(look).await
            {
                health.set(LAPSED, left);
                looked_at = edition;
            }
            kestrel_net::next_tick(PIPELINE_INTERVAL).await;
        }
    }
}

/// The head's number and the recovery. No right changes unless these do.
type Edition = (u64, u64);

impl Shared {
    fn with_rights<T>(&self, read: impl FnOnce(Rights) -> T) -> T {
        let view = self.blocks.view();
        read(Rights { state: &*view.head().block, recovery: self.sync.data.ledger_forced_s() })
    }

    fn edition(&self) -> Edition {
        (self.blocks.head_number(), self.sync.data.ledger_forced_s())
    }
}

impl Api {
    fn with_sight<T>(&self, read: impl FnOnce(&Sight) -> T) -> T {
        self.with_rights(|rights| read(&Sight::new(rights, self.request.viewer)))
    }

    /// Waits until the head has every change of rights. The method that follows shares the check.
    async fn with_current_rights(&self) -> Result<Arc<Self>> {
        let mut point = self.request.point;
        point.head_check.get_or_insert_with(|| self.head_check.ask());
        let api = self.shared.serving(self.request.reading_from(point));
        api.await_head(|| Need::Newest).await.map(|()| api)
    }

    /// For news from the log, which may be later than a change of rights that the head still lacks.
    /// The subscription's guard then judges by a head that has it. This waits through an outage, since a
    /// node that is behind ends its subscriptions by itself.
    pub(super) async fn await_rights_for_news(&self) {
        let sees_others = |rights: Rights| {
            let is_bank = self.request.viewer.is_some_and(|it| rights.bank_state(it).is_some());
            is_bank || Sight::new(rights, self.request.viewer).is_auditor()
        };
        if self.is_private && self.with_rights(sees_others) {
            let anew = || self.shared.serving(self.request.caller().clone().into());
            while Box::pin(anew().with_current_rights()).await.is_err() {
                tokio::time::sleep(RECHECK_AFTER).await;
            }
        }
    }

    async fn sender_of(&self, hash: TxHash) -> Result<Option<Sent>> {
        let sent = |found: FoundTx| {
            let (sender, time_s) = match found {
                FoundTx::Open(open) => (open.tx.sender, open.tx.timestamp_ms / 1_000),
                FoundTx::Final(block, at) => (block.outcome(at)?.sender, block.header().timestamp),
            };
            Ok(Sent { sender, time_s })
        };
        self.statuses.find_tx(&self.request, hash, sent).await
    }
}

/// One call, and what it is about.
struct Asked {
    params: Params,
    /// Its error is given only to a caller that is no auditor, since the method will name the flaw too.
    query: Result<Query>,
    hash: Option<TxHash>,
}

impl Asked {
    async fn new(api: &Api, class: Class, mut params: Params) -> Self {
        let mut hash = None;
        let query = match Query::of_call(class, &mut params, api.request.viewer.unwrap_or_default())
        {
            Ok(Query::Hash(it)) => api.sender_of(*hash.insert(it)).await.map(Query::Sender),
            Ok(Query::Installed) => api.filters.query(&params),
            query => query,
        };
        Self { params, query, hash }
    }

    fn is_allowed(&self, sight: &Sight) -> bool {
        self.query.as_ref().is_ok_and(|query| sight.rule(query) == Ruling::Allowed)
    }
}

pub(super) async fn answer(
    api: Arc<Api>,
    table: Arc<Table>,
    method: &'static str,
    calls: Vec<Params>,
) -> Vec<Answer<Encoded>> {
    let (class, count) = (class_of(method), calls.len());
    let answers = match class {
        Class::AnyToken => return table[method](api, calls).await,
        _ => Box::pin(answer_by_rights(api, &table, (method, class), calls)).await,
    };
    answers.unwrap_or_else(|error| vec![Err(error.into()); count])
}

async fn answer_by_rights(
    mut api: Arc<Api>,
    table: &Table,
    (method, class): (&'static str, Class),
    calls: Vec<Params>,
) -> Result<Vec<Answer<Encoded>>> {
    let is_auditor = |api: &Api| api.with_sight(|sight| sight.is_auditor());
    // A new auditor must not take a redacted block for the whole.
    let mut is_current =
        matches!(class, Class::Redacted(_) | Class::Withdrawal) || is_auditor(&api);
    if is_current {
        api = api.with_current_rights().await?;
    }
    let mut asked = Vec::new();
    if !is_auditor(&api) {
        asked = join_all(calls.iter().map(|it| Asked::new(&api, class, it.clone()))).await;
        let needs_rights = |sight: &Sight| {
            !asked.iter().all(|it| it.is_allowed(sight)) || sight.has_used_a_right()
        };
        if !is_current && api.with_sight(needs_rights) {
            (api, is_current) = (api.with_current_rights().await?, true);
        }
    }
    let edition = api.edition();
    if asked.is_empty() || (is_current && is_auditor(&api)) {
        let lost = || Error::Forbidden(LOST);
        is_auditor(&api).then_some(()).ok_or_else(lost)?;
        let answers = table[method](api.clone(), calls.clone()).await;
        if api.edition() != edition && !is_auditor(&api) {
            calls.iter().for_each(|call| withhold(&api, method, call));
            return Err(lost());
        }
        return Ok(answers);
    }
    drop(calls);

    let rule = |it: &Asked| it.query.as_ref().ok().map(|query| api.with_sight(|s| s.rule(query)));
    let rulings = Vec::from_iter(asked.iter().map(rule));
    let allowed = asked.iter().zip(&rulings).filter(|(_, it)| **it == Some(Ruling::Allowed));
    let allowed = Vec::from_iter(allowed.map(|(it, _)| it.params.clone()));
    let (redaction, mut results) = (class.redaction(), Vec::new().into_iter());
    if !allowed.is_empty() {
        results = table[redaction.source(method)](api.clone(), allowed).await.into_iter();
    }
    let (has_moved, nulls) = (api.edition() != edition, &Nulls::of(&api));
    let answers = asked.into_iter().zip(rulings).map(|(asked, mut ruling)| {
        let result = (ruling == Some(Ruling::Allowed)).then(|| results.next()).flatten();
        if result.is_some() && has_moved {
            ruling = rule(&asked);
        }
        let api = &api;
        async move {
            match (asked.query, asked.hash) {
                (Err(error), Some(_)) => return Err(veiled(error.into())),
                (query, _) => drop(query?),
            }
            match (ruling, result) {
                (Some(Ruling::Allowed), Some(result)) if class == Class::Withdrawal => {
                    Box::pin(nulls.unless_own_withdrawal(result)).await.map_err(veiled)
                }
                (Some(Ruling::Allowed), Some(result)) => {
                    result.map(|it| redaction.apply(it.get()).map_or(it, Encoded::from))
                }
                (Some(Ruling::Forbidden(why)), result) => {
                    result.inspect(|_| withhold(api, method, &asked.params));
                    Err(Error::Forbidden(why).into())
                }
                _ => Box::pin(nulls.give(asked.hash)).await.map_err(veiled),
            }
        }
    });
    Ok(join_all(Vec::from_iter(answers)).await)
}

/// A poll whose answer is dropped has moved its filter on, so that must end.
fn withhold(api: &Api, method: &str, call: &Params) {
    if let (POLL, Ok(id)) = (method, filter_id(call)) {
        api.filters.end(id);
    }
}
