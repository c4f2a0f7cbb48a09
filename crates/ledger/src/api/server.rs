//! Puts the methods behind HTTP and WebSocket, and finds out who is calling.

use std::{ops::Deref, sync::Arc, time::Instant};

use alloy_primitives::B256;
use futures::{FutureExt, future::BoxFuture};
use jsonrpsee::types::{ErrorObjectOwned, Params};
use kestrel_admission::{
    Budget, Caller, Client, Request,
    jsonrpc::{Methods, Service, Tokens},
};
use kestrel_net::{Beat, Net};
use kestrel_node::Node;
use kestrel_raft::{ReadTables, Replica};
use metrics::{Histogram, histogram};
use serde_json::value::RawValue;
use strum::VariantArray;

use super::{
    error::Error,
    fields::Fields,
    limits::{
        ALLOCATION_BYTES, ARCHIVE_READERS, ARCHIVE_WAITERS, CALLS, HISTORY_READERS, LONGEST_WAIT,
        OLD_UPDATES, SUBSCRIPTIONS, TRANSPORT, WRITES,
    },
    methods::{ACTIVATE, COMMIT, Change, Read, UPDATES},
    recent::Recent,
    spent::Spent,
    subscription,
    writer::Writer,
};
use crate::{
    backup::Uploads,
    reader::{Reader, Turns},
    rules::{CommandError, GenesisConfig, Ledger, Party, Registry, token_hash},
    service_keys::ServiceKeys,
};

pub type Answer = Result<Box<RawValue>, Error>;

/// The hash of a request's bearer token. A WebSocket keeps the one that it was opened with.
#[derive(Clone, Copy)]
pub struct Credential(pub B256);

/// Whose a token is.
#[derive(Clone, Copy)]
pub struct Holder {
    pub party: Party,
    pub may_write: bool,
    /// The ledger did, when this was read.
    pub awaits_activation: bool,
}

impl Holder {
    pub fn of(Credential(hash): Credential, ledger: &Ledger) -> Result<Self, Error> {
        let writer = ledger.authenticate(hash);
        let party = writer.or_else(|| ledger.authenticate_reader(hash));
        let party = party.ok_or(CommandError::Unauthenticated)?;
        if let Party::Bank(bank) = party {
            ledger.check_may_read(bank)?;
        }
        Ok(Self {
            party,
            may_write: writer.is_some(),
            awaits_activation: ledger.awaits_activation(),
        })
    }
}

/// The API, as one call sees it.
pub struct Api {
    shared: Arc<Shared>,
    pub request: Request,
}

/// What every call shares.
pub struct Shared {
    pub net: Net,
    pub replica: Replica<Ledger>,
    pub genesis_config: Arc<GenesisConfig>,
    pub keys: Arc<ServiceKeys>,
    pub uploads: Uploads,
    pub writer: Writer,
    pub recent: Recent,
    pub subscriptions: Budget,
    pub old_updates: Budget,
    pub reader: Arc<Reader>,
    pub turns: Turns,
    spent: Spent,
}

pub fn router(
    node @ Node { net, limits: settings, .. }: &Node,
    replica: &Replica<Ledger>,
    genesis_config: &Arc<GenesisConfig>,
    reader: Arc<Reader>,
    keys: Arc<ServiceKeys>,
    beat: Beat,
) -> kestrel_admission::Site {
    let shared = Arc::new(Shared {
        net: net.clone(),
        replica: replica.clone(),
        genesis_config: genesis_config.clone(),
        keys,
        uploads: Uploads::of(node),
        writer: Writer::spawn(
            replica,
            reader.clone(),
            settings.live_state_bytes() / ALLOCATION_BYTES,
            beat.clone(),
        ),
        recent: Recent::new(replica),
        subscriptions: Budget::new(SUBSCRIPTIONS),
        old_updates: Budget::new(OLD_UPDATES),
        reader,
        spent: Spent::default(),
        turns: Turns {
            disk: Budget::new(HISTORY_READERS),
            archive: Budget::new(ARCHIVE_READERS),
            waiting: Budget::new(ARCHIVE_WAITERS),
            beat,
        },
    });
    let api = Arc::new(Api { shared, request: Request::default() });
    let service =
        Service { methods: methods(&api), limits: TRANSPORT, tokens: Some(api), losable: COMMIT };
    service.site(settings, net)
}

fn methods(api: &Arc<Api>) -> Methods {
    let mut methods = Methods::default();
    // Metrics are public, and a count of the operator's changes would announce each freeze.
    let add_changes = |methods: &mut Methods, by_banks: bool| {
        for &method in Change::VARIANTS.iter().filter(|it| it.allows(Party::Operator) != by_banks) {
            register(
                methods,
                api,
                method.into(),
                by_banks,
                move |api, credential, params| async move {
                    api.change(method, credential, &params).await
                },
            );
            // Otherwise one long error that is withheld would end the batch's other writes as `busy`.
            methods.if_withheld(method.into(), |_| ());
        }
    };
    methods.budget(Budget::new(WRITES));
    add_changes(&mut methods, true);
    methods.budget(Budget::new(CALLS));
    add_changes(&mut methods, false);
    for &method in Read::VARIANTS {
        register(
            &mut methods,
            api,
            method.into(),
            true,
            move |api, credential, params| async move { api.read(method, credential, &params).await },
        );
    }
    register(&mut methods, api, COMMIT, true, |api, credential, params| async move {
        api.commit(credential, params).await
    });
    methods.if_withheld(COMMIT, |_| ());
    register(&mut methods, api, ACTIVATE, false, |api, credential, params| async move {
        api.activate(credential, &params).await
    });
    methods.if_withheld(ACTIVATE, |_| ());
    let api = api.clone();
    methods.add_subscription(UPDATES, move |request, params| {
        subscription::open(api.serving(request.for_subscription()), params)
    });
    methods
}

fn register<F: Future<Output = Answer> + Send + 'static>(
    methods: &mut Methods,
    api: &Arc<Api>,
    name: &'static str,
    is_timed: bool,
    method: impl Fn(Arc<Api>, Credential, Params<'static>) -> F + Copy + Send + Sync + 'static,
) {
    let timer = match is_timed {
        true => histogram!("kestrel_ledger_call_seconds", "method" => name),
        false => Histogram::noop(),
    };
    let api = api.clone();
    methods.add(name, move |request, params| {
        let (api, timer, start) = (api.serving(request), timer.clone(), Instant::now());
        async move {
            let answer = method(api.clone(), Credential::of(&api.request)?, params).await;
            timer.record(start.elapsed());
            Ok(answer.inspect(|result| api.spent.count(result.get().len()))?)
        }
    });
}

impl Credential {
    pub fn of(caller: &Caller) -> Result<Self, Error> {
        match caller.client {
            Client::Token(hash) => Ok(Self(hash.into())),
            _ => Err(CommandError::Unauthenticated.into()),
        }
    }
}

impl Tokens for Api {
    fn hash(&self, token: &str) -> [u8; 32] {
        token_hash(token).0
    }

    fn check(&self, hash: Option<[u8; 32]>) -> BoxFuture<'_, Result<[u8; 32], ErrorObjectOwned>> {
        let check = async move {
            let hash = hash.ok_or(Error::from(CommandError::Unauthenticated))?;
            let credential = Credential(hash.into());
            // Only a refusal needs this replica to be up to date.
            if self.recent.holder(credential).is_err() {
                self.despite_rotation(self.admit(credential, |_| true).await, credential)?;
            }
            Ok(hash)
        };
        check.boxed()
    }
}

impl Deref for Api {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

impl Api {
    fn serving(&self, request: Request) -> Arc<Self> {
        Arc::new(Self { shared: self.shared.clone(), request })
    }

    /// The token's holder as this replica has it, which may be out of date.
    fn holder(&self, credential: Credential) -> Result<Holder, Error> {
        self.replica.read(|ledger, _| Holder::of(credential, ledger))
    }

    /// The banks as this replica has them, which may be out of date.
    pub fn registry(&self) -> Arc<Registry> {
        self.replica.read(|ledger, _| ledger.registry().clone())
    }

    /// Catches up with every acknowledged write, and then checks the token.
    pub async fn admit(
        &self,
        credential: Credential,
        allows: impl Fn(Party) -> bool,
    ) -> Result<Party, Error> {
        self.replica.barrier().await?;
        let party = self.holder(credential)?.party;
        allows(party).then_some(party).ok_or(CommandError::Forbidden.into())
    }

    /// As [`Api::admit`], for a call that changes something.
    pub async fn admit_writer(
        &self,
        credential: Credential,
        allows: impl Fn(Party) -> bool,
    ) -> Result<Party, Error> {
        let party = self.admit(credential, allows).await?;
        self.holder(credential)?.may_write.then_some(party).ok_or(CommandError::ReadOnly.into())
    }

    /// Checks a token again after a read. If it still stands here, all that the read saw came
    /// before its rotation, however long the read waited.
    pub fn still_admits(&self, credential: Credential, party: Party) -> Result<(), Error> {
        (self.holder(credential)?.party == party)
            .then_some(())
            .ok_or(CommandError::Unauthenticated.into())
    }

    /// The place of the update of `party` that `field` names, or 0.
    pub fn resume(
        &self,
        party: Party,
        fields: &mut Fields,
        field: &'static str,
    ) -> Result<u64, Error> {
        let number = fields.optional(field, Fields::number)?.unwrap_or(0);
        let place = self.replica.read(|ledger, _| ledger.numbering(party).place(number));
        place.map_err(|undone| Error::Undone { field, undone })
    }

    /// Waits for a state that the next few commands bring.
    pub async fn until(
        &self,
        is_reached: impl Fn(&Ledger, &dyn ReadTables) -> bool,
    ) -> Result<(), Error> {
        let mut applied = self.replica.applied();
        let is_reached = || self.replica.read(|ledger, tables| is_reached(ledger, tables));
        let reached = async { while !is_reached() && applied.changed().await.is_ok() {} };
        let waited = tokio::time::timeout(LONGEST_WAIT, reached).await;
        Ok(waited.or(Err(kestrel_raft::Error::NoQuorum))?)
    }

    /// Runs a read that may take long, a few at a time and without holding up the machine.
    pub async fn history<T: Send + 'static>(
        &self,
        read: impl Fn(&dyn ReadTables, &Registry) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let replica = self.replica.clone();
        // The registry is read after the tables were taken, so it has every bank that they name.
        let read = move |tables: &dyn ReadTables| {
            read(tables, &replica.read(|ledger, _| ledger.registry().clone()))
        };
        Ok(self.reader.read(Some((&self.turns, &self.request)), read).await?)
    }
}
