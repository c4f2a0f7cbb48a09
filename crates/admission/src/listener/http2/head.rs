//! A request's head, from its block of headers.

use http::{
    HeaderMap, Request, Version,
    header::{CONNECTION, CONTENT_LENGTH, TE, TRANSFER_ENCODING, UPGRADE},
};

use super::hpack::{Decoder, Field};
use crate::listener::BUFFER_BYTES;

/// A field can be one byte on the wire, and a hundred in memory. A browser sends each cookie as one.
const MOST_HEADERS: usize = 256;

pub struct Head {
    pub request: Request<()>,
    pub announced: Option<usize>,
}

pub enum Bad {
    Malformed,
    TooLarge,
}

impl Head {
    /// `None` if the block cannot be decoded, which ends the connection.
    pub fn decode(decoder: &mut Decoder, block: &[u8]) -> Option<Result<Self, Bad>> {
        const USUAL_HEADERS: usize = 6;
        let (mut method, mut path, mut has_scheme, mut has_authority) = (None, None, false, false);
        let (mut headers, mut announced) = (HeaderMap::with_capacity(USUAL_HEADERS), None);
        let (mut bytes, mut is_malformed) = (0, false);
        decoder.decode(block, |field, more| {
            bytes += if headers.len() < MOST_HEADERS { more } else { BUFFER_BYTES };
            is_malformed |= match field {
                _ if bytes > BUFFER_BYTES => false,
                Field::Header(name, value) => {
                    let mut is_wrong = [CONNECTION, TRANSFER_ENCODING, UPGRADE].contains(name)
                        || (name == TE && value != "trailers");
                    if name == CONTENT_LENGTH {
                        let digits = value.to_str().ok().filter(|it| !it.starts_with('+'));
                        let length = digits.and_then(|it| it.parse().ok());
                        is_wrong =
                            length.is_none() || announced.is_some_and(|it| Some(it) != length);
                        announced = length;
                    }
                    is_wrong || headers.try_append(name, value.clone()).is_err()
                }
                _ if !headers.is_empty() => true,
                Field::Method(it) => method.replace(it.clone()).is_some(),
                Field::Path(it) => path.replace(it.clone()).is_some(),
                Field::Scheme => std::mem::replace(&mut has_scheme, true),
                Field::Authority => std::mem::replace(&mut has_authority, true),
                Field::Invalid => true,
            };
        })?;
        Some(match method.zip(path).filter(|_| has_scheme && !is_malformed) {
            _ if bytes > BUFFER_BYTES => Err(Bad::TooLarge),
            None => Err(Bad::Malformed),
            Some((method, path)) => {
                let mut request = Request::new(());
                (*request.method_mut(), *request.uri_mut()) = (method, path.into());
                (*request.headers_mut(), *request.version_mut()) = (headers, Version::HTTP_2);
                Ok(Self { request, announced })
            }
        })
    }
}
