//! Generates a well-formed value of any message type, with boundary values in its fields.

use postcard::{Error, Result};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};

use crate::input::Input;

/// Type names with the encoding of a value that the system under test knows.
pub(crate) type Dictionary = [(&'static str, Vec<u8>)];

const MAX_COLLECTION_LENGTH: usize = 3;

/// A narrower integer takes the low bits.
const INTEGERS: [u64; 16] = [
    0,
    1,
    2,
    3,
    0,
    1,
    256,
    257,
    513,
    4096,
    1 << 31,
    u32::MAX as u64,
    1 << 32,
    1 << 63,
    u64::MAX - 1,
    u64::MAX,
];

/// Returns `None` if the type's own `Deserialize` refuses the generated parts.
pub(crate) fn generate_value<T: DeserializeOwned>(
    input: &mut Input<'_>,
    dictionary: &Dictionary,
) -> Option<T> {
    T::deserialize(&mut Generator { input, dictionary }).ok()
}

struct Generator<'a, 'de> {
    input: &'de mut Input<'a>,
    dictionary: &'de Dictionary,
}

type KnownValue<'de> = postcard::Deserializer<'de, postcard::de_flavors::Slice<'de>>;

impl<'de> Generator<'_, 'de> {
    /// Prefers a known value, so that a request gets past the first lookup.
    fn choose_known_value(&mut self, type_name: &str) -> Option<KnownValue<'de>> {
        let entries = Vec::from_iter(
            self.dictionary
                .iter()
                .filter(|(name, _)| *name == type_name),
        );
        (!entries.is_empty() && self.input.take_index(4) < 3)
            .then(|| KnownValue::from_bytes(&self.input.choose_element(&entries).1))
    }
}

macro_rules! generate_integers {
    ($($method:ident, $visit:ident;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(*self.input.choose_element(&INTEGERS) as _)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Generator<'_, 'de> {
    type Error = Error;

    generate_integers! {
        deserialize_u8, visit_u8;
        deserialize_u16, visit_u16;
        deserialize_u32, visit_u32;
        deserialize_u64, visit_u64;
        deserialize_u128, visit_u128;
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 f32 f64 char str bytes unit_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        panic!(
            "the generator does not support {}",
            std::any::type_name::<V::Value>()
        )
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_bool(self.input.take_bool())
    }

    /// No string has a port, so a store node cannot be made to connect anywhere.
    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_string("é".repeat(self.input.take_index(256)))
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_bytes(self.input.take_bytes(64))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.input.take_bool() {
            visitor.visit_some(self)
        } else {
            visitor.visit_none()
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let length = self.input.take_index(MAX_COLLECTION_LENGTH + 1);
        visitor.visit_seq(Elements(self, length))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let length = self.input.take_index(MAX_COLLECTION_LENGTH + 1);
        visitor.visit_map(Elements(self, length))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Elements(self, length))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        match self.choose_known_value(name) {
            Some(mut value) => value.deserialize_newtype_struct(name, visitor),
            None => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        match self.choose_known_value(name) {
            Some(mut value) => value.deserialize_tuple(fields.len(), visitor),
            None => self.deserialize_tuple(fields.len(), visitor),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        let index = self.input.take_index(variants.len());
        visitor.visit_enum(Variant(self, index as u32))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// A generator and the number of elements that remain.
struct Elements<'g, 'a, 'de>(&'g mut Generator<'a, 'de>, usize);

impl<'de> SeqAccess<'de> for Elements<'_, '_, 'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.1 == 0 {
            return Ok(None);
        }
        self.1 -= 1;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> MapAccess<'de> for Elements<'_, '_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.0)
    }
}

/// A generator and the index of the chosen variant.
struct Variant<'g, 'a, 'de>(&'g mut Generator<'a, 'de>, u32);

impl<'de> EnumAccess<'de> for Variant<'_, '_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        seed.deserialize(self.1.into_deserializer())
            .map(|variant| (variant, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.0.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.0.deserialize_tuple(fields.len(), visitor)
    }
}
