//! Positional parameters, read so that an error names the field.

use alloy_primitives::hex::FromHex;
use jsonrpsee::types::{Params, params::ParamsSequence};
use serde::Deserialize;

use crate::{
    error::{Error, Result},
    limits::PARAM_VALUES,
};

/// `None` if the parameters hold too many values to be parsed.
pub struct Args<'a>(Option<ParamsSequence<'a>>);

impl<'a> Args<'a> {
    pub fn new(params: &'a Params<'a>) -> Self {
        let text = params.as_str().unwrap_or_default();
        let fits = text.len() <= PARAM_VALUES || count_values(text) <= PARAM_VALUES;
        Self(fits.then(|| params.sequence()))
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
        let too_many =
            || Error::Limit(format!("a call's parameters may hold {PARAM_VALUES} values"));
        self.0.as_mut().ok_or_else(too_many)?.optional_next().map_err(|error| {
            let detail =
                error.data().and_then(|data| serde_json::from_str::<String>(data.get()).ok());
            let detail = detail.as_deref().unwrap_or(error.message());
            Error::param(field, detail)
        })
    }
}

/// Each value in a list or an object follows its opening bracket or a comma. It stops at too many.
pub fn count_values(json: &str) -> usize {
    let (mut count, mut is_in_string, mut bytes) = (0, false, json.bytes());
    while count <= PARAM_VALUES
        && let Some(byte) = bytes.next()
    {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b'[' | b'{' | b',' if !is_in_string => count += 1,
            _ => {}
        }
    }
    count
}
