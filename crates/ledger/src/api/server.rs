//! Puts the methods behind HTTP and WebSocket, and finds out who is calling.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{B256, map::B256Map};
use axum::{
    Router,
    extract::Request,
    http::{Extensions, header::AUTHORIZATION},
    middleware::map_request,
};
use jsonrpsee::{
    RpcModule,
    types::{ErrorObjectOwned, Params},
};
use kestrel_admission::jsonrpc;
use kestrel_net::{Net, blocking};
use kestrel_raft::{Replica, View};
use metrics::{Histogram, histogram};
use parking_lot::Mutex;
use serde_json::value::RawValue;
use strum::VariantArray;
use tokio::sync::Semaphore;

use super::{
    error::Error,
    fields::Fields,
    limits::{HISTORY_READERS, TRANSPORT},
    methods::{COMMIT, Change, NOTIFICATION, Read, SUBSCRIBE, UNSUBSCRIBE},
    shares::{Share, Shares},
    subscription,
    turns::{Turn, Turns},
    writer::Writer,
};
use crate::rules::{CommandError, GenesisConfig, Ledger, Numbering, Party, token_hash};

const TOKEN_MEMORY: Duration = Duration::from_millis(100);

pub type Answer = Result<Box<RawValue>, Error>;

/// The hash of a request's bearer token. A WebSocket keeps the one that it was opened with.
#[derive(Clone, Copy)]
pub struct Credential(pub B256);

/// What every method shares.
pub struct Api {
    pub replica: Replica<Ledger>,
    pub genesis_config: Arc<GenesisConfig>,
    pub writer: Writer,
    /// Tokens that were valid a moment ago, and when.
    recent_tokens: Mutex<B256Map<(Party, Instant)>>,
    shares: Shares,
    turns: Turns,
    history_readers: Semaphore,
}

pub fn router(net: &Net, replica: &Replica<Ledger>, genesis_config: &Arc<GenesisConfig>) -> Router {
    let api = Arc::new(Api {
        replica: replica.clone(),
        genesis_config: genesis_config.clone(),
        writer: Writer::spawn(net, replica),
        recent_tokens: Mutex::default(),
        shares: Shares::new(genesis_config),
        turns: Turns::default(),
        history_readers: Semaphore::new(HISTORY_READERS),
    });
    let mut module = RpcModule::from_arc(api.clone());
    for &method in Read::VARIANTS {
        register(&mut module, method.into(), true, move |api, credential, params| async move {
            api.read(method, credential, &params).await
        });
    }
    for &method in Change::VARIANTS {
        // Metrics are public, and a count of the operator's changes would announce each freeze.
        let is_timed = !method.allows(Party::Operator);
        register(&mut module, method.into(), is_timed, move |api, credential, params| async move {
            api.change(method, credential, &params).await
        });
    }
    register(&mut module, COMMIT, true, |api, credential, params| async move {
        api.commit(credential, &params).await
    });
    module
        .register_subscription(SUBSCRIBE, NOTIFICATION, UNSUBSCRIBE, subscription::serve)
        .expect("method names differ");
    jsonrpc::gated_router(module, TRANSPORT, net, COMMIT, api).layer(map_request(read_token))
}

fn register<F: Future<Output = Answer> + Send>(
    module: &mut RpcModule<Api>,
    name: &'static str,
    is_timed: bool,
    method: impl Fn(Arc<Api>, Credential, Params<'static>) -> F + Copy + Send + Sync + 'static,
) {
    let timer = match is_timed {
        true => histogram!("kestrel_ledger_call_seconds", "method" => name),
        false => Histogram::noop(),
    };
    let timed = move |params, api: Arc<Api>, extensions: Extensions| {
        let (timer, start) = (timer.clone(), Instant::now());
        async move {
            let credential = Credential::of(&extensions)?;
            let answer = api.share(credential).run(method(api.clone(), credential, params)).await;
            timer.record(start.elapsed());
            answer
        }
    };
    module.register_async_method(name, timed).expect("method names differ");
}

async fn read_token(mut request: Request) -> Request {
    let header = request.headers_mut().remove(AUTHORIZATION);
    let parts = header.as_ref().and_then(|value| value.to_str().ok()?.split_once(' '));
    if let Some((_, token)) = parts.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) {
        request.extensions_mut().insert(Credential(token_hash(token.trim())));
    }
    request
}

impl Credential {
    pub fn of(extensions: &Extensions) -> Result<Self, Error> {
        extensions.get().copied().ok_or(CommandError::Unauthenticated.into())
    }
}

impl jsonrpc::Gate for Api {
    type Pass = Option<Turn>;

    fn is_gated(method: &str) -> bool {
        Change::is_named(method)
    }

    async fn enter(
        &self,
        extensions: &Extensions,
        writes: usize,
    ) -> Result<Option<Turn>, ErrorObjectOwned> {
        match Credential::of(extensions).and_then(|credential| self.likely_party(credential)) {
            Ok(Party::Bank(bank)) => Ok(Some(self.turns.take(bank, writes).await?)),
            _ => Ok(None),
        }
    }
}

impl Api {
    /// The token's party as this replica has it, which may be out of date.
    pub fn party(&self, credential: Credential) -> Result<Party, Error> {
        self.replica.read(|ledger, _| match ledger.authenticate(credential.0) {
            Some(Party::Bank(_)) if ledger.is_closed() => Err(CommandError::ClosedForReview.into()),
            party => party.ok_or(CommandError::Unauthenticated.into()),
        })
    }

    /// As [`Api::party`], but it seldom waits for the machine. Only for sharing out the replica,
    /// and for writes, whose tokens the machine checks again.
    pub fn likely_party(&self, credential: Credential) -> Result<Party, Error> {
        let recent = self.recent_tokens.lock().get(&credential.0).copied();
        if let Some((party, _)) = recent.filter(|(_, seen)| seen.elapsed() < TOKEN_MEMORY) {
            return Ok(party);
        }
        let party = self.party(credential)?;
        self.recent_tokens.lock().insert(credential.0, (party, Instant::now()));
        Ok(party)
    }

    pub fn share(&self, credential: Credential) -> &Share {
        self.shares.of(self.likely_party(credential).ok())
    }

    /// Catches up with every acknowledged write, and then checks the token.
    pub async fn admit(
        &self,
        credential: Credential,
        allows: impl Fn(Party) -> bool,
    ) -> Result<Party, Error> {
        self.replica.barrier().await?;
        let party = self.party(credential)?;
        allows(party).then_some(party).ok_or(CommandError::Forbidden.into())
    }

    /// How `party`'s updates are numbered, and the place of the one that `field` names, if any.
    pub fn resume(
        &self,
        party: Party,
        fields: &mut Fields,
        field: &'static str,
    ) -> Result<(Numbering, u64), Error> {
        let number = fields.optional(field, Fields::number)?.unwrap_or(0);
        let numbering = self.replica.read(|ledger, _| ledger.numbering(party));
        let place = numbering.place(number).map_err(|undone| Error::Undone { field, undone })?;
        Ok((numbering, place))
    }

    /// Runs a read that may take long, a few at a time and without holding up the machine.
    pub async fn history<T: Send + 'static>(
        &self,
        caller: Party,
        reader: impl FnOnce(&View, &GenesisConfig) -> T + Send + 'static,
    ) -> T {
        let _callers_turn = self.shares.of(Some(caller)).history_readers.acquire().await;
        let _turn = self.history_readers.acquire().await;
        let (view, genesis_config) = (self.replica.view(), self.genesis_config.clone());
        blocking(move || reader(&view, &genesis_config)).await
    }
}
