//! Recognizes the files that only a database's writer may read from the store (R9).
//!
//! The contents decide, so a key that no setting names, such as the previous one after a renewal, counts too.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use crate::archive::ignore_inaccessible;
use crate::{PathContext, Result};

/// Only this much of a file is examined.
const MAX_KEY_BYTES: u64 = 64 << 10;

/// Returns whether `contents` has a PEM private key, or is a Kerberos keytab.
pub(crate) fn is_key(contents: &[u8]) -> bool {
    let is_keytab = match contents {
        // The format version, and the length of the first entry, which is negative if it was deleted.
        [5, 2, entries @ ..] => entries.split_first_chunk().is_some_and(|(length, entry)| {
            let length = i32::from_be_bytes(*length).unsigned_abs() as usize;
            (1..=entry.len()).contains(&length)
        }),
        _ => false,
    };
    is_keytab || String::from_utf8_lossy(contents).contains("PRIVATE KEY-----")
}

/// Applies [`is_key`] to the regular file at `path`.
pub(crate) fn is_key_file(path: &Path) -> Result<bool> {
    let mut contents = Vec::new();
    let result =
        File::open(path).and_then(|file| file.take(MAX_KEY_BYTES).read_to_end(&mut contents));
    ignore_inaccessible(result).with_path("read", path)?;
    Ok(is_key(&contents))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_private_keys_and_keytabs_are_keys() {
        let cases: [(&[u8], bool); _] = [
            (b"-----BEGIN PRIVATE KEY-----\r\n", true),
            (
                b"-----END CERTIFICATE-----\n-----BEGIN ENCRYPTED PRIVATE KEY-----",
                true,
            ),
            (b"\x05\x02\0\0\0\x03key", true),
            (b"\x05\x02\xff\xff\xff\xfdkey", true),
            (b"-----BEGIN CERTIFICATE-----\n", false),
            (b"-----BEGIN PUBLIC KEY-----\n", false),
            (b"\x05\x02\0\0", false),
            (b"\x05\x02\0\0\0\x04key", false),
            (b"", false),
        ];
        for (contents, expected) in cases {
            assert_eq!(is_key(contents), expected, "{}", contents.escape_ascii());
        }
    }
}
