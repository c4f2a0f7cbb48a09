//! The `logs` subscription. One block's logs can come to gigabytes of JSON, for each subscriber, so
//! they are rendered a piece at a time, as the socket takes them.

use std::{ops::ControlFlow, sync::Arc};

use alloy_rpc_types_eth::Filter;
use kestrel_admission::jsonrpc::{PIECE_BYTES, Sink};
use kestrel_rpc_types::error::Result;
use kestrel_view::read::{block_reader::BlockReader, blocks::Blocks, reach::Source};

use super::{Api, Json, json, render, summary};

/// A transaction's index in its block, and how many of its matching logs have been sent.
type Cursor = (u32, usize);

pub async fn push_block(api: &Api, number: u64, filter: &Arc<Filter>, sink: &Sink) -> Result<()> {
    let bloom = summary(api, number).await?.header.logs_bloom;
    let mut next = filter.matches_bloom(bloom).then_some((0, 0));
    while let Some(from) = next {
        let (filter, _turn) = (filter.clone(), sink.turn().await);
        let render =
            move |blocks: &Blocks| piece(&blocks.finalized(&blocks.view(), number)?, &filter, from);
        let messages;
        (messages, next) = api.blocks.work_patiently(&api.request, render).await?;
        for message in messages {
            sink.send(message).await;
        }
    }
    Ok(())
}

/// The logs from `from` on that fill a piece, and where the next piece starts if there is one.
fn piece(
    block: &BlockReader,
    filter: &Filter,
    from: Cursor,
) -> Result<(Vec<Json>, Option<Cursor>)> {
    let (mut messages, mut bytes, mut next) = (Vec::new(), 0, None);
    let matches = |log: &_| filter.matches(log);
    block.scan_from(
        from.0,
        |logs| logs.iter().any(matches),
        |index, outcome| {
            let logs = render::logs(outcome, (block.header(), index), matches).enumerate();
            for (sent, log) in logs.skip(if index == from.0 { from.1 } else { 0 }) {
                if bytes >= PIECE_BYTES {
                    next = Some((index, sent));
                    return Ok(ControlFlow::Break(()));
                }
                let message = json(&log)?;
                bytes += message.get().len();
                messages.push(message);
            }
            Ok(ControlFlow::Continue(()))
        },
    )?;
    Ok((messages, next))
}
