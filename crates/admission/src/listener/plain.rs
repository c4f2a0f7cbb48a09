//! HTTP/1.1 for small, plain requests, which are all that a wallet makes.
//!
//! hyper keeps 16 KiB of buffers for each connection, and a wallet's connection waits for a whole
//! proof. Here one keeps none between a request and its reply. The first request that is anything else
//! gives the connection to hyper for good, with all that has been read of it. So no request is refused
//! here, and only one with a single, plain `Content-Length` is told from the next.

use std::{
    future::poll_fn,
    io::{self, Write},
    mem::MaybeUninit,
    pin::Pin,
    time::{Duration, SystemTime},
};

use axum::{body::Body, extract::Request};
use http::header::{CONNECTION, CONTENT_LENGTH, EXPECT, TRANSFER_ENCODING, UPGRADE};
use httparse::Status::{self, Complete, Partial};
use httpdate::HttpDate;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufWriter, ReadBuf},
    time::timeout,
};

use crate::site::Reply;

/// A request is small if it has no more than this, with its head.
const REQUEST_BYTES: usize = 8 << 10;
const MOST_HEADERS: usize = 48;
/// It must also be whole this soon after its first byte. The usual deadlines judge a slower one.
pub const ARRIVAL_TIME: Duration = Duration::from_millis(250);
/// A reply's smaller pieces are written together, up to this much at once.
const WRITE_BYTES: usize = 16 << 10;

/// Serves requests until the connection ends, or is `dismissed` between two. Returns what has been read
/// of a request that is not plain.
pub async fn serve<Responding: Future<Output = Reply>>(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    respond: impl Fn(Request) -> Responding,
    mut dismissed: Pin<&mut impl Future<Output = ()>>,
) -> io::Result<Option<Vec<u8>>> {
    let mut unread = Vec::new();
    loop {
        if unread.is_empty() {
            tokio::select! {
                biased;
                read = read_more(stream, &mut unread) => read?,
                () = &mut dismissed => return Ok(None),
            }
        }
        let responding = match Box::pin(timeout(ARRIVAL_TIME, next(stream, &mut unread))).await {
            Ok(Ok(Some(request))) => respond(request),
            Ok(Err(error)) => return Err(error),
            Ok(Ok(None)) | Err(_) => return Ok(Some(unread)),
        };
        // A filter's poll takes its changes in its last step, so each step first looks for a hang-up.
        let writing = tokio::select! {
            biased;
            Err(hung_up) = read_ahead(stream, &mut unread) => return Err(hung_up),
            response = responding => Box::pin(write(stream, response)),
        };
        if !writing.await? {
            return stream.shutdown().await.map(|()| None);
        }
    }
}

/// Fails at the end of the stream. It holds no buffer while it waits.
fn read_more<'a>(
    stream: &'a mut (impl AsyncRead + Unpin),
    unread: &'a mut Vec<u8>,
) -> impl Future<Output = io::Result<()>> + 'a {
    poll_fn(|context| {
        let mut room = [MaybeUninit::uninit(); REQUEST_BYTES];
        let mut read = ReadBuf::uninit(&mut room);
        Pin::new(&mut *stream).poll_read(context, &mut read).map(|done| {
            match done.map(|()| read.filled())? {
                [] => Err(io::ErrorKind::UnexpectedEof.into()),
                bytes => Write::write_all(unread, bytes),
            }
        })
    })
}

/// Fails if the client hangs up, unless it has first sent a great deal more.
async fn read_ahead(stream: &mut (impl AsyncRead + Unpin), unread: &mut Vec<u8>) -> io::Result<()> {
    while unread.len() < REQUEST_BYTES {
        read_more(stream, unread).await?;
    }
    Ok(())
}

/// Takes the next request out of `unread`, if it is plain.
async fn next(
    stream: &mut (impl AsyncRead + Unpin),
    unread: &mut Vec<u8>,
) -> io::Result<Option<Request>> {
    loop {
        match parse(unread) {
            None => return Ok(None),
            Some(Partial) => read_more(stream, unread).await?,
            Some(Complete((request, length))) => {
                *unread = unread[length..].to_vec();
                return Ok(Some(request));
            }
        }
    }
}

/// The request with which `bytes` start, and its length. `None` if that is not plain.
fn parse(bytes: &[u8]) -> Option<Status<(Request, usize)>> {
    let mut fields = [httparse::EMPTY_HEADER; MOST_HEADERS];
    let mut head = httparse::Request::new(&mut fields);
    let Complete(body_start) = head.parse(bytes).ok()? else {
        return (bytes.len() < REQUEST_BYTES).then_some(Partial);
    };
    // A browser asks leave with OPTIONS before its first call.
    let method =
        head.method.filter(|it| matches!(*it, "POST" | "OPTIONS") && head.version == Some(1))?;
    let request = Request::builder().method(method).uri(head.path?);
    let request =
        head.headers.iter().fold(request, |request, it| request.header(it.name, it.value));
    let headers = request.headers_ref()?;
    let stays_open = headers
        .get_all(CONNECTION)
        .iter()
        .all(|it| it.as_bytes().eq_ignore_ascii_case(b"keep-alive"));
    let asks_more =
        [EXPECT, TRANSFER_ENCODING, UPGRADE].iter().any(|name| headers.contains_key(name));
    let mut lengths = headers.get_all(CONTENT_LENGTH).iter();
    let body_bytes: u16 = match (lengths.next(), lengths.next()) {
        (None, _) => 0,
        (Some(length), None) if length.as_bytes().iter().all(u8::is_ascii_digit) => {
            length.to_str().ok()?.parse().ok()?
        }
        _ => return None,
    };
    let end = body_start + usize::from(body_bytes);
    (stays_open && !asks_more && end <= REQUEST_BYTES).then_some(())?;
    let Some(body) = bytes.get(body_start..end) else { return Some(Partial) };
    Some(Complete((request.body(Body::from(body.to_vec())).ok()?, end)))
}

/// Returns whether the connection stays open.
async fn write(stream: &mut (impl AsyncWrite + Unpin), reply: Reply) -> io::Result<bool> {
    let (length, date) = (reply.length(), HttpDate::from(SystemTime::now()));
    let mut head = Vec::with_capacity(512);
    write!(head, "HTTP/1.1 {}\r\ndate: {date}\r\ncontent-length: {length}\r\n", reply.status)?;
    for (name, value) in reply.headers.iter().filter(|(name, _)| name != CONTENT_LENGTH) {
        [name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"]
            .iter()
            .for_each(|it| head.extend_from_slice(it));
    }
    head.extend_from_slice(b"\r\n");
    let mut stream = BufWriter::with_capacity(WRITE_BYTES.min(head.len() + length), stream);
    stream.write_all(&head).await?;
    for piece in &reply.pieces {
        stream.write_all(piece).await?;
    }
    stream.flush().await?;
    Ok(reply.headers.iter().all(|(name, _)| name != CONNECTION))
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending, pin::pin};

    use super::*;

    #[tokio::test]
    async fn a_request_whose_client_has_already_hung_up_is_not_finished() {
        let (mut client, mut stream) = tokio::io::duplex(REQUEST_BYTES);
        client.write_all(b"POST / HTTP/1.1\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        drop(client);
        let is_finished = Cell::new(false);
        let respond = |_| async {
            is_finished.set(true);
            http::StatusCode::OK.into()
        };
        assert!(serve(&mut stream, respond, pin!(pending())).await.is_err());
        assert!(!is_finished.get());
    }
}
