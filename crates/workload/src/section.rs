//! Takes typed, bounded values out of one TOML table, so that every error can name its key.

use std::{fmt::Display, ops::RangeInclusive, str::FromStr, time::Duration};

use strum::VariantArray;
use toml::{Table, Value};

/// The longest time that any key may give: 30 days.
pub const MAX_SECONDS: f64 = 30.0 * 86_400.0;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{key}` {problem}")]
pub struct KeyError {
    pub key: String,
    pub problem: String,
}

pub type Parsed<T> = Result<T, KeyError>;

/// What a key may hold: reads a value, or says what it expected.
pub trait Kind {
    type Value;
    fn read(&self, value: &Value) -> Option<Self::Value>;
    fn expected(&self) -> String;
}

pub struct Number(pub RangeInclusive<f64>);
pub struct Integer(pub RangeInclusive<u32>);
pub struct Seconds(pub RangeInclusive<f64>);
pub struct Flag;
/// `[low, high]`.
pub struct Range<K>(pub K);
/// Any number of values.
pub struct List<K>(pub K);
/// One of these variants, by name.
pub struct Name<T: 'static>(pub &'static [T]);

pub const SHARE: Number = Number(0.0..=1.0);
pub const ZIPF: Number = Number(0.0..=100.0);
pub const ANY_TIME: Seconds = Seconds(0.0..=MAX_SECONDS);
pub const SOME_TIME: Seconds = Seconds(0.001..=MAX_SECONDS);

impl Kind for Number {
    type Value = f64;

    fn read(&self, value: &Value) -> Option<f64> {
        let number = value.as_float().or(value.as_integer().map(|integer| integer as f64))?;
        self.0.contains(&number).then_some(number)
    }

    fn expected(&self) -> String {
        format!("a number from {} to {}", self.0.start(), self.0.end())
    }
}

impl Kind for Integer {
    type Value = u32;

    fn read(&self, value: &Value) -> Option<u32> {
        u32::try_from(value.as_integer()?).ok().filter(|integer| self.0.contains(integer))
    }

    fn expected(&self) -> String {
        format!("a whole number from {} to {}", self.0.start(), self.0.end())
    }
}

impl Kind for Seconds {
    type Value = Duration;

    fn read(&self, value: &Value) -> Option<Duration> {
        Number(self.0.clone()).read(value).map(Duration::from_secs_f64)
    }

    fn expected(&self) -> String {
        format!("a number of seconds from {} to {}", self.0.start(), self.0.end())
    }
}

impl Kind for Flag {
    type Value = bool;

    fn read(&self, value: &Value) -> Option<bool> {
        value.as_bool()
    }

    fn expected(&self) -> String {
        "true or false".into()
    }
}

impl<K: Kind<Value: PartialOrd>> Kind for Range<K> {
    type Value = RangeInclusive<K::Value>;

    fn read(&self, value: &Value) -> Option<Self::Value> {
        let [low, high] = value.as_array()?.as_slice() else { return None };
        Some(self.0.read(low)?..=self.0.read(high)?).filter(|range| !range.is_empty())
    }

    fn expected(&self) -> String {
        format!("[low, high] with low at most high, each {}", self.0.expected())
    }
}

impl<K: Kind> Kind for List<K> {
    type Value = Vec<K::Value>;

    fn read(&self, value: &Value) -> Option<Self::Value> {
        value.as_array()?.iter().map(|item| self.0.read(item)).collect()
    }

    fn expected(&self) -> String {
        format!("a list, each item {}", self.0.expected())
    }
}

impl<T: Copy + PartialEq + Display + FromStr> Kind for Name<T> {
    type Value = T;

    fn read(&self, value: &Value) -> Option<T> {
        value.as_str()?.parse().ok().filter(|name| self.0.contains(name))
    }

    fn expected(&self) -> String {
        let names: Vec<_> = self.0.iter().map(|name| format!("\"{name}\"")).collect();
        format!("one of {}", names.join(", "))
    }
}

impl<T: VariantArray> Name<T> {
    pub const ANY: Self = Self(T::VARIANTS);
}

/// A table whose keys are taken one by one. Whatever is left at the end is unknown.
pub struct Section {
    path: String,
    table: Table,
    known: Vec<&'static str>,
}

impl Section {
    pub fn root(table: Table) -> Self {
        Self { path: String::new(), table, known: Vec::new() }
    }

    pub fn error(&self, key: &str, problem: impl Into<String>) -> KeyError {
        KeyError { key: format!("{}{key}", self.path), problem: problem.into() }
    }

    pub fn has(&self, key: &str) -> bool {
        self.table.contains_key(key)
    }

    fn take(&mut self, key: &'static str) -> Option<Value> {
        self.known.push(key);
        self.table.remove(key)
    }

    pub fn get<K: Kind>(&mut self, key: &'static str, kind: K, or: K::Value) -> Parsed<K::Value> {
        let Some(value) = self.take(key) else { return Ok(or) };
        kind.read(&value)
            .ok_or_else(|| self.error(key, format!("must be {}, not {value}", kind.expected())))
    }

    /// The table under `key`, which is empty if there is none.
    pub fn table(&mut self, key: &'static str) -> Parsed<Section> {
        let value = self.take(key).unwrap_or(Value::Table(Table::new()));
        self.child(key, value)
    }

    /// The `[[key]]` tables. Errors count them from 1.
    pub fn tables(&mut self, key: &'static str) -> Parsed<Vec<Section>> {
        match self.take(key) {
            None => Ok(Vec::new()),
            Some(Value::Array(values)) => (1..)
                .zip(values)
                .map(|(ordinal, value)| self.child(&format!("{key}[{ordinal}]"), value))
                .collect(),
            Some(_) => Err(self.error(key, format!("must be written [[{key}]]"))),
        }
    }

    fn child(&self, key: &str, value: Value) -> Parsed<Section> {
        let Value::Table(table) = value else { return Err(self.error(key, "must be a table")) };
        Ok(Self { path: format!("{}{key}.", self.path), table, known: Vec::new() })
    }

    /// Returns `parsed` if no key is left.
    pub fn finish<T>(self, parsed: T) -> Parsed<T> {
        let Some(key) = self.table.keys().next() else { return Ok(parsed) };
        Err(self.error(key, format!("is unknown; the keys here are {}", self.known.join(", "))))
    }
}
