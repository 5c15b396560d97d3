//! Binary encoding of messages and records.

use serde::{Deserialize, Serialize};

/// Input that is not exactly one encoded value of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes do not follow the type's encoding.
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    /// Bytes remain after the value.
    #[error("malformed message: {0} trailing bytes")]
    TrailingBytes(usize),
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    assert!(
        try_encode_to(value, output),
        "protocol types serialize into a Vec without error"
    );
}

/// Writes the encoding of `value`, and returns false if `output` fails.
pub fn try_encode_to<T: Serialize + ?Sized>(value: &T, output: impl std::io::Write) -> bool {
    postcard::to_io(value, output).is_ok()
}

/// Returns the length of the encoding of `value`, without copying its bytes.
pub fn compute_encoded_size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("protocol types serialize without error")
}

/// Returns the encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::new();
    encode_into(value, &mut output);
    output
}

/// Decodes one value that spans all of `input`.
pub fn decode<'a, T: Deserialize<'a>>(input: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(input)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}
