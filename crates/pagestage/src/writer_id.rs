//! The node's identity as the writer of its database, which is a file in its data directory.
//!
//! The store lets a writer end its own epoch at once. A copy of the directory must not have that
//! right, so the lower half of the identity also depends on the directory's location.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use pagestage_proto::WriterId;

use crate::{Error, Result};

const HEADER: &str = "pagestage-writer-id 1\n";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// Identifies `data_directory` on the running kernel. A clone of a machine has the same machine ID,
/// device and inode, but not the same boot ID.
fn hash_location(data_directory: &Path) -> Result<u64> {
    let mut bytes = fs::read(BOOT_ID_PATH)
        .map_err(|error| Error::from_io("read", Path::new(BOOT_ID_PATH), &error))?;
    let metadata = fs::metadata(data_directory)
        .map_err(|error| Error::from_io("stat", data_directory, &error))?;
    bytes.extend(
        [metadata.dev(), metadata.ino()]
            .map(u64::to_le_bytes)
            .concat(),
    );
    Ok(crc32c::crc32c(&bytes).into())
}

/// Returns whether both identities are from one file, of which one may be a copy, or have been
/// read before a reboot.
pub fn have_same_origin(first: WriterId, second: WriterId) -> bool {
    first.0 >> u32::BITS == second.0 >> u32::BITS
}

pub(crate) fn get_path(data_directory: &Path) -> PathBuf {
    data_directory.join("writer-id")
}

/// Returns the identity of the node in `data_directory`, and creates one if it has none.
///
/// It is another one after a reboot, and in a copy of the directory.
pub fn load_writer_id(data_directory: &Path) -> Result<WriterId> {
    let path = get_path(data_directory);
    let parse_text = |text: String| {
        let digits = text.strip_prefix(HEADER);
        digits
            .and_then(|digits| digits.trim().parse().ok())
            .ok_or_else(|| {
                io::Error::other(format!(
                    "expected the line {:?} and a number",
                    HEADER.trim()
                ))
            })
    };
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let writer_id = generate_writer_id();
            save_writer_id(data_directory, writer_id).map(|()| writer_id)
        }
        result => {
            let number: u64 = (result.and_then(parse_text))
                .map_err(|error| Error::from_io("load", &path, &error))?;
            Ok(WriterId(number ^ hash_location(data_directory)?))
        }
    }
}

/// Returns an identity that no node has.
pub fn generate_writer_id() -> WriterId {
    // A generator in process memory would repeat itself in the children of one `fork` parent.
    let value = rand::TryRng::try_next_u64(&mut rand::rngs::SysRng);
    WriterId(value.expect("the kernel provides random numbers"))
}

/// Makes the next service in `data_directory` attach as `writer_id`.
pub fn save_writer_id(data_directory: &Path, writer_id: WriterId) -> Result<()> {
    let path = get_path(data_directory);
    let temporary_path = path.with_extension("tmp");
    let number = writer_id.0 ^ hash_location(data_directory)?;
    let replace_file = || {
        let mut file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&temporary_path)?;
        writeln!(file, "{HEADER}{number}")?;
        // Without this sync, a power loss after the rename could leave an empty file.
        file.sync_all()?;
        fs::rename(&temporary_path, &path)?;
        // Without this one, the node could come back as a second writer and wait for its own lease.
        File::open(data_directory)?.sync_all()
    };
    replace_file().map_err(|error| Error::from_io("write", &path, &error))
}
