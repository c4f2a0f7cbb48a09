//! Accounts, storage and proofs.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_eips::BlockId;
use alloy_primitives::{Address, B256, U64, U256};
use alloy_rpc_types_eth::{EIP1186AccountProofResponse, EIP1186StorageProof};
use alloy_serde::storage::JsonStorageKey;
use kestrel_chain::{Block, CallError, StateView};
use kestrel_protocol::Position;

use super::{
    Api, Args, Json, Methods, Params,
    deferred::{Subjects, unrun},
    json,
};
use crate::{
    error::{Error, Result},
    follow::progress::within,
    limits::PROOF_SLOTS,
    read::{
        blocks::Blocks,
        code_changes::may_create,
        head_check::mark_stale,
        pending::{PendingAccount, PendingCopy},
        reach::Source,
    },
};

/// How much longer a call whose result is in doubt waits for the hold list, while Harrowgate can be heard.
const JUDGING_TIME: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(20);

pub fn register(methods: &mut Methods) {
    methods.add("eth_getBalance", balance);
    methods.add("eth_getTransactionCount", nonce);
    methods.add("eth_getCode", code);
    methods.add("eth_getStorageAt", storage);
    methods.add("eth_getProof", proof);
}

/// A block whose state this node still has. `pending` gives the tip.
pub async fn block_with_state(blocks: &Arc<Blocks>, id: BlockId) -> Result<Arc<Block>> {
    blocks.read(move |blocks: &Blocks| recent_block(blocks, id)).await
}

fn recent_block(blocks: &Blocks, id: BlockId) -> Result<Arc<Block>> {
    let view = blocks.view();
    if id.is_pending() {
        return Ok(view.tip().block.clone());
    }
    let number = blocks.finalized_number(&view, id)?;
    let number = number.ok_or(Error::NoBlock)?;
    let live = view.finalized(number).ok_or_else(|| {
        let oldest = view.oldest_number();
        // Foundry knows geth's words for a state that has been pruned.
        Error::Unavailable(format!(
            "missing trie node: the state of block {number} is no longer kept; the oldest that can \
             be read is {oldest}"
        ))
    })?;
    Ok(live.block.clone())
}

impl Api {
    /// Runs `read` on a worker's thread against a block's state, or the pending block's for
    /// `pending`. That fails if the node cannot catch up with the log, since its pending block may
    /// lack accepted transactions.
    pub(super) async fn read_state<T: Send + 'static>(
        &self,
        id: BlockId,
        subjects: Subjects,
        read: impl Fn(&dyn StateView) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.try_on_state(id, subjects, may_lack_a_transaction, read).await
    }

    /// As [`Self::read_state`]. `has_failed` picks the results that only the whole state may give.
    pub(super) async fn try_on_state<T: Send + 'static>(
        &self,
        id: BlockId,
        subjects: Subjects,
        has_failed: fn(&Result<T>) -> bool,
        read: impl Fn(&dyn StateView) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        if !id.is_pending() {
            let block = block_with_state(&self.blocks, id).await?;
            return self.blocks.workers.run(move || read(&*block)).await;
        }
        let (read, end) = (Arc::new(read), self.barrier.log_end().await?);
        let attempt = async || {
            self.await_deferred(subjects, end).await?;
            let (pending, read) = (self.pending.clone(), read.clone());
            let (asked_at, now_ms) = (Instant::now(), self.sync.progress.unix_ms());
            let reading = self.blocks.workers.run(move || {
                let copy = pending.snapshot(asked_at, now_ms, end)?;
                Ok((read(&*copy.state), subjects.basis(&*copy.state), copy))
            });
            let (result, basis, PendingCopy { state, is_partial }) = reading.await?;
            // Stock clients ignore the stale mark. They would take a failure for the transaction's
            // own, and send it with too little gas for what its sender has done just before.
            let is_doubtful = match basis {
                _ if !is_partial => false,
                _ if has_failed(&result) => true,
                Some(basis) => self.lacks_any(state, basis, end).await?,
                None => false,
            };
            Ok::<_, Error>((!is_doubtful).then_some((result, is_partial)))
        };
        let mut answer = attempt().await?;
        if answer.is_none() && self.await_judging(end).await {
            answer = attempt().await?;
        }
        let (result, is_partial) =
            answer.ok_or_else(|| unrun("some sender", "waits for Harrowgate"))?;
        if is_partial {
            mark_stale();
        }
        result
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

    /// A pending nonce that is too low would have the wallet sign a nonce that is taken, so this
    /// fails if it cannot catch up with the log.
    async fn account(
        &self,
        params: &Params,
        subjects: fn(Address) -> Subjects,
    ) -> Result<PendingAccount> {
        let mut args = Args::new(params);
        let address: Address = args.required("address")?;
        let id: BlockId = args.optional("block")?.unwrap_or_default();
        if id.is_pending() {
            let end = self.barrier.log_end().await?;
            self.await_deferred(subjects(address), end).await?;
            return self.pending_reads.account(address, end).await;
        }
        let account = block_with_state(&self.blocks, id).await?.account(address);
        Ok(PendingAccount { account, ..PendingAccount::default() })
    }
}

/// Whether it is a failure that an earlier transaction could prevent, as by paying the sender.
pub fn may_lack_a_transaction<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Call(error)) if !matches!(error, CallError::Rejected(_)))
}

async fn balance(api: Arc<Api>, params: Params) -> Result<U256> {
    let PendingAccount { account, is_partial, .. } = api.account(&params, Subjects::state).await?;
    if is_partial {
        mark_stale();
    }
    Ok(account.balance)
}

/// Each transaction that waits for the hold list counts as one nonce, but code that runs as the
/// account spends another for each contract that it creates.
async fn nonce(api: Arc<Api>, params: Params) -> Result<U64> {
    let PendingAccount { account, is_partial, has_unjudged, .. } =
        api.account(&params, Subjects::nonce).await?;
    if is_partial && account.has_code() {
        let address = Args::new(&params).required("address")?;
        if may_create(&*api.blocks.view().tip().block, address, account.code_hash) {
            if has_unjudged {
                return Err(unrun(address, "waits for Harrowgate"));
            }
            // Others can run its code at any moment, so no nonce is ever safe from them.
            mark_stale();
        }
    }
    Ok(U64::from(account.nonce))
}

async fn code(api: Arc<Api>, params: Params) -> Result<Json> {
    let mut args = Args::new(&params);
    let address: Address = args.required("address")?;
    let id = args.optional("block")?.unwrap_or_default();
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
    let block = block_with_state(&api.blocks, args.optional("block")?.unwrap_or_default()).await?;
    api.work(move |_: &Blocks| {
        let account = block.state.account(&address).unwrap_or_default();
        let storage = block.state.storage_of(&address);
        let prove = |key: JsonStorageKey| {
            let slot = key.as_b256().into();
            EIP1186StorageProof { key, value: storage.get(&slot), proof: storage.proof(&slot) }
        };
        Ok(EIP1186AccountProofResponse {
            address,
            balance: account.balance,
            code_hash: account.code_hash,
            nonce: account.nonce,
            storage_hash: account.storage_root,
            account_proof: block.state.account_proof(&address),
            storage_proof: keys.iter().copied().map(prove).collect(),
        })
    })
    .await
}
