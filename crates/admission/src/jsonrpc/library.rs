//! Which client library seems to have written a request.
//!
//! None of them names itself in a header that a browser keeps, but each writes a call's members in an
//! order of its own. Other programs use the same orders, so this may only choose between answers that
//! are both true.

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
    pub(super) fn of(body: &[u8]) -> Self {
        let in_array = body.strip_prefix(b"[");
        let call = in_array.unwrap_or(body);
        if call.starts_with(br#"{"jsonrpc":"2.0","id":"#) {
            in_array.map_or(Self::Viem, |_| Self::BatchingViem)
        } else if call.starts_with(br#"{"method":""#) {
            Self::Ethers
        } else {
            Self::Other
        }
    }
}
