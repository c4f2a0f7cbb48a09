//! Sending a follower's own state, from memory.

use std::future::ready;
use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use kestrel_chain::Block;
use kestrel_net::{CallError, Net};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::pace::Pacer;
use super::spans::{LEAST_SPANS, Lender, Outline};
use super::{AwaitSnapshot, GetOutline, GetSnapshot, PART_BYTES, Part, STALL};
use crate::checkpoints::Offered;
use crate::format;

pub(crate) fn serve(net: &Net, generation: u64, offered: Offered) {
    let turn = Arc::new(Semaphore::new(1));
    let elsewhere = move |number: u64| {
        CallError::Unavailable(format!("this node is at block {number} of generation {generation}"))
    };

    let (own_turn, blocks) = (turn.clone(), offered.clone());
    let newest = move |wanted: GetSnapshot, lender: Option<Lender>| {
        // Nodes that start together can then share the block.
        let block = lender.as_ref().and_then(Lender::just_lent).unwrap_or_else(|| blocks.newest());
        let number = block.header.number;
        if wanted.generation != generation || !wanted.accepts(number, block.end()) {
            return ready(Err(elsewhere(number)));
        }
        ready(Ok(match own_turn.clone().try_acquire_owned() {
            Ok(turn) => parts(turn, move |out| send(&block, lender, out)).boxed(),
            Err(_) => stream::iter([Ok(Part::Busy)]).boxed(),
        }))
    };
    let (whole, lender) = (newest.clone(), Lender::serve(net, offered.clone()));
    net.handle_stream(move |_, wanted| whole(wanted, None));
    net.handle_stream(move |_, GetOutline(wanted)| newest(wanted, Some(lender.clone())));

    net.handle_stream(move |_, wanted: AwaitSnapshot| {
        let (block, turn) = (offered.coming(wanted.number), turn.clone());
        let newest = offered.newest().header.number;
        async move {
            if wanted.generation != generation || newest >= wanted.number {
                return Err(elsewhere(newest));
            }
            // A starting peer may have the turn until then, and comes first.
            Ok(stream::once(block).flat_map(move |block| {
                match (block, turn.clone().try_acquire_owned()) {
                    (Some(block), Ok(turn)) => {
                        parts(turn, move |out| format::write_comparable(&block, out)).boxed()
                    }
                    _ => stream::iter([Ok(Part::Busy)]).boxed(),
                }
            }))
        }
    });
}

/// Sends an outline of a large state if `lender` can keep it, and otherwise all of it.
fn send(block: &Arc<Block>, lender: Option<Lender>, mut out: PacedWriter) -> io::Result<()> {
    let spans = lender.as_ref().map(|_| block.state.spans()).unwrap_or_default();
    if spans.len() < LEAST_SPANS || !lender.is_some_and(|lender| lender.keep(block)) {
        return format::write_snapshot(block, out);
    }
    format::write_summary(block, None, Bytes::new(), &mut out)?;
    let outline = Part::Outline(Outline { block: block.hash(), spans });
    block.state.write_around(&Default::default(), &mut out, |out| out.send(outline))
}

fn parts(
    turn: OwnedSemaphorePermit,
    write: impl FnOnce(PacedWriter) -> io::Result<()> + Send + 'static,
) -> impl Stream<Item = Result<Part, CallError>> {
    let (sender, mut parts) = mpsc::channel(4);
    let out = PacedWriter { sender, runtime: Handle::current(), pacer: Pacer::new() };
    let written = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        write(out).inspect_err(|error| tracing::info!(%error, "a peer stopped reading a snapshot"))
    });
    // Only a whole snapshot ends well.
    let failure = stream::once(written).filter_map(async |written| {
        let is_whole = matches!(written, Ok(Ok(())));
        (!is_whole).then(|| Err(CallError::Unavailable("the reader was too slow".into())))
    });
    stream::poll_fn(move |context| parts.poll_recv(context)).map(Ok).chain(failure)
}

struct PacedWriter {
    sender: mpsc::Sender<Part>,
    runtime: Handle,
    pacer: Pacer,
}

impl PacedWriter {
    fn send(&self, part: Part) -> io::Result<()> {
        let sent = self.runtime.block_on(self.sender.send_timeout(part, STALL));
        sent.map_err(|error| io::Error::other(error.to_string()))
    }
}

impl Write for PacedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(PART_BYTES)];
        std::thread::sleep(self.pacer.delay(bytes.len()));
        self.send(Part::Snapshot(Bytes::copy_from_slice(bytes)))?;
        metrics::counter!("kestrel_snapshot_sent_bytes_total").increment(bytes.len() as u64);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
