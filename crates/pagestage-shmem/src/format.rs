//! The header that identifies the format of a region.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

/// The identity of a shared memory format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    /// Identifies the kind of region. Must not be all zeros.
    pub magic: [u8; 8],
    /// Changes with every change of the layout or its meaning.
    pub version: u32,
}

/// Why a region was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum FormatError {
    #[error("shared memory is not initialized")]
    Uninitialized,
    #[error("shared memory has magic \"{}\", expected \"{}\"", .actual.escape_ascii(), .expected.escape_ascii())]
    WrongMagic { actual: [u8; 8], expected: [u8; 8] },
    #[error("shared memory has format version {actual}, expected {expected}")]
    UnsupportedVersion { actual: u32, expected: u32 },
    #[error(
        "shared memory has a layout of {actual} bytes, but this configuration needs {expected}"
    )]
    SizeMismatch { actual: u64, expected: u64 },
}

crate::shared_struct! {
    /// The first placement of a top-level layout.
    #[derive(Debug, Default)]
    pub struct FormatHeader {
        magic: AtomicU64,
        layout_size: AtomicU64,
        version: AtomicU32,
    }
}

const _: () = assert!(size_of::<FormatHeader>() == 24);

impl FormatHeader {
    /// Marks the region as initialized. A process that verifies the header sees all earlier writes.
    pub fn publish(&self, format: Format, layout_size: usize) {
        self.version.store(format.version, Ordering::Relaxed);
        self.layout_size
            .store(layout_size as u64, Ordering::Relaxed);
        self.magic
            .store(u64::from_le_bytes(format.magic), Ordering::Release);
    }

    /// Checks the magic and version, for a caller that reads the layout's parameters from the region.
    pub fn verify_format(&self, format: Format) -> Result<(), FormatError> {
        let magic = self.magic.load(Ordering::Acquire).to_le_bytes();
        let version = self.version.load(Ordering::Relaxed);
        if magic == [0; 8] {
            Err(FormatError::Uninitialized)
        } else if magic != format.magic {
            Err(FormatError::WrongMagic {
                actual: magic,
                expected: format.magic,
            })
        } else if version != format.version {
            Err(FormatError::UnsupportedVersion {
                actual: version,
                expected: format.version,
            })
        } else {
            Ok(())
        }
    }

    /// Checks that [`FormatHeader::publish`] was called with the same arguments.
    pub fn verify(&self, format: Format, layout_size: usize) -> Result<(), FormatError> {
        self.verify_format(format)?;
        let (actual, expected) = (self.layout_size.load(Ordering::Relaxed), layout_size as u64);
        if actual != expected {
            return Err(FormatError::SizeMismatch { actual, expected });
        }
        Ok(())
    }
}
