//! A call's one parameter object, read field by field so that each error names its field.

use std::{collections::BTreeMap, fmt, str::FromStr};

use alloy_primitives::{Address, B256};
use jsonrpsee::types::Params;
use kestrel_protocol::Amount;
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeOwned, MapAccess, Visitor},
};
use serde_json::value::RawValue;

use super::{
    error::Error,
    limits::{FIELDS, NAME_BYTES},
};
use crate::rules::{BankId, Registry};

/// How much of a client's own text an error repeats.
const QUOTED_CHARS: usize = 200;

#[derive(Default)]
pub struct Fields<'a>(BTreeMap<String, &'a RawValue>);

/// It stops at the first field too many, since each takes far more memory than its text.
impl<'a> Deserialize<'a> for Fields<'a> {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Self::default())
    }
}

impl<'a> Visitor<'a> for Fields<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut object: A) -> Result<Self, A::Error> {
        for _ in 0..=FIELDS {
            let Some((name, value)) = object.next_entry()? else { return Ok(self) };
            self.0.insert(name, value);
        }
        Err(de::Error::custom("too many fields"))
    }
}

impl<'a> Fields<'a> {
    pub fn new(params: &'a Params<'_>) -> Result<Self, Error> {
        let text = params.as_str().unwrap_or("null");
        let none = || serde_json::from_str::<Option<[(); 0]>>(text).map(|_| Self::default());
        serde_json::from_str(text).map(|[fields]: [Self; 1]| fields).or_else(|_| none()).map_err(
            |_| {
                Error::invalid(
                    "params",
                    format!("must be a list of one object of up to {FIELDS} fields"),
                )
            },
        )
    }

    /// Refuses whatever was not taken, so that a misspelt option is never silently ignored.
    pub fn finish(self) -> Result<(), Error> {
        match self.0.keys().next() {
            Some(unknown) => Err(Error::invalid(quote(unknown), "this method has no such field")),
            None => Ok(()),
        }
    }

    /// Reads a field with `read` if it is there and not `null`.
    pub fn optional<T>(
        &mut self,
        name: &'static str,
        read: impl FnOnce(&mut Self, &'static str) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        if self.0.get(name).is_none_or(|raw| raw.get() == "null") {
            self.0.remove(name);
            return Ok(None);
        }
        read(self, name).map(Some)
    }

    pub fn take<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<T, Error> {
        let raw = self.0.remove(name).ok_or_else(|| Error::invalid(name, "is missing"))?;
        let mut json = serde_json::Deserializer::from_str(raw.get());
        serde_path_to_error::deserialize(&mut json).map_err(|error| {
            let field = match error.path().to_string() {
                whole if whole == "." => name.to_owned(),
                index if index.starts_with('[') => format!("{name}{index}"),
                key => format!("{name}.{key}"),
            };
            // The line and column would count from the start of this field, which helps nobody.
            let problem = error.inner().to_string();
            let problem = problem.rsplit_once(" at line ").map_or(&*problem, |(text, _)| text);
            Error::invalid(quote(&field), quote(problem))
        })
    }

    fn text_as<T>(
        &mut self,
        name: &'static str,
        expected: &str,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Result<T, Error> {
        let raw = self.0.remove(name).ok_or_else(|| Error::invalid(name, "is missing"))?;
        let parsed = serde_json::from_str::<String>(raw.get()).ok().and_then(|text| parse(&text));
        parsed.ok_or_else(|| Error::invalid(name, format!("must be {expected}")))
    }

    pub fn name(&mut self, name: &'static str) -> Result<String, Error> {
        let text: String = self.take(name)?;
        if text.is_empty() || text.len() > NAME_BYTES {
            return Err(Error::invalid(name, format!("must have 1 to {NAME_BYTES} bytes")));
        }
        Ok(text)
    }

    /// A text for people, in any language.
    pub fn text(&mut self, name: &'static str) -> Result<String, Error> {
        Some(self.name(name)?).filter(|text| !text.contains(char::is_control)).ok_or_else(|| {
            Error::invalid(name, "must have no control character, such as a line end")
        })
    }

    pub fn parsed<T: FromStr<Err: ToString>>(&mut self, name: &'static str) -> Result<T, Error> {
        self.take::<String>(name)?.parse().map_err(|problem| Error::invalid(name, problem))
    }

    pub fn number(&mut self, name: &'static str) -> Result<u64, Error> {
        let expected = "a hex quantity such as \"0x1f\", below 2^64";
        self.text_as(name, expected, |text| quantity(text)?.try_into().ok())
    }

    pub fn amount(&mut self, name: &'static str) -> Result<Amount, Error> {
        let expected = "a hex quantity such as \"0x1f\", above 0 and below 2^128";
        self.text_as(name, expected, |text| quantity(text).filter(|amount| *amount > 0))
    }

    pub fn hash(&mut self, name: &'static str) -> Result<B256, Error> {
        self.text_as(name, "0x and 64 hex digits", |text| text.parse().ok())
    }

    pub fn address(&mut self, name: &'static str) -> Result<Address, Error> {
        self.text_as(name, "an address: 0x and 40 hex digits", |text| text.parse().ok())
    }

    pub fn drawer(&mut self, name: &'static str) -> Result<Option<Address>, Error> {
        let expected = "\"any\", or an address: 0x and 40 hex digits";
        self.text_as(name, expected, |text| match text {
            "any" => Some(None),
            address => address.parse().ok().map(Some),
        })
    }

    pub fn bank(&mut self, field: &'static str, registry: &Registry) -> Result<BankId, Error> {
        let name = self.name(field)?;
        registry.bank(&name).ok_or(Error::Unknown { field, what: "bank", name })
    }

    /// The page size in `limit`.
    pub fn limit(&mut self, default: usize, most: usize) -> Result<usize, Error> {
        match self.optional("limit", Self::number)? {
            None => Ok(default),
            Some(limit) if (1..=most as u64).contains(&limit) => Ok(limit as usize),
            Some(_) => Err(Error::invalid("limit", format!("must be from 1 to {most}"))),
        }
    }
}

fn quantity(text: &str) -> Option<u128> {
    let digits = text.strip_prefix("0x").filter(|digits| !digits.starts_with('+'))?;
    u128::from_str_radix(digits, 16).ok()
}

fn quote(text: &str) -> String {
    text.chars().take(QUOTED_CHARS).collect()
}
