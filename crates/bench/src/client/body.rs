//! Reading the body of a reply, within viem's limit.

use std::io::Read;

use flate2::read::GzDecoder;
use http::{Response, header::CONTENT_ENCODING};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};

use super::Failure;

/// viem's `maxResponseBodySize`, which counts the text after it is unzipped.
const MOST_BYTES: usize = 10 << 20;
/// No error is longer.
const LONGEST_ERROR: usize = 16 << 10;

/// Returns the text, and adds what crossed the network to `bytes`.
///
/// Thousands of wallets may be reading megabytes each, which one generator could neither keep nor parse.
/// So one that `skims` downloads a long reply whole, but gets `None` for it.
pub async fn read(
    response: Response<Incoming>,
    skims: bool,
    bytes: &mut u64,
) -> Result<Option<Vec<u8>>, Failure> {
    let is_zipped = response.headers().get(CONTENT_ENCODING).is_some_and(|it| it == "gzip");
    let (mut body, mut kept, mut size) = (response.into_body(), Vec::new(), 0);
    while size + body.size_hint().lower() as usize <= MOST_BYTES {
        let Some(frame) = body.frame().await else {
            // A gzip stream ends with the length of its text.
            let unzipped =
                kept.last_chunk().filter(|_| is_zipped).map(|it| u32::from_le_bytes(*it));
            return match unzipped.map_or(size, |length| length as usize) {
                length if length > MOST_BYTES => Err(Failure::TooLarge),
                length if skims && length.max(size) > LONGEST_ERROR => Ok(None),
                _ if is_zipped => unzip(&kept).map(Some),
                _ => Ok(Some(kept)),
            };
        };
        let piece = frame.or(Err(Failure::Broken))?.into_data().unwrap_or_default();
        (size, *bytes) = (size + piece.len(), *bytes + piece.len() as u64);
        if skims && size > LONGEST_ERROR {
            kept.extend(&piece[piece.len().saturating_sub(4)..]);
            kept.drain(..kept.len() - 4);
        } else {
            kept.extend_from_slice(&piece);
        }
    }
    Err(Failure::TooLarge)
}

fn unzip(zipped: &[u8]) -> Result<Vec<u8>, Failure> {
    let mut text = Vec::new();
    GzDecoder::new(zipped)
        .take(MOST_BYTES as u64)
        .read_to_end(&mut text)
        .or(Err(Failure::Garbled))?;
    Ok(text)
}
