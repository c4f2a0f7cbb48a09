//! Searching the logs of finalized blocks.

use std::{ops::RangeInclusive, sync::Arc};

use alloy_eips::BlockNumberOrTag;
use alloy_rpc_types_eth::{Filter, FilterBlockOption, Log};
use kestrel_history::Reach;
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::{FILTER_TERMS, LOG_RANGE_BLOCKS, LOG_RESULTS, LOG_SEARCH_TRANSACTIONS, SERVER},
};
use kestrel_view::read::{
    block_reader::BlockReader,
    blocks::{Blocks, number_of},
    reach::{self, Source, is_out_of_reach},
    view::View,
};
use serde_json::value::RawValue;

use super::{
    Api, Args, Json, Methods, NO_ROOM_FOR_RESULT, Need, Params, capacity::ReplyCapacity, json,
    render,
};

const ADVICE: &str = "narrow the filter, or call eth_getTransactionReceipt for the block's hashes";

pub fn register(methods: &mut Methods) {
    methods.add("eth_getLogs", need, get_logs);
}

fn need(params: &Params) -> Need {
    match Args::new(params).required("filter").map(|it: Filter| it.block_option) {
        Ok(FilterBlockOption::AtBlockHash(hash)) => Need::Block(hash.into()),
        Ok(FilterBlockOption::Range {
            from_block: Some(BlockNumberOrTag::Number(_) | BlockNumberOrTag::Earliest),
            to_block: Some(last),
        }) => Need::Block(last.into()),
        Ok(FilterBlockOption::Range { .. }) => Need::Newest,
        Err(_) => Need::Any,
    }
}

async fn get_logs(api: Arc<Api>, params: Params) -> Result<Json> {
    let filter = bounded(Args::new(&params).required("filter")?)?;
    search_all(&api, filter.into()).await
}

/// The lengths of a filter's lists.
pub fn terms(filter: &Filter) -> impl Iterator<Item = usize> {
    filter.topics.iter().map(|topic| topic.len()).chain([filter.address.len()])
}

pub fn bounded(filter: Filter) -> Result<Filter> {
    if terms(&filter).any(|count| count > FILTER_TERMS) {
        let limit =
            format!("a filter may list {FILTER_TERMS} addresses, and as many of each topic");
        return Err(Error::Limit(limit));
    }
    Ok(filter)
}

/// The blocks whose logs a filter or a subscription gives, if it starts at this `head`.
pub fn followed(filter: &Filter, head: u64) -> Result<RangeInclusive<u64>> {
    let FilterBlockOption::Range { from_block, to_block } = filter.block_option else {
        return Err(Error::param("blockHash", "a filter follows new blocks; use eth_getLogs"));
    };
    let number = |tag: Option<BlockNumberOrTag>| match tag? {
        BlockNumberOrTag::Earliest => Some(0),
        tag => tag.as_number(),
    };
    Ok(number(from_block).unwrap_or(head + 1)..=number(to_block).unwrap_or(u64::MAX))
}

/// Every log in the filter's own range, or an error that names a range which fits the limits.
///
/// A search of the archive may take several [steps](search). What it has found counts as a result
/// meanwhile.
pub async fn search_all(api: &Api, filter: Arc<Filter>) -> Result<Json> {
    let (mut lists, mut so_far) = (Vec::new(), None);
    let last = loop {
        let filter = filter.clone();
        let step = move |blocks: &Blocks| {
            let view = blocks.view();
            let start = || range(blocks, &view, &filter).map(Progress::new);
            let (logs, progress) =
                search(blocks, &view, &filter, so_far.map_or_else(start, Ok)?, |_| true)?;
            progress.check_limits()?;
            Ok((json(&logs)?, progress))
        };
        let (list, progress) = api.blocks.work(&api.request, step).await?;
        if progress.next > progress.last {
            break list;
        }
        let room =
            api.results.try_take(&api.request, list.get().len()).or(Err(NO_ROOM_FOR_RESULT))?;
        lists.push((list, room));
        so_far = Some(progress);
    };
    if lists.is_empty() {
        return Ok(last);
    }
    let join = move || {
        let lists = lists.iter().map(|(list, _)| list).chain([&last]);
        let items = |list| serde_json::from_str::<Vec<&RawValue>>(list).expect("it is a list");
        json(&Vec::from_iter(lists.map(|list| list.get()).flat_map(items)))
    };
    api.blocks.workers.run(&api.request, join).await
}

/// How far a search has got.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    first: u64,
    last: u64,
    /// The first block that it has left out.
    pub next: u64,
    read_txs: u64,
    logs: usize,
    bytes: usize,
    /// Whether the next block would take it past a limit.
    is_full: bool,
}

impl Progress {
    pub fn new(range: RangeInclusive<u64>) -> Self {
        let (first, last) = range.into_inner();
        Self { first, last, next: first, ..Self::default() }
    }

    fn check_limits(&self) -> Result<()> {
        if self.is_full {
            let limit = format!(
                "query exceeds max results: a log search may return {LOG_RESULTS} logs or {} MiB, \
                 and read {LOG_SEARCH_TRANSACTIONS} transactions",
                SERVER.response_bytes >> 20,
            );
            return Err(with_range_that_fits(&limit, self.first, self.next - 1));
        }
        Ok(())
    }

    /// The next block's logs. Only the size of a reply limits the first block.
    fn read_block(
        &mut self,
        block: &BlockReader,
        filter: &Filter,
        capacity: &ReplyCapacity,
    ) -> Result<Vec<Json>> {
        let (mut logs, mut read_txs) = (Vec::new(), self.read_txs);
        if filter.matches_bloom(block.header().logs_bloom) {
            read_txs += u64::from(block.summary.included);
            let is_first = self.next == self.first;
            let found = (is_first || read_txs <= LOG_SEARCH_TRANSACTIONS)
                .then(|| in_block(block, filter, |log| capacity.json(block, log)));
            match found {
                Some(found) if is_first => logs = found?,
                Some(Ok(found)) if self.logs + found.len() <= LOG_RESULTS => logs = found,
                None | Some(Ok(_) | Err(Error::Limit(_))) => {
                    self.is_full = true;
                    return Ok(logs);
                }
                Some(Err(error)) => return Err(error),
            }
        }
        self.bytes += logs.iter().map(|log| log.get().len() + 1).sum::<usize>();
        (self.next, self.read_txs, self.logs) = (self.next + 1, read_txs, self.logs + logs.len());
        Ok(logs)
    }
}

fn check_span(from: u64, to: u64) -> Result<()> {
    let last = from + LOG_RANGE_BLOCKS - 1;
    if to > last {
        let limit =
            format!("block range too large: a log search may span {LOG_RANGE_BLOCKS} blocks");
        return Err(with_range_that_fits(&limit, from, last));
    }
    Ok(())
}

/// Indexers such as Ponder take the range from exactly these words, and otherwise give up.
fn with_range_that_fits(limit: &str, from: u64, to: u64) -> Error {
    Error::Limit(format!("{limit}. Try with this block range [{from:#x}, {to:#x}]"))
}

fn range(blocks: &Blocks, view: &View, filter: &Filter) -> Result<RangeInclusive<u64>> {
    let (from, to) = match filter.block_option {
        FilterBlockOption::AtBlockHash(hash) => {
            let number = blocks.finalized_number(view, hash.into())?;
            let number = number.ok_or_else(|| Error::NotFound(format!("block {hash}")))?;
            (number, number)
        }
        FilterBlockOption::Range { from_block, to_block } => (
            number_of(view, from_block.unwrap_or_default()),
            number_of(view, to_block.unwrap_or_default()),
        ),
    };
    let head = view.head_number();
    for (field, number) in [("fromBlock", from), ("toBlock", to)] {
        if number > head {
            return Err(Error::param(field, format!("block {number} is past the head, {head}")));
        }
    }
    if from > to {
        return Err(Error::param("fromBlock", "invalid block range: it is after toBlock"));
    }
    check_span(from, to).map(|()| from..=to)
}

/// The logs of as many further whole blocks as fit the limits, and this thread's reach.
///
/// Few large reads of the archive may run at once, and a search may take minutes. So it stops where
/// it outgrows a small read, and is a large one for only one block at a time.
pub fn search(
    blocks: &Blocks,
    view: &View,
    filter: &Filter,
    mut progress: Progress,
    has_time_for: impl Fn(u64) -> bool,
) -> Result<(Vec<Json>, Progress)> {
    let (mut logs, start) = (Vec::new(), progress.next);
    let capacity = ReplyCapacity::new(ADVICE).after(progress.bytes);
    let most_blocks = if reach::current() == Reach::Archive { 1 } else { LOG_RANGE_BLOCKS };
    for number in (start..=progress.last).take(most_blocks as usize) {
        if progress.is_full || !has_time_for(number) {
            break;
        }
        let block = blocks.finalized(view, number);
        match block.and_then(|block| progress.read_block(&block, filter, &capacity)) {
            more if is_out_of_reach(&more) && number > start => break,
            more => logs.extend(more?),
        }
    }
    Ok((logs, progress))
}

/// Every log of one block that the filter matches.
fn in_block(
    block: &BlockReader,
    filter: &Filter,
    json: impl Fn(&Log) -> Result<Json>,
) -> Result<Vec<Json>> {
    let (mut found, matches) = (Vec::new(), |log: &_| filter.matches(log));
    block.scan(
        |logs| logs.iter().any(matches),
        |index, outcome| {
            let mut logs = render::logs(outcome, (block.header(), index), matches);
            logs.try_for_each(|log| json(&log).map(|log| found.push(log)))
        },
    )?;
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_error_for_too_many_blocks_names_the_longest_range_that_fits() {
        let error = check_span(0x10, 0x2720).unwrap_err().to_string();
        assert!(error.ends_with("[0x10, 0x271f]"), "{error}");
        assert!(check_span(0x10, 0x271f).is_ok());
    }
}
