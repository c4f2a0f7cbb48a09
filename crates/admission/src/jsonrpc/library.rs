//! Which client library seems to have written a request.
//!
//! None of them names itself in a header that a browser keeps, but each writes a call's members in an
//! order of its own. Other programs use the same orders, so this may only choose between answers that
//! are both true.
//!
//! Go's client and jsonrpsee write as viem does, and are told from it by their headers, or by the line
//! break with which Go ends a message on a WebSocket. To miss viem is the worse mistake, so only what no
//! JavaScript runtime sends rules it out.

use http::{
    HeaderMap,
    header::{
        ACCEPT, ACCEPT_ENCODING, ORIGIN, SEC_WEBSOCKET_EXTENSIONS, SEC_WEBSOCKET_KEY, USER_AGENT,
    },
};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Library {
    Viem,
    /// viem with `batch` on, which sends even a lone call in an array.
    BatchingViem,
    Ethers,
    #[default]
    Other,
}

impl Library {
    pub(super) fn of(body: &[u8], is_native: bool) -> Self {
        let in_array = body.strip_prefix(b"[");
        let call = in_array.unwrap_or(body);
        // viem numbers its calls, and web3.js names them.
        let id = call.strip_prefix(br#"{"jsonrpc":"2.0","id":"#).and_then(<[u8]>::first);
        if is_native || body.ends_with(b"\n") {
            Self::Other
        } else if id.is_some_and(u8::is_ascii_digit) {
            in_array.map_or(Self::Viem, |_| Self::BatchingViem)
        } else if call.starts_with(br#"{"method":""#) {
            Self::Ethers
        } else {
            Self::Other
        }
    }
}

/// Whether these headers, of a request or of a WebSocket's handshake, are Go's or jsonrpsee's.
pub(super) fn is_native(headers: &HeaderMap) -> bool {
    let is_named =
        headers.get(USER_AGENT).is_some_and(|it| !it.as_bytes().starts_with(b"Go-http-client/"));
    match headers.contains_key(SEC_WEBSOCKET_KEY) {
        // The `ws` package names no agent either, but offers compression.
        true => {
            !is_named
                && !headers.contains_key(SEC_WEBSOCKET_EXTENSIONS)
                && !headers.contains_key(ORIGIN)
        }
        // A proxy that is written in Go may add its name, but passes on the `*/*` of `fetch`.
        // A program can give `fetch` any agent and `Accept`, but it then still offers more than gzip.
        false => {
            headers.get(ACCEPT).is_some_and(|it| it == "application/json")
                && (!is_named || headers.get(ACCEPT_ENCODING).is_some_and(|it| it == "gzip"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn programs_that_write_as_viem_does_are_not_taken_for_it() {
        const JSON: (&str, &str) = ("accept", "application/json");
        const ANY: (&str, &str) = ("accept", "*/*");
        const GO: (&str, &str) = ("user-agent", "Go-http-client/1.1");
        const SOCKET: (&str, &str) = ("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
        let cases: [(&[(&str, &str)], _, _); 11] = [
            (&[GO, JSON], "1", Library::Other),
            (&[JSON], "0", Library::Other),
            (&[GO, SOCKET], "1", Library::Other),
            (&[SOCKET], "0", Library::Other),
            (&[("user-agent", "node"), ANY], r#""9b1d""#, Library::Other),
            (&[("user-agent", "node"), ANY], "0", Library::Viem),
            (&[("user-agent", "Mozilla/5.0"), JSON], "0", Library::Viem),
            (&[GO, ANY], "0", Library::Viem),
            (&[], "0", Library::Viem),
            (&[SOCKET, ("sec-websocket-extensions", "permessage-deflate")], "0", Library::Viem),
            (&[SOCKET, ("origin", "https://shop.example")], "0", Library::Viem),
        ];
        for (fields, id, library) in cases {
            let parse =
                |(name, value): &(&str, &str)| (name.parse().unwrap(), value.parse().unwrap());
            let headers = HeaderMap::from_iter(fields.iter().map(parse));
            let body = format!(r#"{{"jsonrpc":"2.0","id":{id},"method":"eth_chainId"}}"#);
            assert_eq!(Library::of(body.as_bytes(), is_native(&headers)), library, "{fields:?}");
        }
    }

    #[test]
    fn a_go_program_that_names_itself_is_not_taken_for_viem() {
        let body = br#"{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}"#;
        for (encoding, library) in [("gzip", Library::Other), ("gzip, deflate", Library::Viem)] {
            let fields = [
                (USER_AGENT, "till/1.0"),
                (ACCEPT, "application/json"),
                (ACCEPT_ENCODING, encoding),
            ];
            let headers =
                HeaderMap::from_iter(fields.map(|(name, it)| (name, it.parse().unwrap())));
            assert_eq!(Library::of(body, is_native(&headers)), library);
        }
        assert_eq!(Library::of(&[&body[..], b"\n"].concat(), false), Library::Other);
    }
}
