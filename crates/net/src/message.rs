//! Every request and reply travels as a struct, so that any of them can gain a field.
//!
//! | A message that is | Travels as | A later release writes |
//! | --- | --- | --- |
//! | A struct with named fields | Itself | More fields |
//! | `()`, or a unit struct | A struct with no fields | A struct whose fields are all new |
//! | Any other value, tuple or enum | A struct with that one field | A struct with that as its first field |

use kestrel_protocol::encoding::{self, Error};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{self, DeserializeOwned, Visitor, value::UnitDeserializer},
};

/// The name of an enum that only says where the message inside it is, and so travels as itself.
const FRAMING: &str = "Framing";

#[derive(Serialize, Deserialize)]
struct NoField {}

#[derive(Serialize, Deserialize)]
struct OneField<T> {
    value: T,
}

pub fn encode<T: Serialize + DeserializeOwned>(value: &T) -> Result<Vec<u8>, Error> {
    match Shape::of::<T>() {
        Shape::Fields => encoding::encode(value),
        Shape::Unit => encoding::encode(&NoField {}),
        Shape::Bare => encoding::encode(&OneField { value }),
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    match Shape::of::<T>() {
        Shape::Fields => encoding::decode(bytes),
        Shape::Unit => {
            encoding::decode(bytes).and_then(|NoField {}| T::deserialize(UnitDeserializer::new()))
        }
        Shape::Bare => encoding::decode(bytes).map(|OneField { value }| value),
    }
}

/// Serde tells a type's shape only by what it asks of a deserializer, so this is the error with which
/// [`Probe`] ends that.
#[derive(Debug, thiserror::Error)]
#[error("{self:?}")]
enum Shape {
    Fields,
    Unit,
    Bare,
}

impl Shape {
    fn of<T: DeserializeOwned>() -> Self {
        T::deserialize(Probe).err().unwrap_or(Self::Bare)
    }
}

impl de::Error for Shape {
    fn custom<T: std::fmt::Display>(_: T) -> Self {
        Self::Bare
    }
}

struct Probe;

type Probed<'de, V> = Result<<V as Visitor<'de>>::Value, Shape>;
type Names = &'static [&'static str];

impl<'de> Deserializer<'de> for Probe {
    type Error = Shape;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Probed<'de, V> {
        Err(Shape::Bare)
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, _: Names, _: V) -> Probed<'de, V> {
        Err(Shape::Fields)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, name: &str, _: Names, _: V) -> Probed<'de, V> {
        Err(if name == FRAMING { Shape::Fields } else { Shape::Bare })
    }

    fn deserialize_unit<V: Visitor<'de>>(self, _: V) -> Probed<'de, V> {
        Err(Shape::Unit)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, _: V) -> Probed<'de, V> {
        Err(Shape::Unit)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option
        newtype_struct seq tuple tuple_struct map identifier ignored_any
    }
}
