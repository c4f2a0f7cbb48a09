//! Sends a reply on its stream, and gives it up if its client is evicted for leaving replies unread.

use std::{pin::pin, sync::Arc, time::SystemTime};

use axum::{BoxError, response::Response};
use bytes::{Buf, BufMut, Bytes};
use futures::TryStreamExt;
use h2::{Reason, server::SendResponse};
use http::{
    HeaderValue,
    header::{CONTENT_LENGTH, DATE},
};
use tokio::sync::oneshot;

use crate::connections::{Connection, count_closed};

/// A longer reply is given to h2 as copies of this size, one at a time. h2 cannot take back a frame
/// that it has begun to write, and a slice would keep the whole reply.
const CHUNK_BYTES: usize = 64 << 10;

/// A part of a reply that h2 has yet to write.
pub struct Chunk {
    bytes: Bytes,
    lane: Arc<Connection>,
    _until_gone: oneshot::Sender<()>,
}

/// Returns once the socket has taken all of it. Every body that a port gives is whole in memory.
pub async fn send(
    mut reply: SendResponse<Chunk>,
    response: Response,
    lane: &Arc<Connection>,
) -> Result<(), BoxError> {
    let (mut head, body) = response.into_parts();
    // A reply's permits are tied to its last piece, so each is kept to the end.
    let pieces: Vec<Bytes> = body.into_data_stream().try_collect().await?;
    let mut left = pieces.iter().map(Bytes::len).sum::<usize>();
    if left > 0 {
        head.headers.insert(CONTENT_LENGTH, left.into());
    }
    head.headers.insert(DATE, HeaderValue::try_from(httpdate::fmt_http_date(SystemTime::now()))?);
    let mut stream = reply.send_response(Response::from_parts(head, ()), left == 0)?;
    let mut evicted = pin!(lane.evicted.notified());
    for bytes in chunks(&pieces, left) {
        left -= bytes.len();
        let (_until_gone, gone) = oneshot::channel();
        stream.send_data(Chunk { bytes, lane: lane.clone(), _until_gone }, left == 0)?;
        tokio::select! {
            biased;
            _ = gone => {}
            () = &mut evicted => {
                count_closed("unread");
                stream.send_reset(Reason::CANCEL);
                break;
            }
        }
    }
    Ok(())
}

/// `pieces` have `left` bytes in all.
fn chunks(pieces: &[Bytes], mut left: usize) -> impl Iterator<Item = Bytes> {
    let (mut later, mut current) = (pieces.iter(), &[][..]);
    std::iter::from_fn(move || {
        let length = Some(left.min(CHUNK_BYTES)).filter(|it| *it > 0)?;
        left -= length;
        if let [whole] = pieces
            && whole.len() == length
        {
            return Some(whole.clone());
        }
        let mut chunk = Vec::with_capacity(length).limit(length);
        while chunk.has_remaining_mut() {
            if current.is_empty() {
                current = later.next()?;
            }
            chunk.put(Buf::take(&mut current, chunk.remaining_mut()));
        }
        Some(chunk.into_inner().into())
    })
}

impl Buf for Chunk {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.lane.wrote(count);
        self.bytes.advance(count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_are_the_pieces_in_order_however_those_are_cut() {
        let text = Bytes::from_iter((0..3 * CHUNK_BYTES + 7).map(|at| (at % 251) as u8));
        let cases: [&[usize]; 5] =
            [&[0], &[9], &[text.len()], &[0, 1, 1, 9], &[5, CHUNK_BYTES, CHUNK_BYTES, text.len()]];
        for ends in cases {
            let starts = [0].iter().chain(ends);
            let pieces = Vec::from_iter(starts.zip(ends).map(|(from, to)| text.slice(*from..*to)));
            let length = ends[ends.len() - 1];
            let chunks = Vec::from_iter(chunks(&pieces, length));
            assert_eq!(chunks.len(), length.div_ceil(CHUNK_BYTES));
            assert_eq!(chunks.concat(), text[..length]);
        }
    }
}
