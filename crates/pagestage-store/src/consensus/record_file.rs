//! A small file that is overwritten in place, so that an update needs no free space or descriptor.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use pagestage_disk::DurableFile;
use pagestage_proto::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// `body length u32 LE | CRC-32 of the body u32 LE | body | unused bytes`
pub(super) struct RecordFile {
    file: DurableFile,
    capacity_bytes: usize,
}

impl RecordFile {
    /// Opens or creates `path`, and allocates `capacity_bytes`. The caller syncs its directory.
    pub(super) fn open(path: &Path, capacity_bytes: usize) -> io::Result<Self> {
        let file = DurableFile::open(path, File::options().read(true).write(true).create(true))?;
        let length = file.as_file().metadata()?.len();
        let padding = vec![0; capacity_bytes.saturating_sub(length as usize)];
        if !padding.is_empty() {
            file.write_all_at(&padding, length)?;
            file.sync_data()?;
        }
        Ok(Self {
            file,
            capacity_bytes,
        })
    }

    /// Returns `None` if the file is new or its record is torn.
    pub(super) fn read_record<T: DeserializeOwned>(&self) -> io::Result<Option<T>> {
        let mut contents = vec![0; self.capacity_bytes];
        self.file.as_file().read_exact_at(&mut contents, 0)?;
        let parse_record = || {
            let (length, remainder) = contents.split_first_chunk()?;
            let (checksum, remainder) = remainder.split_first_chunk()?;
            let body = remainder.get(..u32::from_le_bytes(*length) as usize)?;
            (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then(|| decode(body).ok())?
        };
        Ok(parse_record())
    }

    /// Replaces the record, without a sync.
    pub(super) fn write_record(&self, record: &impl Serialize) -> io::Result<()> {
        let body = encode(record);
        let header = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
        let contents = [header.as_flattened(), &body].concat();
        if contents.len() > self.capacity_bytes {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.file.write_all_at(&contents, 0)
    }

    pub(super) fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
