//! Positional parameters, read so that an error names the field.

use alloy_primitives::hex::FromHex;
use jsonrpsee::types::{Params, params::ParamsSequence};
use serde::Deserialize;

use crate::error::{Error, Result};

pub struct Args<'a>(ParamsSequence<'a>);

impl<'a> Args<'a> {
    pub fn new(params: &'a Params<'a>) -> Self {
        Self(params.sequence())
    }

    /// A lone parameter in hex. As clients write it, it needs no pass of the JSON parser.
    pub fn only_hex<T: Deserialize<'a> + FromHex>(
        params: &'a Params<'a>,
        field: &'static str,
    ) -> Result<T> {
        let digits = params.as_str().and_then(|text| text.strip_prefix("[\"")?.strip_suffix("\"]"));
        let plain =
            digits.filter(|digits| digits.starts_with("0x")).and_then(|it| T::from_hex(it).ok());
        plain.map_or_else(|| Self::new(params).required(field), Ok)
    }

    pub fn required<T: Deserialize<'a>>(&mut self, field: &'static str) -> Result<T> {
        self.optional(field)?.ok_or_else(|| Error::param(field, "it is required"))
    }

    /// A parameter that may be left out or `null`.
    pub fn optional<T: Deserialize<'a>>(&mut self, field: &'static str) -> Result<Option<T>> {
        self.0.optional_next().map_err(|error| {
            let detail =
                error.data().and_then(|data| serde_json::from_str::<String>(data.get()).ok());
            let detail = detail.as_deref().unwrap_or(error.message());
            Error::param(field, detail)
        })
    }
}
