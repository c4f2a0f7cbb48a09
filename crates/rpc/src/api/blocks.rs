//! Blocks, transactions and receipts.

use std::sync::Arc;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{Address, U64};
use alloy_rpc_types_eth::{BlockTransactions, Index, Transaction};
use kestrel_admission::jsonrpc::{Answer, Encoded};
use kestrel_chain::StateView;
use kestrel_history::{HistoryError, Reach};
use kestrel_protocol::{BlockHash, Position, TxHash, result::Outcome};
use kestrel_rpc_types::{
    backend::NearbyBlocks,
    error::{Error, Result},
    limits::{
        BRIEF_RECEIPT_BYTES, QUOTA_UNIT_BYTES, RECENT_BLOCKS_MIN, SHARED_BLOCK_BYTES, SHARED_BLOCKS,
    },
    status::Status,
};
use kestrel_view::read::{
    block_reader::BlockReader,
    blocks::{Blocks, number_of},
    index::FoundTx,
    live_block::LiveBlock,
    open::OpenTxs,
    reach::{self, Source},
    view::View,
};

use super::{
    Api, Args, Json, Methods, Need, Params, capacity::ReplyCapacity, json, memo::Memo, render,
};

const TRANSACTIONS_ADVICE: &str =
    "ask for its hashes only, then call eth_getTransactionByHash for them in batches";
const RECEIPTS_ADVICE: &str = "get its hashes from eth_getBlockByNumber, then call \
     eth_getTransactionReceipt for them in batches";

pub fn register(methods: &mut Methods) {
    methods.add(
        "eth_blockNumber",
        |_| Need::Newest,
        async |api, _| Ok(U64::from(api.blocks.head_number())),
    );
    methods.add_encoded("eth_getBlockByNumber", |api, params| block(api, params, by_number));
    methods.add_encoded("eth_getBlockByHash", |api, params| block(api, params, by_hash));
    methods.add("eth_getBlockTransactionCountByNumber", Need::block_at::<0>, |api, params| {
        count(api, params, by_number)
    });
    methods.add("eth_getBlockTransactionCountByHash", Need::block_at::<0>, |api, params| {
        count(api, params, by_hash)
    });
    methods.add("eth_getTransactionByBlockNumberAndIndex", Need::block_at::<0>, |api, params| {
        at(api, params, by_number)
    });
    methods.add("eth_getTransactionByBlockHashAndIndex", Need::block_at::<0>, |api, params| {
        at(api, params, by_hash)
    });
    methods
        .add("eth_getHeaderByNumber", need_of_header, |api, params| header(api, params, by_number));
    methods.add("eth_getHeaderByHash", Need::block_at::<0>, |api, params| {
        header(api, params, by_hash)
    });
    methods.add("eth_getBlockReceipts", Need::block_at::<0>, block_receipts);
    methods.add("eth_getTransactionByHash", |_| Need::NewestKnown, transaction);
    methods.add_unchecked("eth_getTransactionReceipt", receipt);
}

/// Reads a method's first parameter, which names a block.
type Naming = fn(&mut Args) -> Result<BlockId>;

fn by_number(args: &mut Args) -> Result<BlockId> {
    args.required::<BlockNumberOrTag>("block").map(BlockId::from)
}

fn by_hash(args: &mut Args) -> Result<BlockId> {
    args.required::<BlockHash>("blockHash").map(BlockId::from)
}

fn placed(block: &BlockReader, index: u32, outcome: &Outcome) -> Result<Transaction> {
    render::transaction(
        &outcome.raw,
        outcome.sender,
        block.is_final.then_some((block.header(), index)),
    )
}

async fn block(api: Arc<Api>, params: Params, naming: Naming) -> Answer<Encoded> {
    api.await_head(|| Need::block_at::<0>(&params)).await?;
    let mut args = Args::new(&params);
    let id = naming(&mut args)?;
    let is_full = args.optional("hydratedTransactions")?.unwrap_or(false);
    if let Some(reply) = api.block_replies.get(&api, id, is_full).await {
        return Ok(reply?);
    }
    Ok(api.work(move |blocks: &Blocks| read_block(blocks, id, is_full)).await?.into())
}

/// The blocks that every stock wallet reads.
#[derive(Default)]
pub struct Replies {
    /// Before each send, for its base fee.
    head_with_hashes: Memo<Encoded>,
    /// While it waits, unless its call is held. Each has the place that its number gives.
    full: [Memo<Encoded>; SHARED_BLOCKS],
}

impl Replies {
    /// `None` for any other block.
    async fn get(&self, api: &Api, id: BlockId, is_full: bool) -> Option<Result<Encoded>> {
        let blocks = &api.blocks;
        let view = blocks.view();
        let live = match id {
            BlockId::Number(BlockNumberOrTag::Pending) => None,
            BlockId::Number(tag) => view.finalized(number_of(&view, tag)),
            BlockId::Hash(hash) => view.finalized_by_hash(hash.block_hash),
        }?;
        let (number, owner) = (live.id().number, blocks.clone());
        let age = (view.head_number() - number) as usize;
        let make = move || json(&read_block(&owner, number.into(), is_full)?).map(Encoded::shared);
        // The block from which a node started is not in memory, and may be only in the archive.
        if number == blocks.started_from {
            None
        } else if !is_full && age == 0 {
            Some(self.head_with_hashes.get(number, make).await)
        } else if is_full && age < SHARED_BLOCKS && !is_large(live) {
            let memo = self.full[number as usize % SHARED_BLOCKS].clone();
            Some(match memo.if_made(number).await {
                Some(reply) => Ok(reply),
                None => {
                    blocks.workers.run(&api.request, move || memo.get_blocking(number, make)).await
                }
            })
        } else {
            None
        }
    }
}

/// Whether its reply may be too large to share. Its size is worked out only if its count leaves that open.
fn is_large(live: &LiveBlock) -> bool {
    let is_over = |raw_bytes| most_bytes(live.block.txs.len(), raw_bytes) > SHARED_BLOCK_BYTES;
    is_over(0) || is_over(live.size_bytes())
}

/// Of a full block's reply. Each byte of a transaction is two digits, and more in an access list.
fn most_bytes(txs: usize, raw_bytes: usize) -> usize {
    const FIELDS_BYTES: usize = 640;
    txs * FIELDS_BYTES + 3 * raw_bytes
}

/// The blocks that may be the head before the open transaction at `position` is final, and those that a
/// client may still take for new.
pub fn nearby_blocks(view: &View, open: &OpenTxs, position: Position) -> NearbyBlocks {
    /// viem polls every 4 s, and a poll can share a batch with a held call.
    const RECENT_SECONDS: u64 = 12;
    let since = view.head().block.header.timestamp.saturating_sub(RECENT_SECONDS);
    let recent = (0..=view.head_number()).rev().map_while(|number| view.finalized(number));
    let recent = (0..).zip(recent).map_while(|(age, live)| {
        (age < RECENT_BLOCKS_MIN || live.block.header.timestamp >= since).then_some(live)
    });
    let sealed = recent.chain(&view.in_flight);
    let sealed = sealed.map(|live| most_bytes(live.block.txs.len(), live.size_bytes()));
    let unsealed = position.0.saturating_sub(view.tip().block.manifest.end().0) as usize;
    let units = unsealed + if unsealed > 0 { open.extra_weight() as usize } else { 0 };
    let coming = most_bytes(unsealed, units * QUOTA_UNIT_BYTES);
    sealed.chain([coming]).fold(NearbyBlocks::default(), |nearby, bytes| NearbyBlocks {
        largest_bytes: nearby.largest_bytes.max(bytes),
        total_bytes: nearby.total_bytes + bytes,
    })
}

fn read_block(blocks: &Blocks, id: BlockId, is_full: bool) -> Result<Option<Json>> {
    let Some(block) = blocks.block(&blocks.view(), id)? else { return Ok(None) };
    let capacity = ReplyCapacity::new(TRANSACTIONS_ADVICE);
    let transactions =
        match is_full {
            true => BlockTransactions::Full(block.map_in_parallel(|at, outcome| {
                capacity.json(&block, &placed(&block, at, outcome)?)
            })?),
            false => BlockTransactions::Hashes(block.tx_hashes()?),
        };
    let rendered = render::block(&block.summary, transactions);
    if block.is_final { json(&rendered) } else { render::unmined(&rendered) }.map(Some)
}

/// At `/wallet`, ethers and web3.py read the latest for the fees of each payment.
fn need_of_header(params: &Params) -> Need {
    match Need::block_at::<0>(params) {
        Need::Block(id) if id.is_latest() => Need::NewestKnown,
        need => need,
    }
}

async fn header(api: Arc<Api>, params: Params, naming: Naming) -> Result<Option<Json>> {
    let id = naming(&mut Args::new(&params))?;
    let read = move |blocks: &Blocks| {
        let Some(block) = blocks.block(&blocks.view(), id)? else { return Ok(None) };
        let header = render::header(&block.summary);
        if block.is_final { json(&header) } else { render::unmined(&header) }.map(Some)
    };
    api.blocks.read(&api.request, read).await
}

async fn count(api: Arc<Api>, params: Params, naming: Naming) -> Result<Option<U64>> {
    let id = naming(&mut Args::new(&params))?;
    let count = move |blocks: &Blocks| {
        Ok(blocks.block(&blocks.view(), id)?.map(|block| U64::from(block.summary.included)))
    };
    api.blocks.read(&api.request, count).await
}

async fn at(api: Arc<Api>, params: Params, naming: Naming) -> Result<Option<Transaction>> {
    let mut args = Args::new(&params);
    let id = naming(&mut args)?;
    let Index(index) = args.required("transactionIndex")?;
    let read = move |blocks: &Blocks| {
        let block = blocks.block(&blocks.view(), id)?;
        let block = block.filter(|block| index < block.summary.included as usize);
        block.map(|block| placed(&block, index as u32, &block.outcome(index as u32)?)).transpose()
    };
    api.blocks.read(&api.request, read).await
}

async fn block_receipts(api: Arc<Api>, params: Params) -> Result<Json> {
    let id: BlockId = Args::new(&params).required("block")?;
    api.work(move |blocks: &Blocks| {
        let block = blocks.block(&blocks.view(), id)?.filter(|_| !id.is_pending());
        let capacity = ReplyCapacity::new(RECEIPTS_ADVICE);
        let receipts = |block: BlockReader| {
            block.map_in_parallel(|at, outcome| {
                capacity.json(&block, &render::receipt(outcome, (block.header(), at))?)
            })
        };
        block.map(receipts).transpose()
    })
    .await
}

async fn transaction(api: Arc<Api>, params: Params) -> Result<Option<Transaction>> {
    let hash: TxHash = Args::new(&params).required("transactionHash")?;
    let render = |found: FoundTx| match found {
        FoundTx::Open(open) => render::transaction(&open.tx.raw, open.tx.sender, None),
        FoundTx::Final(block, index) => match block.outcome(index)? {
            // A refused transaction never ran. Given a block, `cast run` would replay it there.
            it if it.ending.executed().is_none() => render::transaction(&it.raw, it.sender, None),
            outcome => placed(&block, index, &outcome),
        },
    };
    api.statuses.find_tx(&api.request, hash, render).await
}

/// `null` also says that no other transaction has finally spent its nonce, since viem would return
/// that one's receipt as this one's. A front gives `null` for [`Error::HasRival`] to those who can take it.
async fn receipt(api: Arc<Api>, params: Params) -> Result<Option<Json>> {
    let is_current = api.head_check.before_read(&api.request).await?;
    let hash: TxHash = Args::new(&params).required("transactionHash")?;
    let mut found = find_receipt(&api, hash).await?;
    if let (false, Some(Receipt::Open { sender, .. })) = (is_current, &found) {
        // Whatever blocks this node lacks, only a transaction in the log can have taken the nonce.
        let (api, sender) = (&api, *sender);
        let has_no_rival = |_| async move {
            api.barrier.read_log(&api.request).await.is_ok()
                && api.txs.open.sender(sender).is_none_or(|it| !it.may_have_rivals)
        };
        Box::pin(api.head_check.reach_shown(has_no_rival)).await?;
        found = Box::pin(find_receipt(api, hash)).await?;
    }
    match found {
        Some(Receipt::Final(receipt)) => Ok(Some(receipt)),
        Some(Receipt::Open { sender, nonce }) if is_losing_nonce(&api, hash, sender, nonce) => {
            Err(Error::HasRival(hash))
        }
        Some(Receipt::Open { .. }) | None => Ok(None),
    }
}

/// Whether another transaction may commit with this one's nonce in less than a proof's time. The one that
/// has run is never held back, since only a new block, with a new proof, could make it lose.
fn is_losing_nonce(api: &Api, hash: TxHash, sender: Address, nonce: u64) -> bool {
    let (open, view) = (&api.txs.open, api.blocks.view());
    open.sender(sender).is_some_and(|it| it.may_have_rivals)
        && match open.read(hash, |it| it.status(view.head_number())) {
            Some(Status::Ran(_) | Status::Proposed(_) | Status::Finalized(_)) => false,
            Some(Status::Accepted) => nonce < view.tip().block.account(sender).nonce,
            _ => true,
        }
}

enum Receipt {
    Final(Json),
    Open { sender: Address, nonce: u64 },
}

async fn find_receipt(api: &Api, hash: TxHash) -> Result<Option<Receipt>> {
    // This comes first, so that a transaction that is open below has not spent its own nonce here.
    let head = api.blocks.view().head().block.clone();
    let render = |found: FoundTx| match found {
        FoundTx::Final(block, index) => {
            let outcome = block.outcome(index)?;
            if reach::current() == Reach::Memory && !has_brief_receipt(&outcome) {
                // This has the read run again on a worker.
                return Err(HistoryError::OutOfReach.into());
            }
            json(&render::receipt(&outcome, (block.header(), index))?).map(Receipt::Final)
        }
        FoundTx::Open(open) => Ok(Receipt::Open { sender: open.tx.sender, nonce: open.tx.nonce }),
    };
    match api.statuses.find_tx(&api.request, hash, render).await? {
        Some(Receipt::Open { sender, nonce }) if nonce < head.account(sender).nonce => {
            Err(Error::NonceLost(hash))
        }
        found => Ok(found),
    }
}

fn has_brief_receipt(outcome: &Outcome) -> bool {
    let logs = outcome.ending.executed().into_iter().flat_map(|executed| &executed.logs);
    render::logs_bytes(logs) <= BRIEF_RECEIPT_BYTES
}
