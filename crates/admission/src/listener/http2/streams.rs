//! The streams of one connection: what each frame does to them, and whose reply is written next.
//! It does no I/O, and runs no call.

use std::{collections::VecDeque, sync::Arc};

use alloy_primitives::map::HashMap;
use futures::future::AbortHandle;
use http::{Request, StatusCode};

use super::{
    frame::{self, Code, FIRST_WINDOW, Frame, MOST_WINDOW, PAYLOAD_BYTES, StreamId, u31},
    head::{Bad, Head},
    hpack::Decoder,
    inflow::{Inflow, WINDOW_BYTES},
    output::{Outflow, Output},
};
use crate::{connections::Connection, listener::BUFFER_BYTES, site::Reply};

/// The streams that one connection may have open.
pub const MOST_STREAMS: usize = 200;
/// It is given back as frames arrive, so bodies that wait for room take none from those that are read.
const CONNECTION_WINDOW: usize = MOST_STREAMS * WINDOW_BYTES;
const LEAVING_PING: [u8; 8] = *b"leaving.";

pub struct Streams {
    pub output: Output,
    /// Requests whose calls have yet to be started.
    pub arrived: Vec<(StreamId, Option<Request<()>>)>,
    open: HashMap<StreamId, Stream>,
    last_id: StreamId,
    /// A block of headers that further frames go on with, and whether it ends its stream.
    block: Option<(StreamId, bool, Vec<u8>)>,
    decoder: Decoder,
    /// The streams whose replies can go on, in turn.
    sending: VecDeque<StreamId>,
    /// What the peer takes: of all replies together, and of a new stream's.
    window: i64,
    first_window: i64,
    received_bytes: usize,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Serving,
    /// The peer has been told to open no more streams. Those that it has already opened are served.
    Leaving,
    Left,
}

pub struct Stream {
    pub inflow: Inflow,
    pub lane: Option<Arc<Connection>>,
    /// Its call, or else the watch over its unread reply.
    pub work: Option<Abort>,
    outflow: Option<Outflow>,
    is_sending: bool,
    window: i64,
}

pub struct Abort(pub AbortHandle);

impl Drop for Abort {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Streams {
    pub fn new() -> Self {
        let settings = [
            (frame::MAX_STREAMS, MOST_STREAMS),
            (frame::INITIAL_WINDOW, WINDOW_BYTES),
            (frame::MAX_HEADER_LIST, BUFFER_BYTES),
        ];
        let encode = |(name, value): (u16, _)| {
            [&name.to_be_bytes()[..], &(value as u32).to_be_bytes()].concat()
        };
        let (mut output, arrived, open, decoder, sending) = <(Output, _, _, _, _)>::default();
        output.frame(frame::SETTINGS, 0, 0, &settings.map(encode).concat());
        output.widen(0, CONNECTION_WINDOW - FIRST_WINDOW as usize);
        Self {
            output,
            arrived,
            open,
            last_id: 0,
            block: None,
            decoder,
            sending,
            window: FIRST_WINDOW,
            first_window: FIRST_WINDOW,
            received_bytes: 0,
            stage: Stage::Serving,
        }
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }

    pub fn get(&mut self, id: StreamId) -> Option<&mut Stream> {
        self.open.get_mut(&id)
    }

    /// Asks the peer to take its next requests elsewhere. Its answer to the ping shows that it has heard.
    pub fn leave(&mut self) {
        if self.stage == Stage::Serving {
            self.output.go_away(MOST_WINDOW as StreamId, Code::NoError);
            self.output.frame(frame::PING, 0, 0, &LEAVING_PING);
            self.stage = Stage::Leaving;
        }
    }

    pub fn has_left(&self) -> bool {
        self.stage == Stage::Left
    }

    pub fn fail(&mut self, code: Code) {
        self.open.clear();
        self.output.go_away(self.last_id, code);
    }

    pub fn reset(&mut self, id: StreamId, code: Code) {
        self.close(id);
        self.output.reset(id, code);
    }

    fn close(&mut self, id: StreamId) -> Option<Stream> {
        self.open
            .remove(&id)
            .inspect(|it| self.sending.retain(|other| !it.is_sending || *other != id))
    }

    /// So many more bytes of its body have been read.
    pub fn credit(&mut self, id: StreamId, bytes: usize) {
        if let Some(stream) = self.open.get_mut(&id).filter(|it| !it.inflow.has_ended()) {
            stream.inflow.widen(bytes);
            self.output.widen(id, bytes);
        }
    }

    /// An error ends the connection. None comes of what a proxy's client can have it send.
    pub fn receive(&mut self, frame: &Frame) -> Result<(), Code> {
        let id = frame.stream;
        if let Some((of, is_last, mut block)) = self.block.take() {
            if (frame.kind, id) != (frame::CONTINUATION, of) {
                return Err(Code::Protocol);
            }
            block.extend_from_slice(frame.payload);
            if frame.has(frame::END_HEADERS) {
                return self.on_headers(id, is_last, &block);
            }
            // A head that is only somewhat too large gets its own answer.
            if block.len() > BUFFER_BYTES + PAYLOAD_BYTES {
                return Err(Code::EnhanceYourCalm);
            }
            self.block = Some((id, is_last, block));
            return Ok(());
        }
        let is_opened = id % 2 == 1 && id <= self.last_id;
        match frame.kind {
            frame::HEADERS if id % 2 == 1 => {
                let (block, is_last) = (frame.content()?, frame.has(frame::END_STREAM));
                match frame.has(frame::END_HEADERS) {
                    true => self.on_headers(id, is_last, block)?,
                    false => self.block = Some((id, is_last, block.to_vec())),
                }
            }
            frame::DATA if is_opened => self.on_data(frame)?,
            frame::RESET if is_opened => _ = frame.exactly::<4>().map(|_| self.close(id))?,
            frame::WINDOW_UPDATE if is_opened || id == 0 => {
                self.on_window(id, u31(frame.exactly()?).into())?;
            }
            frame::SETTINGS if id == 0 => self.on_settings(frame)?,
            frame::PING if id == 0 => match frame.exactly()? {
                ping if !frame.has(frame::ACK) => {
                    self.output.frame(frame::PING, frame::ACK, 0, &ping)
                }
                LEAVING_PING if self.stage == Stage::Leaving => {
                    self.output.go_away(self.last_id, Code::NoError);
                    self.stage = Stage::Left;
                }
                _ => {}
            },
            frame::PRIORITY if id != 0 => _ = frame.exactly::<5>()?,
            frame::GO_AWAY if id == 0 => {}
            ..=frame::GO_AWAY | frame::WINDOW_UPDATE | frame::CONTINUATION => {
                return Err(Code::Protocol);
            }
            _ => {}
        }
        Ok(())
    }

    fn on_headers(&mut self, id: StreamId, is_last: bool, block: &[u8]) -> Result<(), Code> {
        let head = Head::decode(&mut self.decoder, block).ok_or(Code::Compression)?;
        if id <= self.last_id {
            // These are trailers, perhaps of a stream that has been reset meanwhile.
            let end = |it: &mut Stream| {
                if is_last { it.inflow.add(&[], true) } else { Err(Code::Protocol) }
            };
            if let Some(Err(code)) = self.open.get_mut(&id).map(end) {
                self.reset(id, code);
            }
            return Ok(());
        }
        self.last_id = id;
        let mut inflow = Inflow::new(head.as_ref().ok().and_then(|it| it.announced));
        if self.open.len() == MOST_STREAMS || self.stage == Stage::Left {
            self.output.reset(id, Code::RefusedStream);
        } else if matches!(head, Err(Bad::Malformed)) || (is_last && inflow.add(&[], true).is_err())
        {
            self.output.reset(id, Code::Protocol);
        } else {
            let (lane, work, outflow, is_sending) = Default::default();
            let window = self.first_window;
            self.open.insert(id, Stream { inflow, lane, work, outflow, is_sending, window });
            match head {
                Ok(head) => self.arrived.push((id, Some(head.request))),
                Err(_) => _ = self.reply(id, StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE.into()),
            }
        }
        Ok(())
    }

    fn on_data(&mut self, frame: &Frame) -> Result<(), Code> {
        let (id, data) = (frame.stream, frame.content()?);
        self.received_bytes += frame.payload.len();
        if self.received_bytes >= CONNECTION_WINDOW / 2 {
            self.output.widen(0, std::mem::take(&mut self.received_bytes));
        }
        let padding = frame.payload.len() - data.len();
        match self.open.get_mut(&id).map(|it| it.inflow.add(data, frame.has(frame::END_STREAM))) {
            Some(Err(code)) => self.reset(id, code),
            Some(Ok(())) if padding > 0 && !frame.has(frame::END_STREAM) => {
                self.output.widen(id, padding)
            }
            _ => {}
        }
        Ok(())
    }

    fn on_window(&mut self, id: StreamId, more: i64) -> Result<(), Code> {
        let widen = |window: &mut i64| {
            *window += more;
            match more {
                0 => Err(Code::Protocol),
                _ if *window > MOST_WINDOW => Err(Code::FlowControl),
                _ => Ok(()),
            }
        };
        if id == 0 {
            return widen(&mut self.window);
        }
        match self.open.get_mut(&id).map(|stream| (widen(&mut stream.window), stream)) {
            Some((Ok(()), stream)) => stream.resume(id, &mut self.sending),
            Some((Err(code), _)) => self.reset(id, code),
            None => {}
        }
        Ok(())
    }

    fn on_settings(&mut self, frame: &Frame) -> Result<(), Code> {
        if frame.has(frame::ACK) {
            return frame.exactly::<0>().map(drop);
        }
        let (settings, []) = frame.payload.as_chunks::<6>() else { return Err(Code::FrameSize) };
        let before = self.first_window;
        for &[high, low, ref value @ ..] in settings {
            match (u16::from_be_bytes([high, low]), u32::from_be_bytes(*value) as usize) {
                (frame::TABLE_SIZE, bytes) => self.output.limit_table(bytes),
                (frame::INITIAL_WINDOW, 0x8000_0000..) => return Err(Code::FlowControl),
                (frame::INITIAL_WINDOW, bytes) => self.first_window = bytes as i64,
                (frame::ENABLE_PUSH, 2..)
                | (frame::MAX_FRAME_SIZE, ..PAYLOAD_BYTES | 0x100_0000..) => {
                    return Err(Code::Protocol);
                }
                _ => {}
            }
        }
        self.output.frame(frame::SETTINGS, frame::ACK, 0, &[]);
        for (id, stream) in self.open.iter_mut().filter(|_| self.first_window != before) {
            stream.window += self.first_window - before;
            stream.resume(*id, &mut self.sending);
        }
        Ok(())
    }

    /// Gives the stream back, unless all of its reply has gone to the output at once.
    pub fn reply(&mut self, id: StreamId, reply: Reply) -> Option<&mut Stream> {
        let stream = self.open.get_mut(&id)?;
        stream.inflow.give_up();
        stream.outflow = Some(reply.into());
        match self.output.is_full() {
            true => stream.resume(id, &mut self.sending),
            false => self.send_frame(id),
        }
        self.open.get_mut(&id)
    }

    /// Fills the output with what the windows allow.
    pub fn send(&mut self) {
        while !self.output.is_full()
            && self.window > 0
            && let Some(id) = self.sending.pop_front()
        {
            self.open.entry(id).and_modify(|stream| stream.is_sending = false);
            self.send_frame(id);
        }
    }

    fn send_frame(&mut self, id: StreamId) {
        let Some(stream) = self.open.get_mut(&id) else { return };
        let Some(outflow) = &mut stream.outflow else { return };
        let sent = self.output.add(id, outflow, self.window.min(stream.window));
        (self.window, stream.window) = (self.window - sent as i64, stream.window - sent as i64);
        stream.lane.iter().for_each(|lane| lane.wrote(sent));
        if !outflow.is_done() {
            if stream.window > 0 {
                stream.resume(id, &mut self.sending);
            }
        } else if self.close(id).is_some_and(|it| !it.inflow.has_ended()) {
            // The rest of its request is not needed.
            self.output.reset(id, Code::NoError);
        }
    }
}

impl Stream {
    fn resume(&mut self, id: StreamId, sending: &mut VecDeque<StreamId>) {
        if self.outflow.is_some() && !std::mem::replace(&mut self.is_sending, true) {
            sending.push_back(id);
        }
    }
}
