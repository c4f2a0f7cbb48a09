//! Blocks, transactions and receipts.

use std::sync::Arc;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::U64;
use alloy_rpc_types_eth::{BlockTransactions, Index, Transaction};
use kestrel_history::{HistoryError, Reach};
use kestrel_protocol::{BlockHash, TxHash, result::Outcome};

use super::{Api, Args, Json, Methods, Params, capacity::ReplyCapacity, json, render};
use crate::{
    error::Result,
    limits::BRIEF_RECEIPT_BYTES,
    read::{
        block_reader::BlockReader,
        blocks::Blocks,
        index::FoundTx,
        reach::{self, Source},
    },
};

const TRANSACTIONS_ADVICE: &str =
    "ask for its hashes only, then call eth_getTransactionByHash for them in batches";
const RECEIPTS_ADVICE: &str = "get its hashes from eth_getBlockByNumber, then call \
     eth_getTransactionReceipt for them in batches";

pub fn register(methods: &mut Methods) {
    methods.add("eth_getBlockByNumber", |api, params| block(api, params, by_number));
    methods.add("eth_getBlockByHash", |api, params| block(api, params, by_hash));
    methods
        .add("eth_getBlockTransactionCountByNumber", |api, params| count(api, params, by_number));
    methods.add("eth_getBlockTransactionCountByHash", |api, params| count(api, params, by_hash));
    methods
        .add("eth_getTransactionByBlockNumberAndIndex", |api, params| at(api, params, by_number));
    methods.add("eth_getTransactionByBlockHashAndIndex", |api, params| at(api, params, by_hash));
    methods.add("eth_getBlockReceipts", block_receipts);
    methods.add("eth_getTransactionByHash", transaction);
    methods.add("eth_getTransactionReceipt", receipt);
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

async fn block(api: Arc<Api>, params: Params, naming: Naming) -> Result<Json> {
    let mut args = Args::new(&params);
    let id = naming(&mut args)?;
    let is_full = args.optional("hydratedTransactions")?.unwrap_or(false);
    let head = api.blocks.head_number();
    let is_head = id.is_latest() || id.is_finalized() || id.is_safe() || id.as_u64() == Some(head);
    if is_head && !is_full {
        // Wallets read this before every send, for its base fee.
        let blocks = api.blocks.clone();
        // The block from which a node started is not in memory, and may be only in the archive.
        if head > blocks.started_from {
            return api
                .head_block
                .get(head, move || json(&read_block(&blocks, head.into(), false)?))
                .await;
        }
    }
    api.work(move |blocks: &Blocks| read_block(blocks, id, is_full)).await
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

async fn count(api: Arc<Api>, params: Params, naming: Naming) -> Result<Option<U64>> {
    let id = naming(&mut Args::new(&params))?;
    let count = move |blocks: &Blocks| {
        Ok(blocks.block(&blocks.view(), id)?.map(|block| U64::from(block.summary.included)))
    };
    api.blocks.read(count).await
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
    api.blocks.read(read).await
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
    api.statuses.find_tx(hash, true, render).await
}

async fn receipt(api: Arc<Api>, params: Params) -> Result<Option<Json>> {
    let hash: TxHash = Args::new(&params).required("transactionHash")?;
    let render = |found: FoundTx| match found {
        FoundTx::Final(block, index) => {
            let outcome = block.outcome(index)?;
            if reach::current() == Reach::Memory && !has_brief_receipt(&outcome) {
                // This has the read run again on a worker.
                return Err(HistoryError::OutOfReach.into());
            }
            json(&render::receipt(&outcome, (block.header(), index))?).map(Some)
        }
        FoundTx::Open(_) => Ok(None),
    };
    Ok(api.statuses.find_tx(hash, false, render).await?.flatten())
}

fn has_brief_receipt(outcome: &Outcome) -> bool {
    let logs = outcome.ending.executed().into_iter().flat_map(|executed| &executed.logs);
    render::logs_bytes(logs) <= BRIEF_RECEIPT_BYTES
}
