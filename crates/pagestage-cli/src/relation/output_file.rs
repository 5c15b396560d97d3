//! The destination of an export.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use parking_lot::{Condvar, Mutex};
use rustix::fs::{
    AtFlags, CWD, FallocateFlags, Mode, OFlags, XattrFlags, fallocate, fcntl_setfl, linkat,
};
use rustix::io::Errno;
use tempfile::TempPath;

const TEMPORARY_PREFIX: &str = ".pagestage-export-";
const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
/// `XATTR_SIZE_MAX` of Linux.
const MAX_ATTRIBUTE_SIZE: usize = 65536;

pub enum OutputFile {
    /// A pipe or a device.
    Stream(OrderedStream),
    /// A temporary file that becomes `path` when it is complete, so a failed export loses nothing.
    Regular {
        file: File,
        /// `None` if `file` has no name, so that not even SIGKILL leaves it behind.
        temporary_path: Option<TempPath>,
        path: PathBuf,
    },
}

pub fn is_standard_output(path: &Path) -> bool {
    ["-", "/dev/stdout", "/dev/fd/1"]
        .iter()
        .any(|name| path == Path::new(name))
}

impl OutputFile {
    pub fn create(path: &Path, byte_count: u64) -> io::Result<Self> {
        if is_standard_output(path) {
            return Ok(Self::Stream(OrderedStream::new(
                io::stdout().as_fd().try_clone_to_owned()?.into(),
            )));
        }
        let (path, replaced_file) = match fs::metadata(path) {
            // Replaces the target of a symbolic link, not the link.
            Ok(metadata) if metadata.is_file() => (fs::canonicalize(path)?, Some(metadata)),
            Ok(_) => {
                return Ok(Self::Stream(OrderedStream::new(
                    File::options().write(true).open(path)?,
                )));
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                (std::path::absolute(path)?, None)
            }
            Err(error) => return Err(error),
        };
        let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let acl = (replaced_file.as_ref()).map_or(Ok(None), |_| read_acl(&path))?;
        let (file, temporary_path) = create_temporary_file(directory)?;
        if let Some(metadata) = replaced_file {
            copy_permissions(&file, &metadata, acl)?;
        }
        // Preallocation reports a full disk at once, and lets direct writes run concurrently.
        if let Err(errno @ (Errno::NOSPC | Errno::DQUOT | Errno::FBIG)) =
            fallocate(&file, FallocateFlags::empty(), 0, byte_count)
        {
            return Err(errno.into());
        }
        // Direct writes keep a large export from evicting the page cache of running queries.
        // A file system that does not support them gets buffered writes.
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        Ok(Self::Regular {
            file,
            temporary_path,
            path,
        })
    }

    pub fn is_stream(&self) -> bool {
        matches!(self, Self::Stream(_))
    }

    /// Writes the page-aligned buffer `pages` at `offset`.
    pub fn write_pages(&self, pages: &[u8], offset: u64) -> io::Result<()> {
        match self {
            Self::Stream(stream) => stream.write_pages(pages, offset),
            Self::Regular { file, .. } => file.write_all_at(pages, offset),
        }
    }

    /// Releases the threads that wait for a range that will never be written.
    pub fn cancel_writes(&self) {
        if let Self::Stream(stream) = self {
            *stream.next_offset.lock() = None;
            stream.offset_changed.notify_all();
        }
    }

    pub fn commit(self) -> io::Result<()> {
        let Self::Regular {
            file,
            temporary_path,
            path,
        } = self
        else {
            return Ok(());
        };
        // Without the sync, a power loss after the rename could leave neither the old nor the
        // new contents.
        file.sync_data()?;
        match temporary_path {
            Some(temporary_path) => temporary_path.persist(&path)?,
            None => link_unnamed_file(&file, &path)?,
        }
        // Without this one, it could undo an export that was reported as complete.
        match File::open(path.with_file_name(".")) {
            // An upload directory can be writable, but not readable.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                Ok(rustix::fs::syncfs(file)?)
            }
            directory => directory?.sync_all(),
        }
    }
}

/// Gives `file` the group, the mode and the ACL of a replaced file. If one cannot be set, no user gains access.
fn copy_permissions(file: &File, metadata: &Metadata, acl: Option<Vec<u8>>) -> io::Result<()> {
    // The file has inherited any default ACL of its directory.
    match rustix::fs::fremovexattr(file, ACL_ATTRIBUTE) {
        Ok(()) | Err(Errno::NODATA | Errno::OPNOTSUPP) => {}
        Err(errno) => return Err(errno.into()),
    }
    let has_group = fchown(file, None, Some(metadata.gid())).is_ok();
    let mode = metadata.mode();
    let shared_bits = match (&acl, has_group) {
        // With an ACL, the group's bits are its mask.
        (Some(_), _) => 0,
        (None, true) => mode & 0o077,
        // Another group gets only what both the replaced file's group and all others had.
        (None, false) => (mode & (mode >> 3) & 0o007) * 0o011,
    };
    // Some file systems, such as FAT, refuse a change of the mode.
    let _ = file.set_permissions(Permissions::from_mode(mode & 0o700 | shared_bits));
    if let Some(acl) = acl.filter(|_| has_group) {
        // This also sets the mode. After a failure, only the owner has access.
        let _ = rustix::fs::fsetxattr(file, ACL_ATTRIBUTE, &acl, XattrFlags::empty());
    }
    Ok(())
}

/// Creates a file to which only its owner has access.
fn create_temporary_file(directory: &Path) -> io::Result<(File, Option<TempPath>)> {
    let permissions = Permissions::from_mode(0o600);
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    match rustix::fs::open(directory, flags, Mode::from_raw_mode(permissions.mode())) {
        Ok(descriptor) => Ok((descriptor.into(), None)),
        // Some file systems, such as NFS, lack O_TMPFILE.
        Err(Errno::OPNOTSUPP) => {
            let (file, path) = tempfile::Builder::new()
                .prefix(TEMPORARY_PREFIX)
                .permissions(permissions)
                .tempfile_in(directory)?
                .into_parts();
            Ok((file, Some(path)))
        }
        Err(errno) => Err(errno.into()),
    }
}

/// Returns the access ACL of `path`, or `None` if its mode alone defines the permissions.
fn read_acl(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let mut buffer = vec![0; MAX_ATTRIBUTE_SIZE];
    match rustix::fs::getxattr(path, ACL_ATTRIBUTE, &mut buffer[..]) {
        Ok(length) => Ok(Some(buffer[..length].to_vec())),
        Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(None),
        Err(errno) => Err(errno.into()),
    }
}

/// Atomically creates or replaces `path` with `file`, which was opened with `O_TMPFILE`.
fn link_unnamed_file(file: &File, path: &Path) -> io::Result<()> {
    let source = format!("/proc/self/fd/{}", file.as_raw_fd());
    let create_link = |link_path: &Path| {
        linkat(CWD, &source, CWD, link_path, AtFlags::SYMLINK_FOLLOW).map_err(io::Error::from)
    };
    match create_link(path) {
        // Only a rename can replace a file.
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .make_in(path.with_file_name("."), create_link)?
            .persist(path)?),
        result => result,
    }
}

/// Orders concurrent writes by offset, for a file that cannot seek.
pub struct OrderedStream {
    file: File,
    /// `None` after a cancellation, which discards all later writes.
    next_offset: Mutex<Option<u64>>,
    offset_changed: Condvar,
}

impl OrderedStream {
    fn new(file: File) -> Self {
        Self {
            file,
            next_offset: Mutex::new(Some(0)),
            offset_changed: Condvar::new(),
        }
    }

    fn write_pages(&self, pages: &[u8], offset: u64) -> io::Result<()> {
        let mut next_offset = self.next_offset.lock();
        self.offset_changed.wait_while(&mut next_offset, |next| {
            next.is_some_and(|next| next != offset)
        });
        if let Some(next_offset) = next_offset.as_mut() {
            (&self.file).write_all(pages)?;
            *next_offset += pages.len() as u64;
            self.offset_changed.notify_all();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaced_file_keeps_its_mode() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output");
        // Every umask except 0 clears a bit of the second mode.
        for mode in [0o640, 0o777] {
            fs::write(&path, "old").unwrap();
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            OutputFile::create(&path, 0).unwrap().commit().unwrap();
            let metadata = fs::metadata(&path).unwrap();
            assert_eq!((metadata.len(), metadata.mode() & 0o777), (0, mode));
        }
    }

    /// Version 2, then user::rw-, user:`user_id`:rw-, group::---, mask::rw- and other::---.
    fn encode_acl(user_id: u32) -> Vec<u8> {
        let mut acl = 2_u32.to_le_bytes().to_vec();
        for (tag, permissions) in [(1_u16, 6_u16), (2, 6), (4, 0), (16, 6), (32, 0)] {
            acl.extend(tag.to_le_bytes());
            acl.extend(permissions.to_le_bytes());
            acl.extend(if tag == 2 { user_id } else { u32::MAX }.to_le_bytes());
        }
        acl
    }

    #[test]
    fn replaced_file_inherits_no_default_acl() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output");
        fs::write(&path, "old").unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        let acl = encode_acl(fs::metadata(&path).unwrap().uid());
        let attribute = "system.posix_acl_default";
        match rustix::fs::setxattr(directory.path(), attribute, &acl, XattrFlags::empty()) {
            // The file system of `directory` has no ACLs.
            Err(Errno::OPNOTSUPP) => return,
            result => result.unwrap(),
        }
        OutputFile::create(&path, 0).unwrap().commit().unwrap();
        assert_eq!(read_acl(&path).unwrap(), None);
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, 0o640);
    }

    #[test]
    fn replaced_file_keeps_its_acl() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output");
        fs::write(&path, "old").unwrap();
        let acl = encode_acl(fs::metadata(&path).unwrap().uid());
        match rustix::fs::setxattr(&path, ACL_ATTRIBUTE, &acl, XattrFlags::empty()) {
            // The file system of `directory` has no ACLs.
            Err(Errno::OPNOTSUPP) => return,
            result => result.unwrap(),
        }
        OutputFile::create(&path, 0).unwrap().commit().unwrap();
        let metadata = fs::metadata(&path).unwrap();
        assert_eq!((metadata.len(), metadata.mode() & 0o777), (0, 0o660));
        assert_eq!(read_acl(&path).unwrap(), Some(acl));
    }
}
