//! Searching the logs of finalized blocks.

use std::{ops::RangeInclusive, sync::Arc};

use alloy_eips::BlockNumberOrTag;
use alloy_rpc_types_eth::{Filter, FilterBlockOption, Log};

use super::{Api, Args, Json, Methods, Params, capacity::ReplyCapacity, render};
use crate::{
    error::{Error, Result},
    limits::{FILTER_TERMS, LOG_RANGE_BLOCKS, LOG_RESULTS, LOG_SEARCH_TRANSACTIONS, SERVER},
    read::{
        block_reader::BlockReader,
        blocks::{Blocks, number_of},
        view::View,
    },
};

const ADVICE: &str = "narrow the filter, or call eth_getTransactionReceipt for the block's hashes";

pub fn register(methods: &mut Methods) {
    methods.add("eth_getLogs", get_logs);
}

async fn get_logs(api: Arc<Api>, params: Params) -> Result<Json> {
    let filter = bounded(Args::new(&params).required("filter")?)?;
    api.work(move |blocks: &Blocks| search_all(blocks, &filter)).await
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
pub fn search_all(blocks: &Blocks, filter: &Filter) -> Result<Vec<Json>> {
    let view = blocks.view();
    let (from, to) = range(blocks, &view, filter)?.into_inner();
    check_span(from, to)?;
    match search(blocks, &view, filter, from..=to, |_| true)? {
        (logs, next) if next > to => Ok(logs),
        (_, next) => {
            let limit = format!(
                "query exceeds max results: a log search may return {LOG_RESULTS} logs or {} MiB, \
                 and read {LOG_SEARCH_TRANSACTIONS} transactions",
                SERVER.response_bytes >> 20,
            );
            Err(with_range_that_fits(&limit, from, next - 1))
        }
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
    Ok(from..=to)
}

/// The logs of as many whole blocks of `range` as fit the limits, and the first block left out.
/// Only the size of a reply limits the first block.
pub fn search(
    blocks: &Blocks,
    view: &View,
    filter: &Filter,
    range: RangeInclusive<u64>,
    has_time_for: impl Fn(u64) -> bool,
) -> Result<(Vec<Json>, u64)> {
    let (mut logs, mut read_txs, first) = (Vec::new(), 0, *range.start());
    let (capacity, mut next) = (ReplyCapacity::new(ADVICE), first);
    for number in range.take(LOG_RANGE_BLOCKS as usize).take_while(|number| has_time_for(*number)) {
        let block = blocks.finalized(view, number)?;
        if filter.matches_bloom(block.header().logs_bloom) {
            read_txs += u64::from(block.summary.included);
            if read_txs > LOG_SEARCH_TRANSACTIONS && number > first {
                break;
            }
            match in_block(&block, filter, |log| capacity.json(&block, log)) {
                Ok(more) if logs.len() + more.len() > LOG_RESULTS && number > first => break,
                Err(Error::Limit(_)) if number > first => break,
                more => logs.extend(more?),
            }
        }
        next = number + 1;
    }
    Ok((logs, next))
}

/// Every log of one block that the filter matches.
fn in_block(
    block: &BlockReader,
    filter: &Filter,
    json: impl Fn(&Log) -> Result<Json>,
) -> Result<Vec<Json>> {
    let (mut found, matches) = (Vec::new(), |log: &_| filter.matches(log));
    if filter.matches_bloom(block.header().logs_bloom) {
        block.scan(
            |logs| logs.iter().any(matches),
            |index, outcome| {
                let mut logs = render::logs(outcome, (block.header(), index), matches);
                logs.try_for_each(|log| json(&log).map(|log| found.push(log)))
            },
        )?;
    }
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
