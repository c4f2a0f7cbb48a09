//! Takes out of a result whatever depends on others' business.

use kestrel_admission::jsonrpc::Json;
use serde_json::{Map, Value, json, value::RawValue};

/// The fields of a header that no transaction can change, and its hashes. Any other becomes zero.
const KEPT: [&str; 10] = [
    "hash",
    "parentHash",
    "number",
    "timestamp",
    "miner",
    "gasLimit",
    "baseFeePerGas",
    "nonce",
    "sha3Uncles",
    "requestsHash",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Redaction {
    None,
    Header,
    /// It is made from the result of this method, which gives the header alone.
    Block(&'static str),
    Fees,
    Receipt,
}

impl Redaction {
    /// The method whose result is redacted for a call of `method`.
    pub fn source(self, method: &'static str) -> &'static str {
        if let Self::Block(header) = self { header } else { method }
    }

    /// `None` if the result stays as it is.
    pub fn apply(self, result: &str) -> Option<Json> {
        let text = match self {
            _ if result == "null" => return None,
            Self::None => return None,
            Self::Receipt => own_gas(result),
            Self::Header | Self::Block(_) | Self::Fees => self.blank(result),
        };
        // A result of another form than expected shows nothing.
        Some(text.and_then(|it| RawValue::from_string(it).ok()).unwrap_or_default())
    }

    fn blank(self, result: &str) -> Option<String> {
        let mut fields: Map<String, Value> = serde_json::from_str(result).ok()?;
        for (name, value) in &mut fields {
            match (self, name.as_str()) {
                (Self::Fees, "gasUsedRatio") => value.as_array_mut()?.fill(json!(0.0)),
                (Self::Fees, _) => {}
                (_, name) if KEPT.contains(&name) => {}
                (_, "extraData") => *value = json!("0x"),
                _ => *value = zero_like(value),
            }
        }
        fields.insert("redacted".into(), true.into());
        if let Self::Block(_) = self {
            fields.extend(["uncles", "transactions"].map(|name| (name.into(), json!([]))));
            fields.insert("transactionsOmitted".into(), true.into());
        }
        serde_json::to_string(&fields).ok()
    }
}

/// A hash or a bloom keeps its length, and a number does not.
fn zero_like(value: &Value) -> Value {
    let digits = value.as_str().and_then(|it| it.strip_prefix("0x")).map(str::len);
    let zeros = |digits| format!("0x{}", "0".repeat(if digits < 64 { 1 } else { digits }));
    digits.map(zeros).into()
}

/// Gives `cumulativeGasUsed` the value of `gasUsed`. Every payment has a receipt, so this does not parse
/// it. Its strings are all hex or fixed words, so a name cannot turn up elsewhere.
fn own_gas(receipt: &str) -> Option<String> {
    let (before, rest) = receipt.split_once(r#""cumulativeGasUsed":""#)?;
    let (_, after) = rest.split_once('"')?;
    let (own, _) = receipt.rsplit_once(r#""gasUsed":""#)?.1.split_once('"')?;
    Some(format!(r#"{before}"cumulativeGasUsed":"{own}"{after}"#))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_that_a_header_gains_is_blank_and_an_unexpected_result_is_null() {
        let header = json!({ "number": "0x7", "newCount": "0x12345", "newList": ["0x1"] });
        let shown = Redaction::Header.apply(&header.to_string()).unwrap();
        let blank =
            json!({ "number": "0x7", "newCount": "0x0", "newList": null, "redacted": true });
        assert_eq!(serde_json::from_str::<Value>(shown.get()).unwrap(), blank);
        for redaction in [Redaction::Header, Redaction::Fees, Redaction::Receipt] {
            assert_eq!(redaction.apply("[1]").unwrap().get(), "null");
        }
    }
}
