//! The compression of headers (RFC 7541).
//!
//! The table keeps each field parsed, so a field that a proxy repeats costs only a clone.

mod huffman;

use std::{collections::VecDeque, sync::LazyLock};

use bytes::Bytes;
use http::{
    HeaderName, HeaderValue, Method, StatusCode,
    header::{CONTENT_LENGTH, DATE},
    uri::PathAndQuery,
};

/// The protocol's default, which this end never changes.
const TABLE_BYTES: usize = 4_096;
/// What a field counts as, besides its name and its value.
const FIELD_BYTES: usize = 32;
/// Appendix A, from index 1.
const STATIC: &str = ":authority|:method GET|:method POST|:path /|:path /index.html|:scheme http|\
    :scheme https|:status 200|:status 204|:status 206|:status 304|:status 400|:status 404|:status 500|\
    accept-charset|accept-encoding gzip, deflate|accept-language|accept-ranges|accept|\
    access-control-allow-origin|age|allow|authorization|cache-control|content-disposition|\
    content-encoding|content-language|content-length|content-location|content-range|content-type|\
    cookie|date|etag|expect|expires|from|host|if-match|if-modified-since|if-none-match|if-range|\
    if-unmodified-since|last-modified|link|location|max-forwards|proxy-authenticate|\
    proxy-authorization|range|referer|refresh|retry-after|server|set-cookie|\
    strict-transport-security|transfer-encoding|user-agent|vary|via|www-authenticate";
const STATIC_FIELDS: usize = 61;
const STATUS_AT: usize = 8;
const LENGTH_AT: usize = 28;
const DATE_AT: usize = 33;

/// The first bits of each kind of instruction, and how many are left for its number.
#[derive(Clone, Copy)]
struct Prefix(u8, u8);
const INDEXED: Prefix = Prefix(0x80, 7);
const KEPT: Prefix = Prefix(0x40, 6);
const RESIZE: Prefix = Prefix(0x20, 5);
const LITERAL: Prefix = Prefix(0, 4);
const TEXT: Prefix = Prefix(0, 7);
const CODED_TEXT: Prefix = Prefix(0x80, 7);

#[derive(Clone, Debug, PartialEq)]
pub enum Field {
    Method(Method),
    Path(PathAndQuery),
    Scheme,
    Authority,
    Header(HeaderName, HeaderValue),
    /// It makes its request malformed, and still takes its place in the table.
    Invalid,
}

#[derive(Clone)]
enum Name {
    Method,
    Path,
    Scheme,
    Authority,
    Header(HeaderName),
    Invalid,
}

struct Entry {
    name: Name,
    name_bytes: usize,
    field: Field,
    bytes: usize,
}

pub struct Decoder {
    /// The newest first.
    table: VecDeque<Entry>,
    bytes: usize,
    most_bytes: usize,
}

impl Name {
    fn parse(text: &[u8]) -> Self {
        match text {
            b":method" => Self::Method,
            b":path" => Self::Path,
            b":scheme" => Self::Scheme,
            b":authority" => Self::Authority,
            _ => HeaderName::from_lowercase(text).map_or(Self::Invalid, Self::Header),
        }
    }

    fn with(self, name_bytes: usize, value: Bytes) -> Entry {
        let bytes = FIELD_BYTES + name_bytes + value.len();
        let field = match &self {
            Self::Method => Method::from_bytes(&value).ok().map(Field::Method),
            Self::Path if value.is_empty() => None,
            Self::Path => PathAndQuery::from_maybe_shared(value).ok().map(Field::Path),
            Self::Scheme => Some(Field::Scheme),
            Self::Authority => Some(Field::Authority),
            Self::Header(name) => {
                HeaderValue::from_maybe_shared(value).ok().map(|it| Field::Header(name.clone(), it))
            }
            Self::Invalid => None,
        };
        Entry { name: self, name_bytes, field: field.unwrap_or(Field::Invalid), bytes }
    }
}

impl Default for Decoder {
    fn default() -> Self {
        Self { table: VecDeque::new(), bytes: 0, most_bytes: TABLE_BYTES }
    }
}

impl Decoder {
    /// Gives `take` each field, and what it counts as. After `None` the connection cannot go on.
    pub fn decode(&mut self, mut block: &[u8], mut take: impl FnMut(&Field, usize)) -> Option<()> {
        let (block, mut has_field) = (&mut block, false);
        while let Some(&first) = block.first() {
            if INDEXED.starts(first) {
                let entry = self.entry(INDEXED.read(block)?)?;
                take(&entry.field, entry.bytes);
            } else if RESIZE.starts(first) {
                self.most_bytes =
                    RESIZE.read(block).filter(|it| *it <= TABLE_BYTES && !has_field)?;
                self.evict();
                continue;
            } else {
                let is_kept = KEPT.starts(first);
                let (name, name_bytes) = match if is_kept { KEPT } else { LITERAL }.read(block)? {
                    0 => read_text(block).map(|text| (Name::parse(&text), text.len()))?,
                    index => self.entry(index).map(|it| (it.name.clone(), it.name_bytes))?,
                };
                let entry = name.with(name_bytes, read_text(block)?);
                take(&entry.field, entry.bytes);
                if is_kept {
                    self.bytes += entry.bytes;
                    self.table.push_front(entry);
                    self.evict();
                }
            }
            has_field = true;
        }
        Some(())
    }

    fn entry(&self, index: usize) -> Option<&Entry> {
        static ENTRIES: LazyLock<Vec<Entry>> =
            LazyLock::new(|| {
                let fields = STATIC.split('|').map(|it| it.split_once(' ').unwrap_or((it, "")));
                Vec::from_iter(fields.map(|(name, value)| {
                    Name::parse(name.as_bytes()).with(name.len(), value.into())
                }))
            });
        match index.checked_sub(1)? {
            at @ ..STATIC_FIELDS => ENTRIES.get(at),
            at => self.table.get(at - STATIC_FIELDS),
        }
    }

    fn evict(&mut self) {
        while self.bytes > self.most_bytes {
            self.bytes -= self.table.pop_back().expect("the bytes are those of its entries").bytes;
        }
    }
}

/// It fills the peer's table with the first fields that it sends, and never evicts one. A port's replies
/// differ only in their lengths and dates.
pub struct Encoder {
    table: Vec<(HeaderName, HeaderValue)>,
    free_bytes: usize,
    must_clear: bool,
}

impl Default for Encoder {
    fn default() -> Self {
        Self { table: Vec::new(), free_bytes: TABLE_BYTES, must_clear: false }
    }
}

impl Encoder {
    /// A peer that allows less than the default gets no use of its table.
    pub fn limit_table(&mut self, bytes: usize) {
        if bytes < TABLE_BYTES {
            *self = Self { table: Vec::new(), free_bytes: 0, must_clear: true };
        }
    }

    pub fn begin(&mut self, out: &mut Vec<u8>, status: StatusCode, date: &[u8]) {
        if std::mem::take(&mut self.must_clear) {
            RESIZE.write(out, 0);
        }
        match status {
            StatusCode::OK => INDEXED.write(out, STATUS_AT),
            _ => write_literal(out, STATUS_AT, status.as_str().as_bytes()),
        }
        write_literal(out, DATE_AT, date);
    }

    pub fn add_length(&self, out: &mut Vec<u8>, length: usize) {
        write_literal(out, LENGTH_AT, itoa::Buffer::new().format(length).as_bytes());
    }

    pub fn add(&mut self, out: &mut Vec<u8>, field: &(HeaderName, HeaderValue)) {
        if let Some(age) = self.table.iter().rev().position(|it| it == field) {
            return INDEXED.write(out, STATIC_FIELDS + 1 + age);
        }
        let (name, value) = field;
        let left = self.free_bytes.checked_sub(FIELD_BYTES + name.as_str().len() + value.len());
        match left.filter(|_| name != CONTENT_LENGTH && name != DATE) {
            Some(left) => {
                KEPT.write(out, 0);
                self.table.push(field.clone());
                self.free_bytes = left;
            }
            None => LITERAL.write(out, 0),
        }
        write_text(out, name.as_ref());
        write_text(out, value.as_bytes());
    }
}

impl Prefix {
    fn starts(self, byte: u8) -> bool {
        byte >> self.1 == self.0 >> self.1
    }

    /// No number that fits in a block of headers takes more than three further bytes.
    fn read(self, block: &mut &[u8]) -> Option<usize> {
        let most = (1 << self.1) - 1;
        let mut number = usize::from(*block.split_off_first()?) & most;
        if number < most {
            return Some(number);
        }
        for shift in [0, 7, 14, 21] {
            let byte = *block.split_off_first()?;
            number += usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    fn write(self, out: &mut Vec<u8>, number: usize) {
        let most = (1 << self.1) - 1;
        out.push(self.0 | number.min(most) as u8);
        if let Some(mut rest) = number.checked_sub(most) {
            while rest >= 0x80 {
                out.push(rest as u8 | 0x80);
                rest >>= 7;
            }
            out.push(rest as u8);
        }
    }
}

fn read_text(block: &mut &[u8]) -> Option<Bytes> {
    let is_coded = CODED_TEXT.starts(*block.first()?);
    let length = TEXT.read(block)?;
    let text = block.split_off(..length)?;
    Some(if is_coded { huffman::decode(text)? } else { text.to_vec() }.into())
}

fn write_text(out: &mut Vec<u8>, text: &[u8]) {
    TEXT.write(out, text.len());
    out.extend_from_slice(text);
}

fn write_literal(out: &mut Vec<u8>, name_at: usize, value: &[u8]) {
    LITERAL.write(out, name_at);
    write_text(out, value);
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    fn fields(decoder: &mut Decoder, block: &[u8]) -> Option<Vec<Field>> {
        let mut fields = Vec::new();
        decoder.decode(block, |field, _| fields.push(field.clone())).map(|()| fields)
    }

    fn header(name: &str, value: &str) -> (HeaderName, HeaderValue) {
        (name.parse().unwrap(), value.parse().unwrap())
    }

    /// RFC 7541, appendix C.4.
    #[test]
    fn the_standards_requests_are_read() {
        let mut decoder = Decoder::default();
        let blocks: [&[u8]; 3] = [
            b"\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff",
            b"\x82\x86\x84\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf",
            b"\x82\x87\x85\xbf\x40\x88\x25\xa8\x49\xe9\x5b\xa9\x7d\x7f\x89\x25\xa8\x49\xe9\x5b\xb8\xe8\xb4\xbf",
        ];
        let [_, second, third] = blocks.map(|block| fields(&mut decoder, block).unwrap());
        let field = |(name, value)| Field::Header(name, value);
        assert_eq!(second[3..], [Field::Authority, field(header("cache-control", "no-cache"))]);
        let (path, own) = ("/index.html".parse().unwrap(), header("custom-key", "custom-value"));
        let start =
            [Field::Method(Method::GET), Field::Scheme, Field::Path(path), Field::Authority];
        assert_eq!(third, [&start[..], &[field(own)]].concat());
        assert_eq!(decoder.bytes, 164);
        assert_eq!(fields(&mut decoder, b"\xbd").unwrap(), [field(header("www-authenticate", ""))]);
    }

    #[test]
    fn a_broken_block_is_an_error() {
        let blocks: [&[u8]; 8] = [
            b"\x80",
            b"\xbe",
            b"\x82\x20",
            b"\x3f\xe2\x1f",
            b"\x04\x05/",
            b"\x04\x81\x00",
            b"\x04\x84\xff\xff\xff\xff",
            b"\xff\xff\xff\xff\xff\xff\x01",
        ];
        for block in blocks {
            assert_eq!(fields(&mut Decoder::default(), block), None, "{block:x?}");
        }
    }

    #[test]
    fn no_block_makes_the_table_outgrow_its_limit() {
        let (mut rng, mut decoder) = (SmallRng::seed_from_u64(1), Decoder::default());
        for _ in 0..200_000 {
            let mut block = vec![0x40 | rng.random_range(0..0x3f), rng.random_range(0..9) * 17];
            block.extend((0..block[1] & 0x7f).map(|_| rng.random::<u8>()));
            block.extend((0..rng.random_range(0..3)).map(|_| rng.random::<u8>()));
            fields(&mut decoder, &block);
            assert!(decoder.bytes <= TABLE_BYTES);
            assert_eq!(decoder.bytes, decoder.table.iter().map(|it| it.bytes).sum::<usize>());
        }
    }

    #[test]
    fn fields_are_read_as_they_were_written_when_the_table_fills_or_is_taken_away() {
        let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
        for round in 0..400 {
            if round == 300 {
                encoder.limit_table(0);
            }
            let sent = [header("a", "same"), header("b", &"x".repeat(round % 150))];
            let mut block = Vec::new();
            encoder.begin(&mut block, StatusCode::OK, b"today");
            encoder.add_length(&mut block, round);
            sent.iter().for_each(|field| encoder.add(&mut block, field));
            let added = [header("date", "today"), header("content-length", &round.to_string())];
            let all = added.into_iter().chain(sent).map(|(name, value)| Field::Header(name, value));
            assert_eq!(fields(&mut decoder, &block).unwrap()[1..], Vec::from_iter(all));
        }
        assert!(decoder.table.is_empty());
    }
}
