//! What the log's leader does for the manifest, in the background. Nothing else waits for it.

use std::time::Duration;

use anyhow::anyhow;
use futures::{TryStreamExt, stream::FuturesUnordered};
use kestrel_archive::Archive;
use kestrel_net::{blocking, next_tick};
use kestrel_protocol::Position;
use kestrel_raft::{Machine, Replica};
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep},
};

use super::{
    pages,
    writer::{Writer, convert},
};
use crate::{
    Life, Lineage, Listener, Owner, PIECE_INTERVAL, Segment, Watch, problem, sealed, while_leading,
};

/// Well under [`PIECE_INTERVAL`], so that a head usually comes before the next segment's first piece.
const ROUND: Duration = Duration::from_millis(250);
/// After a failed search, the pause is this many times as long as the search took, or this if longer.
const RETRY_PAUSE_FACTOR: u32 = 20;
const LEAST_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// Another history's manifest may be lost at any time, and each restore would then list the archive.
const CONVERSION_INTERVAL: Duration = Duration::from_secs(600);
/// No more than the archive takes calls at once, so that an upload waits for one page at most.
const PAGES_AT_ONCE: usize = 8;

/// Makes the command that has the machine [`expand`](crate::expand) a span.
type Expand<O> = fn(Vec<Segment>) -> <<O as Owner>::Machine as Machine>::Command;

pub struct Keeper<'a, O: Owner> {
    pub replica: &'a Replica<O::Machine>,
    pub archive: &'a Archive,
    pub watch: &'a Watch,
}

impl<O: Owner> Keeper<'_, O> {
    /// Keeps this history's manifest current and whole, and gives one to any history that has none.
    pub async fn write(&self, witness: &Listener<Life>) -> ! {
        while_leading(self.replica, || async {
            let has_head = SetOnce::new();
            let convert_others = async {
                has_head.wait().await;
                self.keep_converting().await
            };
            tokio::join!(self.keep_writing(witness, &has_head), convert_others);
        })
        .await
    }

    async fn keep_converting(&self) {
        // A failure would start a long listing over. The uploads report an archive that is away.
        let archive = self.archive.insisting();
        loop {
            let (began, is_done) = (Instant::now(), convert(&archive).await.is_ok());
            sleep(if is_done { CONVERSION_INTERVAL } else { retry_pause(began) }).await;
        }
    }

    async fn keep_writing(&self, witness: &Listener<Life>, has_head: &SetOnce<()>) {
        let (mut writer, mut checked) = (None, Instant::now());
        loop {
            let round = self.round(&mut writer, witness, &mut checked).await;
            if round.is_ok() {
                has_head.set(()).ok();
            }
            let pause = if round.is_ok() { next_tick(ROUND) } else { sleep(LEAST_RETRY_PAUSE) };
            self.watch.manifest_problem(problem(round));
            pause.await;
        }
    }

    async fn round(
        &self,
        writer: &mut Option<Writer>,
        witness: &Listener<Life>,
        checked: &mut Instant,
    ) -> anyhow::Result<()> {
        let (replica, lineage) = (self.replica, Lineage::of(self.replica));
        let committed = async { Ok(replica.barrier().await.map(|_| replica.view())?) };
        let writer = match writer.take().filter(|it| it.lineage() == Some(lineage)) {
            Some(known) => writer.insert(known),
            None => writer.insert(Writer::resume(self.archive, lineage, committed).await?),
        };
        let (heard, reading) =
            ((witness.last_word().into(), replica.applied().borrow().index), replica.clone());
        let progress = blocking(move || reading.read(|machine, _| O::progress(machine))).await;
        writer.extend(heard, progress.unwrap_or_default().archived_end, replica.view()).await?;
        if checked.elapsed() >= PIECE_INTERVAL {
            writer.check(replica.view()).await?;
            *checked = Instant::now();
        }
        Ok(())
    }

    /// Has a restored group replace each span in its list of segments with what that stands for, the
    /// newest first. A gap is reported, and tried again until its segments have been put back.
    pub async fn load(&self, command: Expand<O>) -> ! {
        while_leading(self.replica, || async {
            loop {
                let (began, pass) = (Instant::now(), self.load_spans(command).await);
                let is_done = pass.is_ok();
                self.watch.check_problem(problem(pass));
                if is_done {
                    return;
                }
                sleep(retry_pause(began)).await;
            }
        })
        .await
    }

    async fn load_spans(&self, command: Expand<O>) -> anyhow::Result<()> {
        // The last leader's commands may not have been applied yet.
        self.replica.barrier().await?;
        let (view, mut result) = (self.replica.view(), Ok(()));
        let find = move || Vec::from_iter(sealed(&view, Position(0)).filter(Segment::is_span));
        let mut spans = blocking(find).await;
        let (archive, mut loading) = (&self.archive.insisting(), FuturesUnordered::new());
        let load = |span| async move {
            let entries = pages::open(archive, span).await;
            if let Ok(entries) = &entries {
                self.replica.propose(command(entries.clone())).await?;
            }
            anyhow::Ok((span, entries))
        };
        loop {
            let room = PAGES_AT_ONCE - loading.len();
            loading.extend(std::iter::from_fn(|| spans.pop()).take(room).map(load));
            match loading.try_next().await? {
                None => return result,
                Some((span, Err(error))) if error.is_loss() => {
                    result =
                        Err(anyhow!("records {} to {} are lost: {error}", span.first, span.end));
                }
                Some((_, entries)) => {
                    spans.extend(entries?.into_iter().filter(Segment::is_span));
                    spans.sort_by_key(|span| span.first);
                }
            }
        }
    }
}

fn retry_pause(began: Instant) -> Duration {
    LEAST_RETRY_PAUSE.max(began.elapsed() * RETRY_PAUSE_FACTOR)
}
