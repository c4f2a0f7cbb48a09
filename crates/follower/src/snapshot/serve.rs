//! Sending a follower's own state, from memory.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use kestrel_chain::Block;
use kestrel_net::{CallError, Net};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{AwaitSnapshot, BYTES_PER_S, GetSnapshot, PART_BYTES, Part, STALL};
use crate::checkpoints::Offered;
use crate::format;

pub(crate) fn serve(net: &Net, generation: u64, offered: Offered) {
    let turn = Arc::new(Semaphore::new(1));
    let elsewhere = move |number: u64| {
        CallError::Unavailable(format!("this node is at block {number} of generation {generation}"))
    };

    let (own_turn, blocks) = (turn.clone(), offered.clone());
    net.handle_stream(move |_, wanted: GetSnapshot| {
        let (block, turn) = (blocks.newest(), own_turn.clone());
        async move {
            let number = block.header.number;
            if wanted.generation != generation || !wanted.accepts(number, block.end()) {
                return Err(elsewhere(number));
            }
            Ok(match turn.try_acquire_owned() {
                Ok(turn) => parts(block, turn).boxed(),
                Err(_) => stream::iter([Ok(Part::Busy)]).boxed(),
            })
        }
    });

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
                    (Some(block), Ok(turn)) => parts(block, turn).boxed(),
                    _ => stream::iter([Ok(Part::Busy)]).boxed(),
                }
            }))
        }
    });
}

fn parts(
    block: Arc<Block>,
    turn: OwnedSemaphorePermit,
) -> impl Stream<Item = Result<Part, CallError>> {
    let (sender, mut parts) = mpsc::channel(4);
    let out = PacedWriter { sender, runtime: Handle::current(), next_at: Instant::now() };
    let written = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        format::write_snapshot(&block, out)
            .inspect_err(|error| tracing::info!(%error, "a peer stopped reading a snapshot"))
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
    next_at: Instant,
}

impl Write for PacedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        /// The sender may make up for this much time spent walking the state.
        const CREDIT: Duration = Duration::from_millis(100);
        let bytes = &bytes[..bytes.len().min(PART_BYTES)];
        std::thread::sleep(self.next_at.saturating_duration_since(Instant::now()));
        let cost = Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_S);
        self.next_at = self.next_at.max(Instant::now() - CREDIT) + cost;

        let send = self.sender.send_timeout(Part::Snapshot(Bytes::copy_from_slice(bytes)), STALL);
        self.runtime.block_on(send).map_err(|error| io::Error::other(error.to_string()))?;
        metrics::counter!("kestrel_snapshot_sent_bytes_total").increment(bytes.len() as u64);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
