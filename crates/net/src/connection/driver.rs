//! Moves frames between a connection and its socket.

use std::{
    future::{pending, poll_fn},
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    time::Duration,
};

use futures::future::BoxFuture;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio_util::io::InspectReader;

use super::{
    Call, Connection, Exchange, Kind, MAX_CALLS, WINDOW_BYTES,
    frame::{self, FRAME_BYTES, Frame},
};
use crate::{CallError, message, next_tick, versions};

const READ_BYTES: usize = 4 << 10;

/// When a silent connection is given up, which TCP would take many minutes to do.
pub struct Keepalive {
    /// Whole seconds of silence before a ping, and after it.
    pub before_ping_s: u32,
    pub after_ping_s: u32,
    /// Whether silence counts while no call has been made.
    pub while_idle: bool,
}

/// What differs between the caller's end and the callee's.
pub trait End: Send + Sync {
    const KEEPALIVE: Keepalive;

    /// Judges the other end's hello, which is `None` from a release that spoke HTTP/2.
    fn greet(&self, hello: Option<&[u8]>) -> Result<(), CallError>;

    /// Some bytes have arrived.
    fn heard(&self) {}

    /// The task that answers a call, or `None` if the call makes no sense.
    fn serve(&self, _head: &[u8], _exchange: Exchange) -> Option<BoxFuture<'static, ()>> {
        None
    }
}

/// Closes the connection even if its driver is dropped.
struct Closing(Arc<Connection>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.close(broken(io::Error::other("this end has closed it")));
    }
}

fn broken(cause: io::Error) -> CallError {
    CallError::InDoubt(format!("the connection has ended: {cause}"))
}

impl Connection {
    /// Runs until the connection fails, and says why.
    pub fn drive<E: End, S: AsyncRead + AsyncWrite>(
        self: Arc<Self>,
        socket: S,
        end: E,
    ) -> impl Future<Output = CallError> + use<E, S> {
        let closing = Closing(self);
        async move {
            let (this, heard_bytes) = (&closing.0, AtomicUsize::new(1));
            let (from, mut to) = tokio::io::split(socket);
            let received = metrics::counter!("kestrel_net_received_bytes_total");
            let from = InspectReader::new(from, |bytes: &[u8]| {
                if !bytes.is_empty() {
                    received.increment(bytes.len() as u64);
                    heard_bytes.fetch_add(bytes.len(), Relaxed);
                    end.heard();
                }
            });
            // It fits any socket's buffer, and must have left before the other end is refused.
            let mut hello = Vec::new();
            frame::write(&mut hello, Kind::Hello, 0, versions::hello().as_bytes());
            write_out(&mut to, &hello).await.ok();
            let error = tokio::select! {
                error = this.read(BufReader::with_capacity(READ_BYTES, from), &end) => error,
                never = this.keep_writing(to) => never,
                () = this.until_silent(E::KEEPALIVE, &heard_bytes) => {
                    broken(io::Error::other("the other end is silent"))
                }
            };
            this.close(error.clone());
            error
        }
    }

    /// A socket that fails here fails its reader too, once that has taken what has arrived.
    async fn keep_writing(&self, mut to: impl AsyncWrite + Unpin) -> ! {
        let sent = metrics::counter!("kestrel_net_sent_bytes_total");
        loop {
            let (bytes, room) = poll_fn(|context| {
                self.writer.register(context.waker());
                let state = &mut *self.state.lock();
                if state.unwritten.is_empty() {
                    return Poll::Pending;
                }
                let bytes = std::mem::take(&mut state.unwritten);
                Poll::Ready((bytes, std::mem::take(&mut state.taken_bytes)))
            })
            .await;
            sent.increment(bytes.len() as u64);
            match write_out(&mut to, &bytes).await {
                Ok(()) => self.room.add_permits(room),
                Err(_) => pending().await,
            }
        }
    }

    async fn read(
        self: &Arc<Self>,
        mut from: impl AsyncBufRead + Unpin,
        end: &impl End,
    ) -> CallError {
        let hello = read_hello(&mut from).await.map_err(broken);
        if let Err(refusal) = hello.and_then(|hello| end.greet(hello.as_deref())) {
            return refusal;
        }
        loop {
            if let Err(error) = frame::read(&mut from).await.and_then(|it| self.take(it, end)) {
                return broken(error);
            }
        }
    }

    fn take(self: &Arc<Self>, frame: Frame, end: &impl End) -> io::Result<()> {
        match frame.kind {
            // Whatever is waiting to be written answers it just as well.
            Kind::Ping if self.state.lock().unwritten.is_empty() => {
                self.write_now(Kind::Pong, 0, &[]);
            }
            Kind::Hello | Kind::Ping | Kind::Pong => {}
            Kind::Leader => {
                let name = str::from_utf8(&frame.bytes).ok().filter(|name| !name.is_empty());
                self.state.lock().leader = name.map(Into::into);
            }
            Kind::Open => self.start_handler(frame, end)?,
            Kind::Cancel => {
                self.remove(frame.call).and_then(|call| call.handler).inspect(|it| it.abort());
            }
            Kind::Check => self.answer_check(frame.call),
            Kind::Credit => self.take_credit(frame)?,
            _ => self.deliver(frame)?,
        }
        Ok(())
    }

    fn start_handler(self: &Arc<Self>, frame: Frame, end: &impl End) -> io::Result<()> {
        let (connection, number) = (self.clone(), frame.call);
        let handler = end.serve(&frame.bytes, Exchange { connection: self.clone(), number });
        let handler = handler.ok_or_else(|| io::Error::other("a call makes no sense"))?;
        {
            // A handler that has sent its reply still counts for a moment.
            let calls = &mut self.state.lock().calls;
            if calls.len() >= 2 * MAX_CALLS || calls.contains_key(&number) {
                return Err(io::Error::other("the caller has opened too many calls"));
            }
            calls.insert(number, Call::default());
        }
        let task = tokio::spawn(async move {
            handler.await;
            connection.remove(number);
        });
        if let Some(call) = self.state.lock().calls.get_mut(&number) {
            call.handler = Some(task.abort_handle());
        }
        Ok(())
    }

    /// A caller that reads nothing gets no answer, so that its checks cannot fill the buffer.
    fn answer_check(&self, call: u64) {
        let (has_call, unwritten) = {
            let state = self.state.lock();
            (state.calls.contains_key(&call), state.unwritten.len())
        };
        if has_call && unwritten == 0 {
            self.write_now(Kind::Pong, 0, &[]);
        } else if !has_call && unwritten < WINDOW_BYTES {
            let lost = CallError::InDoubt("the reply was lost".into());
            self.write_now(Kind::Failure, call, &message::encode(&lost).expect("an error encodes"));
        }
    }

    fn take_credit(&self, frame: Frame) -> io::Result<()> {
        let credit = frame.bytes.first_chunk().ok_or_else(|| io::Error::other("a short credit"))?;
        let senders = self.state.lock().calls.get_mut(&frame.call).map(|call| {
            call.sent_bytes = call.sent_bytes.saturating_sub(u32::from_le_bytes(*credit) as usize);
            std::mem::take(&mut call.senders)
        });
        senders.into_iter().flatten().for_each(Waker::wake);
        Ok(())
    }

    /// A frame for a call that has ended here is dropped.
    fn deliver(&self, Frame { kind, call, bytes }: Frame) -> io::Result<()> {
        let mut state = self.state.lock();
        let Some(call) = state.calls.get_mut(&call) else { return Ok(()) };
        call.received_bytes += frame::weight(bytes.len());
        if call.received_bytes > WINDOW_BYTES {
            return Err(io::Error::other("the other end has overrun a call's window"));
        }
        if let Some(intake) = &self.intake {
            call.held.arrive(intake, frame::weight(bytes.len()))?;
        }
        call.has_ended |= matches!(kind, Kind::LastMessage | Kind::Failure | Kind::End);
        call.unread.push_back((kind, bytes));
        let reader = call.reader.take();
        drop(state);
        reader.into_iter().for_each(Waker::wake);
        Ok(())
    }

    /// It counts its own ticks, so a pause of this process is not held against the other end.
    async fn until_silent(&self, keepalive: Keepalive, heard_bytes: &AtomicUsize) {
        let (mut silent_s, mut opened_when_heard, mut unanswered_bytes) = (0, 0, 0);
        while silent_s < keepalive.before_ping_s + keepalive.after_ping_s {
            next_tick(Duration::from_secs(1)).await;
            let (opened, is_idle) = {
                let state = self.state.lock();
                (state.opened, state.calls.is_empty() && state.opened == opened_when_heard)
            };
            let heard_bytes = heard_bytes.swap(0, Relaxed);
            if heard_bytes > 0 {
                (silent_s, opened_when_heard) = (0, opened);
            } else if silent_s > 0 || keepalive.while_idle || !is_idle {
                silent_s += 1;
            }
            unanswered_bytes += heard_bytes;
            if silent_s == keepalive.before_ping_s {
                self.write_now(Kind::Ping, 0, &[]);
            } else if unanswered_bytes >= FRAME_BYTES {
                // The other end's ping may be waiting behind megabytes.
                unanswered_bytes = 0;
                self.write_now(Kind::Pong, 0, &[]);
            }
        }
    }
}

async fn read_hello(from: &mut (impl AsyncBufRead + Unpin)) -> io::Result<Option<Vec<u8>>> {
    match from.fill_buf().await?.first() {
        Some(first) if *first != Kind::Hello as u8 => Ok(None),
        _ => Ok(Some(frame::read(from).await?.bytes)),
    }
}

async fn write_out(to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    to.write_all(bytes).await?;
    to.flush().await
}
