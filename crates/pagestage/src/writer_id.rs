//! The node's identity as the writer of its database, which is a file in its data directory.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use pagestage_proto::WriterId;

use crate::{Error, Result};

const HEADER: &str = "pagestage-writer-id 1\n";

pub(crate) fn get_path(data_directory: &Path) -> PathBuf {
    data_directory.join("writer-id")
}

/// Returns the identity of the node in `data_directory`, and creates one if it has none.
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
        result => result
            .and_then(parse_text)
            .map_err(|error| Error::from_io("load", &path, &error)),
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
    let replace_file = || {
        let mut file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&temporary_path)?;
        writeln!(file, "{HEADER}{writer_id}")?;
        // Without this sync, a power loss after the rename could leave an empty file.
        file.sync_all()?;
        fs::rename(&temporary_path, &path)?;
        // Without this one, the node could come back as a second writer and wait for its own lease.
        File::open(data_directory)?.sync_all()
    };
    replace_file().map_err(|error| Error::from_io("write", &path, &error))
}
