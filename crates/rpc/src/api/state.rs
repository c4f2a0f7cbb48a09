//! Accounts, storage and proofs.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_eips::BlockId;
use alloy_primitives::{Address, B256, U64, U256};
use alloy_rpc_types_eth::{EIP1186AccountProofResponse, EIP1186StorageProof};
use alloy_serde::storage::JsonStorageKey;
use kestrel_chain::{AccountView, Block, CallError, Outlook, StateView};
use kestrel_past::Moment;
use kestrel_protocol::Position;
use kestrel_rpc_types::{
    cpu::within,
    error::{Error, Result},
    limits::PROOF_SLOTS,
};
use kestrel_view::read::{
    blocks::Blocks,
    pending::{NextNonce, PendingAccount, PendingCopy},
    reach::Source,
};

use super::{
    Api, Args, Json, Methods, Need, Params,
    deferred::{Subjects, unrun},
    json,
};

/// How much longer a call whose result is in doubt waits for the hold list, while Harrowgate can be heard.
const JUDGING_TIME: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(20);

pub fn register(methods: &mut Methods) {
    methods.add("eth_getBalance", Need::block_at::<1>, balance);
    methods.add_unchecked("eth_getTransactionCount", nonce);
    methods.add("eth_getCode", Need::block_at::<1>, code);
    methods.add("eth_getStorageAt", Need::block_at::<2>, storage);
    methods.add("eth_getProof", Need::block_at::<2>, proof);
}

/// The number of the finalized block whose state is about to be read.
pub async fn finalized_number(api: &Api, id: BlockId) -> Result<u64> {
    let find = move |blocks: &Blocks| blocks.finalized_number(&blocks.view(), id);
    let number = api.blocks.read(&api.request, find).await?.ok_or(Error::NoBlock)?;
    api.blocks.await_state(number).await;
    Ok(number)
}

/// A proof needs the trie, which only memory has. `pending` gives the tip.
async fn block_with_trie(api: &Api, id: BlockId) -> Result<Arc<Block>> {
    if id.is_pending() {
        return Ok(api.blocks.view().tip().block.clone());
    }
    let (number, view) = (finalized_number(api, id).await?, api.blocks.view());
    let live = view.finalized(number).ok_or_else(|| {
        let oldest = view.oldest_number();
        Error::Unavailable(format!(
            "missing trie node: the trie of block {number} is no longer kept; the oldest that has \
             proofs is {oldest}"
        ))
    })?;
    Ok(live.block.clone())
}

/// It takes a worker only if the block has left memory.
async fn finalized_account(api: &Api, id: BlockId, at: Address) -> Result<AccountView> {
    let moment = Moment::After(finalized_number(api, id).await?);
    api.blocks
        .read(&api.request, move |blocks: &Blocks| {
            blocks.read_at(moment, |state| Ok(state.account(at)))
        })
        .await
}

impl Api {
    /// Checks the head for a nonce or an estimate, and gives the point to read from. The pending block
    /// needs the log's end too, and the two are asked for together, since each takes a round trip.
    pub(super) async fn after_check(&self, id: BlockId) -> Result<Arc<Self>> {
        let mut point = self.request.point;
        if id.is_pending() {
            let asking = self.barrier.log_end(&self.request);
            point.log_end =
                Some(tokio::try_join!(self.await_head(|| Need::NewestKnown), asking)?.1);
        } else {
            self.await_head(|| Need::Block(id)).await?;
        }
        Ok(self.shared.serving(self.request.reading_from(point)))
    }

    /// Runs `read` on a worker's thread against a block's state, or the pending block's for
    /// `pending`. That fails if the node cannot catch up with the log, since its pending block may
    /// lack accepted transactions.
    pub(super) async fn read_state<T: Send + 'static>(
        &self,
        id: BlockId,
        subjects: Subjects,
        read: impl Fn(&dyn StateView) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        Ok(self.try_on_states(id, subjects, may_lack_a_transaction, read).await?.first)
    }

    /// As [`Self::read_state`], but on both scenarios of the forecast, if `subjects` need one.
    /// `has_failed` picks the results that may be given only once no transaction waits.
    pub(super) async fn try_on_states<T: Send + 'static>(
        &self,
        id: BlockId,
        subjects: Subjects,
        has_failed: fn(&Result<T>) -> bool,
        read: impl Fn(&dyn StateView) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Tried<T>> {
        if !id.is_pending() {
            let moment = Moment::After(finalized_number(self, id).await?);
            let read = move |blocks: &Blocks| blocks.read_at(moment, &read).map(Tried::once);
            return self.blocks.work(&self.request, read).await;
        }
        let (read, end) = (Arc::new(read), self.barrier.log_end(&self.request).await?);
        let attempt = async || {
            let (tried, is_partial) = self.try_on_pending(&subjects, end, read.clone()).await?;
            // Stock clients ignore the stale mark, and would take a failure for the transaction's own.
            let is_doubtful =
                is_partial && tried.second.iter().chain([&tried.first]).any(has_failed);
            Ok::<_, Error>((!is_doubtful).then_some((tried, is_partial)))
        };
        let mut answer = attempt().await?;
        if answer.is_none() && self.await_judging(end).await {
            answer = attempt().await?;
        }
        let (Tried { first, second }, is_partial) =
            answer.ok_or_else(|| unrun("some sender", "waits for Harrowgate"))?;
        if is_partial {
            self.request.mark_stale();
        }
        Ok(Tried { first: first?, second: second.transpose()? })
    }

    /// Also says whether a transaction before `end` waits for Harrowgate.
    async fn try_on_pending<T: Send + 'static>(
        &self,
        subjects: &Subjects,
        end: Position,
        read: Arc<impl Fn(&dyn StateView) -> Result<T> + Send + Sync + 'static>,
    ) -> Result<(Tried<Result<T>>, bool)> {
        let is_for_a_transaction = subjects.is_for_a_transaction;
        let on_judged = || {
            let (pending, read) = (self.pending.clone(), read.clone());
            let (asked_at, now_ms) = (Instant::now(), self.sync.progress.unix_ms());
            self.blocks.workers.run(&self.request, move || {
                let PendingCopy { state, is_partial } = pending.snapshot(asked_at, now_ms, end)?;
                let needs_forecast = is_partial && is_for_a_transaction;
                Ok(((!needs_forecast).then(|| Tried::once(read(&*state))), is_partial))
            })
        };
        if let (Some(tried), is_partial) = self.after_deferred(subjects, end, on_judged).await? {
            return Ok((tried, is_partial));
        }
        let outlooks = self.forecast(subjects, end).await?;
        let on_both = self.blocks.workers.run(&self.request, move || {
            let [first, second] = outlooks.each_ref().map(|outlook| read(&outlook.state));
            Ok((Tried { first, second: Some(second) }, true))
        });
        on_both.await
    }

    /// Whether the hold list lets execution get to `end` soon.
    async fn await_judging(&self, end: Position) -> bool {
        let judged = async {
            while self.sync.progress.executed() < end && self.sync.harrowgate_reachable() {
                tokio::time::sleep(POLL).await;
            }
        };
        within(JUDGING_TIME, judged).await;
        self.sync.progress.executed() >= end
    }

    /// Fails if this node cannot catch up with the log. Also returns the log's end.
    async fn pending_account(
        &self,
        address: Address,
        subjects: &Subjects,
    ) -> Result<(PendingAccount, Position)> {
        let end = self.barrier.log_end(&self.request).await?;
        let read = || async {
            let account = self.pending_reads.account(address, end).await?;
            Ok((account, account.is_partial))
        };
        Ok((self.after_deferred(subjects, end, read).await?.0, end))
    }

    /// The nonce that the account's next transaction needs. Each of its transactions that waits for
    /// Harrowgate counts as one. Only running those, and everybody else's, shows whether an
    /// authorization or a creation spends more.
    pub(super) async fn pending_nonce(&self, address: Address) -> Result<NextNonce> {
        let subjects = &Subjects::nonce(address);
        let (first, end) = self.pending_account(address, subjects).await?;
        if !first.is_partial {
            return Ok(first.next_nonce());
        }
        let outlooks = self.forecast(subjects, end).await?;
        // Execution may have gone on, and a forecast that began after that lacks what it passed.
        let counted = self.pending_reads.account(address, end).await?;
        if !counted.is_partial {
            return Ok(counted.next_nonce());
        }
        let (least, waiting_from) = (counted.account.nonce, self.sync.progress.executed());
        let nonce = |it: &Outlook| it.raised_nonce(address, waiting_from).unwrap_or(0).max(least);
        let [if_held, if_denied] = outlooks.each_ref().map(nonce);
        if if_held != if_denied {
            return Err(unrun("some sender", "waits for Harrowgate"));
        }
        Ok(if if_held == least { counted.next_nonce() } else { if_held.into() })
    }
}

/// What a read gave on one state, or on the two scenarios of a forecast.
pub struct Tried<T> {
    pub first: T,
    second: Option<T>,
}

impl<T> Tried<T> {
    fn once(first: T) -> Self {
        Self { first, second: None }
    }

    /// The one that needs more gas.
    pub fn costliest(self, gas: impl Fn(&T) -> u64) -> T {
        self.second.filter(|second| gas(second) > gas(&self.first)).unwrap_or(self.first)
    }
}

/// Whether it is a failure that an earlier transaction could prevent, as by paying the sender.
pub fn may_lack_a_transaction<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Call(error)) if !matches!(error, CallError::Rejected(_)))
}

fn address_and_block(params: &Params) -> Result<(Address, BlockId)> {
    let mut args = Args::new(params);
    Ok((args.required("address")?, args.optional("block")?.unwrap_or_default()))
}

async fn balance(api: Arc<Api>, params: Params) -> Result<U256> {
    let (address, id) = address_and_block(&params)?;
    if !id.is_pending() {
        return Ok(finalized_account(&api, id, address).await?.balance);
    }
    let (pending, _) = api.pending_account(address, &Subjects::state(address)).await?;
    if pending.is_partial {
        api.request.mark_stale();
    }
    Ok(pending.account.balance)
}

async fn nonce(api: Arc<Api>, params: Params) -> Result<U64> {
    let (address, id) = address_and_block(&params)?;
    let api = api.after_check(id).await?;
    let read = async {
        match id.is_pending() {
            true => Ok(api.pending_nonce(address).await?.nonce),
            false => Ok(finalized_account(&api, id, address).await?.nonce),
        }
    };
    Box::pin(read).await.map(U64::from)
}

async fn code(api: Arc<Api>, params: Params) -> Result<Json> {
    let (address, id) = address_and_block(&params)?;
    api.read_state(id, Subjects::state(address), move |state| json(&state.code(address))).await
}

async fn storage(api: Arc<Api>, params: Params) -> Result<B256> {
    let mut args = Args::new(&params);
    let address: Address = args.required("address")?;
    let slot = args.required::<JsonStorageKey>("slot")?.as_b256().into();
    let id = args.optional("block")?.unwrap_or_default();
    api.read_state(id, Subjects::state(address), move |state| {
        Ok(state.storage(address, slot).into())
    })
    .await
}

async fn proof(api: Arc<Api>, params: Params) -> Result<Json> {
    let mut args = Args::new(&params);
    let address: Address = args.required("address")?;
    let keys: Vec<JsonStorageKey> = args.required("storageKeys")?;
    if keys.len() > PROOF_SLOTS {
        return Err(Error::Limit(format!("storageKeys may list {PROOF_SLOTS} slots")));
    }
    let block = block_with_trie(&api, args.optional("block")?.unwrap_or_default()).await?;
    api.work(move |_: &Blocks| {
        let account = block.state.account(&address).unwrap_or_default();
        let storage = block.state.storage_of(&address);
        let slots = Vec::from_iter(keys.iter().map(|key| key.as_b256().into()));
        let proved = keys.iter().zip(storage.get_each(&slots)).zip(storage.proofs(&slots));
        let render = |((&key, value), proof)| EIP1186StorageProof { key, value, proof };
        Ok(EIP1186AccountProofResponse {
            address,
            balance: account.balance,
            code_hash: account.code_hash,
            nonce: account.nonce,
            storage_hash: account.storage_root,
            account_proof: block.state.account_proof(&address),
            storage_proof: proved.map(render).collect(),
        })
    })
    .await
}
