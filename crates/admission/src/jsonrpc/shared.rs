//! A large result that many clients ask for. It is encoded once, and compressed at most once.
//!
//! Each reply has its own ID, and a batch has other results too. Deflate lets blocks that end on a
//! byte be joined, so a reply is the shared compressed blocks with its own text stored around them.

use std::sync::Arc;

use bytes::Bytes;
use flate2::{Compress, Compression, Crc, FlushCompress};
use http::{HeaderMap, header::ACCEPT_ENCODING};
use tokio::sync::OnceCell;

use super::Json;

/// A smaller result costs less to copy than to share.
const LEAST_SHARED_BYTES: usize = 4 << 10;
/// RFC 1952's header with no optional field.
const GZIP_HEADER: &[u8] = b"\x1f\x8b\x08\0\0\0\0\0\0\xff";
/// An empty stored block that is marked as the last.
const LAST_BLOCK: [u8; 5] = [1, 0, 0, 0xff, 0xff];

/// A call's result.
#[derive(Clone)]
pub enum Encoded {
    Own(Json),
    Shared(Arc<SharedJson>),
}

pub struct SharedJson {
    id: u128,
    text: String,
    deflated: OnceCell<(Bytes, Crc)>,
}

impl From<Json> for Encoded {
    fn from(json: Json) -> Self {
        Self::Own(json)
    }
}

impl Encoded {
    /// For a result that will be cloned.
    pub fn shared(json: Json) -> Self {
        if json.get().len() < LEAST_SHARED_BYTES {
            return Self::Own(json);
        }
        let text = Box::<str>::from(json).into();
        Self::Shared(Arc::new(SharedJson { id: rand::random(), text, deflated: OnceCell::new() }))
    }

    /// What tells a shared result from every other, of any process.
    pub fn shared_id(&self) -> Option<u128> {
        match self {
            Self::Own(_) => None,
            Self::Shared(shared) => Some(shared.id),
        }
    }

    pub fn get(&self) -> &str {
        match self {
            Self::Own(json) => json.get(),
            Self::Shared(shared) => &shared.text,
        }
    }
}

impl SharedJson {
    pub(super) fn bytes(self: &Arc<Self>) -> Bytes {
        struct Text(Arc<SharedJson>);
        impl AsRef<[u8]> for Text {
            fn as_ref(&self) -> &[u8] {
                self.0.text.as_bytes()
            }
        }
        Bytes::from_owner(Text(self.clone()))
    }

    async fn deflated(self: &Arc<Self>) -> &(Bytes, Crc) {
        if !self.deflated.initialized() {
            // On a task of its own, so that clients who hang up cannot start it again and again.
            let this = self.clone();
            let once = async move {
                let text = this.bytes();
                this.deflated.get_or_init(|| kestrel_net::blocking(move || deflate(&text))).await;
            };
            tokio::spawn(once).await.expect("compressing does not panic");
        }
        self.deflated.get().expect("it has been made")
    }
}

/// Blocks that end on a byte, none of them marked as the last.
fn deflate(text: &[u8]) -> (Bytes, Crc) {
    let (mut compress, mut blocks) = (Compress::new(Compression::new(2), false), Vec::new());
    // It has finished only once it leaves room unused.
    while blocks.len() == blocks.capacity() || (compress.total_in() as usize) < text.len() {
        blocks.reserve(text.len() / 2 + 1);
        let rest = &text[compress.total_in() as usize..];
        compress.compress_vec(rest, &mut blocks, FlushCompress::Sync).expect("any bytes will do");
    }
    let mut crc = Crc::new();
    crc.update(text);
    (blocks.into_boxed_slice().into(), crc)
}

pub(super) fn accepts_gzip(headers: &HeaderMap) -> bool {
    let lists = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|it| it.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|item| {
        let (coding, weight) = item.split_once(';').unwrap_or((item, ""));
        let is_refused = weight.split_once('=').is_some_and(|(_, it)| it.trim().parse() == Ok(0.0));
        coding.trim().eq_ignore_ascii_case("gzip") && !is_refused
    })
}

/// `shared` lists the pieces that are shared results, by their rising indices.
pub(super) async fn gzip(pieces: Vec<Bytes>, shared: &[(usize, Arc<SharedJson>)]) -> Vec<Bytes> {
    let (mut zipped, mut crc) = (vec![Bytes::from_static(GZIP_HEADER)], Crc::new());
    let mut shared = shared.iter().peekable();
    for (index, piece) in pieces.into_iter().enumerate() {
        if let Some((_, result)) = shared.next_if(|(at, _)| *at == index) {
            let (blocks, its_crc) = result.deflated().await;
            zipped.push(blocks.clone());
            crc.combine(its_crc);
            continue;
        }
        crc.update(&piece);
        for block in piece.chunks(u16::MAX.into()) {
            let length = block.len() as u16;
            let header = [&[0][..], &length.to_le_bytes(), &(!length).to_le_bytes()].concat();
            zipped.extend([header.into(), piece.slice_ref(block)]);
        }
    }
    let end = [&LAST_BLOCK[..], &crc.sum().to_le_bytes(), &crc.amount().to_le_bytes()].concat();
    zipped.push(end.into());
    zipped
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use serde_json::value::{RawValue, to_raw_value};

    use super::{super::wire::Text, *};

    #[tokio::test]
    async fn a_library_reads_any_mix_of_shared_and_own_results() {
        let random = |count| Vec::from_iter((0..count).map(|_| rand::random::<u64>()));
        let json = |count| to_raw_value(&random(count)).unwrap();
        let shared = Encoded::shared(json(50_000));
        let others = [json(1).into(), json(10_000).into(), Encoded::shared(json(300))];
        let mut text = Text::default();
        for result in others.into_iter().flat_map(|other| [shared.clone(), other]) {
            text.push_reply(RawValue::NULL, Ok(result));
        }
        let (shared, pieces) = (std::mem::take(&mut text.shared), text.into_pieces(Vec::new()));
        let (plain, zipped) = (pieces.concat(), gzip(pieces, &shared).await.concat());
        let mut read = Vec::new();
        flate2::read::GzDecoder::new(&zipped[..]).read_to_end(&mut read).unwrap();
        assert!(read == plain && zipped.len() < plain.len() * 2 / 3);
    }

    #[test]
    fn only_a_client_that_asks_for_gzip_gets_it() {
        let accepts = |value: &str| {
            accepts_gzip(&HeaderMap::from_iter([(ACCEPT_ENCODING, value.parse().unwrap())]))
        };
        assert!(["gzip", "br, GZIP , deflate", "gzip;q=0.5"].into_iter().all(accepts));
        assert!(!["", "br", "gzip;q=0", "gzip; q=0.000", "not-gzip"].into_iter().any(accepts));
    }
}
