//! The text of requests and replies.

use std::{borrow::Cow, fmt, marker::PhantomData, sync::Arc};

use bytes::Bytes;
use jsonrpsee::types::{ErrorCode, ErrorObject, ErrorObjectOwned, Params, TwoPointZero};
use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, MapAccess, SeqAccess, Visitor, value::MapAccessDeserializer},
};
use serde_json::{json, value::RawValue};

use super::{Answer, Encoded, shared::SharedJson};
use crate::Permit;

/// EIP-1474's code for "limit exceeded".
pub const LIMIT_EXCEEDED: i32 = -32005;
/// Shorter than any call.
const SHORTEST_ITEM_BYTES: usize = 16;
/// A longer string may hold only printable ASCII. A parser's error quotes a string
/// whole, and takes up to seven bytes for each of any other kind.
const TEXT_BYTES: usize = 64 << 10;
/// An answer this large is sent as it is, and smaller ones are gathered into pieces of this size.
const PIECE_BYTES: usize = 256 << 10;

pub struct Request<'a> {
    pub is_batch: bool,
    /// Notifications are left out, since no method takes one.
    pub calls: Vec<Call<'a>>,
}

pub struct Call<'a> {
    pub id: &'a RawValue,
    /// `None` if this is not a well-formed call.
    pub method: Option<Cow<'a, str>>,
    params: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Fields<'a> {
    #[serde(rename = "jsonrpc")]
    _version: TwoPointZero,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    id: Option<&'a RawValue>,
    #[serde(borrow)]
    method: Cow<'a, str>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct OnlyId<'a> {
    #[serde(borrow)]
    id: &'a RawValue,
}

fn even_if_null<'a, D: Deserializer<'a>>(value: D) -> Result<Option<&'a RawValue>, D::Error> {
    Deserialize::deserialize(value).map(Some)
}

impl<'a> Request<'a> {
    pub fn parse(body: &'a [u8], most_calls: usize) -> Result<Self, ErrorObjectOwned> {
        let text = str::from_utf8(body).or(Err(ErrorCode::ParseError))?;
        if body.len() > TEXT_BYTES && has_long_text(body) {
            let kib = TEXT_BYTES >> 10;
            return Err(over_limit(format!(
                "a string of over {kib} KiB may hold only printable ASCII"
            )));
        }
        if !text.trim_start().starts_with('[') {
            let item = serde_json::from_str(text).or(Err(ErrorCode::ParseError))?;
            return Ok(Self { is_batch: false, calls: Vec::from_iter(Call::parse(item)) });
        }
        // A batch of well-formed calls is read in one pass. Any other has its items read singly.
        let whole = first_items(text, most_calls + 1).ok().and_then(|items| {
            items.into_iter().map(|Object(fields)| Call::from_fields(fields)).collect()
        });
        let singly = || {
            first_items(text, most_calls + 1).map(|it| it.into_iter().map(Call::parse).collect())
        };
        let items: Vec<_> = whole.map_or_else(singly, Ok).or(Err(ErrorCode::ParseError))?;
        if items.len() > most_calls {
            return Err(over_limit(format!("a batch may hold {most_calls} calls")));
        }
        // An error for each of thousands of digits would be forty times the request.
        if items.is_empty() || items.len() > SHORTEST_ITEM_BYTES + text.len() / SHORTEST_ITEM_BYTES
        {
            return Err(ErrorCode::InvalidRequest.into());
        }
        Ok(Self { is_batch: true, calls: items.into_iter().flatten().collect() })
    }
}

impl<'a> Call<'a> {
    /// `None` for a notification.
    fn parse(item: &'a RawValue) -> Option<Self> {
        let object = Some(item.get()).filter(|text| text.starts_with('{')).unwrap_or_default();
        serde_json::from_str(object).ok().and_then(Self::from_fields).unwrap_or_else(|| {
            let id = serde_json::from_str(object).ok().map(|OnlyId { id }| id).filter(is_id);
            Some(Self { id: id.unwrap_or(RawValue::NULL), method: None, params: None })
        })
    }

    /// What [`Self::parse`] gives, if the ID is well formed.
    fn from_fields(Fields { id, method, params, .. }: Fields<'a>) -> Option<Option<Self>> {
        id.as_ref().is_none_or(is_id).then(|| Some(Self { id: id?, method: Some(method), params }))
    }

    pub fn params(&self) -> Params<'a> {
        Params::new(self.params.map(RawValue::get))
    }
}

fn has_long_text(json: &[u8]) -> bool {
    // Nearly every request ends here. With no early exit, this pass takes many bytes at a time.
    if json.iter().fold(true, |is_plain, &byte| is_plain & (byte <= b'~') & (byte != b'\\')) {
        return false;
    }
    let (mut bytes, mut opened_at, mut is_printable) = (json.iter().enumerate(), None, true);
    while let Some((at, byte)) = bytes.next() {
        match (byte, opened_at) {
            (b'\\', _) => is_printable &= matches!(bytes.next(), Some((_, b'"' | b'\\' | b'/'))),
            (b'"', None) => (opened_at, is_printable) = (Some(at + 1), true),
            (b'"', Some(start)) if at - start > TEXT_BYTES && !is_printable => return true,
            (b'"', Some(_)) => opened_at = None,
            _ => is_printable &= *byte <= b'~',
        }
    }
    false
}

fn is_id(id: &&RawValue) -> bool {
    !id.get().starts_with(['[', '{', 't', 'f'])
}

/// Fields that were written as an object. serde would also take a list of their values.
struct Object<'a>(Fields<'a>);

impl<'a> Deserialize<'a> for Object<'a> {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        struct OnlyObject;
        impl<'a> Visitor<'a> for OnlyObject {
            type Value = Fields<'a>;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("an object")
            }

            fn visit_map<A: MapAccess<'a>>(self, map: A) -> Result<Self::Value, A::Error> {
                Fields::deserialize(MapAccessDeserializer::new(map))
            }
        }
        from.deserialize_map(OnlyObject).map(Self)
    }
}

/// Keeps only so many items of a list, however long it is.
fn first_items<'a, T: Deserialize<'a>>(text: &'a str, most: usize) -> serde_json::Result<Vec<T>> {
    let mut json = serde_json::Deserializer::from_str(text);
    let items = json.deserialize_seq(FirstItems(most, PhantomData))?;
    json.end().map(|()| items)
}

struct FirstItems<T>(usize, PhantomData<T>);

impl<'a, T: Deserialize<'a>> Visitor<'a> for FirstItems<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut list: A) -> Result<Self::Value, A::Error> {
        let items = std::iter::from_fn(|| list.next_element().transpose());
        let items = items.take(self.0).collect::<Result<Vec<_>, _>>()?;
        while items.len() == self.0 && list.next_element::<IgnoredAny>()?.is_some() {}
        Ok(items)
    }
}

/// A reply's text. It is kept in pieces, so that making it never doubles its answers' memory.
#[derive(Default)]
pub struct Text {
    pieces: Vec<Bytes>,
    last: Vec<u8>,
    /// The pieces that are shared results, by their indices.
    pub shared: Vec<(usize, Arc<SharedJson>)>,
}

impl Text {
    pub fn push(&mut self, bytes: &[u8]) {
        self.last.extend(bytes);
    }

    pub fn push_reply(&mut self, id: &RawValue, answer: Answer<Encoded>) {
        /// Most replies fit in this, and so need one allocation.
        const USUAL_BYTES: usize = 256;
        self.last.reserve(USUAL_BYTES);
        self.push(br#"{"jsonrpc":"2.0","id":"#);
        self.push(id.get().as_bytes());
        self.push(if answer.is_ok() { br#","result":"# } else { br#","error":"# });
        let mut large = None;
        match answer {
            Ok(Encoded::Shared(result)) => {
                large = Some(result.bytes());
                self.shared.push((self.pieces.len() + 1, result));
            }
            Ok(Encoded::Own(result)) if result.get().len() >= PIECE_BYTES => {
                large = Some(Box::<str>::from(result).into_string().into());
            }
            Ok(Encoded::Own(result)) => self.push(result.get().as_bytes()),
            Err(error) => {
                serde_json::to_writer(&mut self.last, &error).expect("an error is plain JSON")
            }
        }
        if large.is_some() || self.last.len() >= PIECE_BYTES {
            self.pieces.push(std::mem::take(&mut self.last).into_boxed_slice().into());
            self.pieces.extend(large);
        }
        self.push(b"}");
    }

    pub fn bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum::<usize>() + self.last.len()
    }

    /// The permits end with the last piece.
    pub fn into_pieces(mut self, permits: Vec<Permit>) -> Vec<Bytes> {
        self.pieces.push(counted(self.last, permits));
        self.pieces
    }
}

/// The reply to a request whose calls were never told apart.
pub fn refusal(error: ErrorObjectOwned) -> Text {
    let mut text = Text::default();
    text.push_reply(RawValue::NULL, Err(error));
    text
}

/// Ties permits to bytes, so that they end when the last copy is written or given up.
pub fn counted(text: impl Into<Bytes>, permits: Vec<Permit>) -> Bytes {
    struct Counted {
        text: Bytes,
        _permits: Vec<Permit>,
    }
    impl AsRef<[u8]> for Counted {
        fn as_ref(&self) -> &[u8] {
            &self.text
        }
    }
    Bytes::from_owner(Counted { text: text.into(), _permits: permits })
}

pub fn over_limit(limit: impl fmt::Display) -> ErrorObjectOwned {
    ErrorObject::owned(LIMIT_EXCEEDED, format!("limit exceeded: {limit}"), None::<()>)
}

pub fn too_many_replies() -> ErrorObjectOwned {
    over_limit("too many replies are waiting to be read; ask again shortly")
}

/// In geth's words, which ethers knows.
pub fn no_such_method(name: &str) -> ErrorObjectOwned {
    let message = format!("the method {name:.64} does not exist/is not available");
    ErrorObject::owned(ErrorCode::MethodNotFound.code(), message, None::<()>)
}

pub fn busy() -> ErrorObjectOwned {
    let message = "busy: too many calls are waiting, and this one was not run; try again shortly";
    ErrorObject::owned(LIMIT_EXCEEDED, message, Some(json!({ "reason": "busy" })))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, value::to_raw_value};

    use super::*;

    #[test]
    fn a_reply_is_made_with_no_second_copy_of_its_answers() {
        let sizes = [vec![PIECE_BYTES / 3; 20], vec![5 * PIECE_BYTES, 1]].concat();
        let answers =
            Vec::from_iter(sizes.iter().map(|size| to_raw_value(&"x".repeat(*size)).unwrap()));
        let (large, mut text) = (answers[20].get().as_ptr(), Text::default());
        answers.into_iter().for_each(|answer| text.push_reply(RawValue::NULL, Ok(answer.into())));
        let (bytes, pieces) = (text.bytes(), text.into_pieces(Vec::new()));
        assert!(pieces.iter().all(|it| it.as_ptr() == large || it.len() < 2 * PIECE_BYTES));
        let whole = pieces.concat();
        let replies = serde_json::Deserializer::from_slice(&whole).into_iter::<Value>();
        let read = replies.map(|reply| reply.unwrap()["result"].as_str().unwrap().len());
        assert_eq!((Vec::from_iter(read), whole.len()), (sizes, bytes));
    }
}
