//! A flag that the kernel sets when a process exits.

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::{io, ptr};

use crate::Shared;

const FUTEX_OWNER_DIED: u32 = 1 << 30;

crate::shared_struct! {
    /// Tells with one load whether a process has exited, even by SIGKILL.
    ///
    /// It is a robust futex. The kernel marks it before it closes the process's files, so it is set
    /// before a successor can take that process's file locks.
    #[derive(Debug, Default)]
    pub struct ExitFlag {
        /// Zero, the id of the owning thread, or `FUTEX_OWNER_DIED`.
        word: AtomicU32,
    }
}

impl ExitFlag {
    /// Returns whether the process that watches the flag has exited or dropped its [`ExitWatch`].
    #[inline]
    pub fn is_set(&self) -> bool {
        self.word.load(SeqCst) & FUTEX_OWNER_DIED != 0
    }
}

/// Sets an [`ExitFlag`] when it is dropped or its process exits.
#[derive(Debug)]
pub struct ExitWatch {
    flag: Shared<ExitFlag>,
    thread: Option<JoinHandle<()>>,
}

impl ExitWatch {
    /// Starts an idle thread that owns `flag`. A thread has one robust list, and the C library may
    /// be using that of any other thread.
    pub fn start(flag: Shared<ExitFlag>) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let thread = thread::Builder::new().name("exit-watch".into()).spawn({
            let flag = flag.clone();
            move || own_flag(&flag, &sender)
        })?;
        receiver.recv().map_err(io::Error::other)??;
        Ok(Self {
            flag,
            thread: Some(thread),
        })
    }
}

impl Drop for ExitWatch {
    fn drop(&mut self) {
        self.flag.word.store(FUTEX_OWNER_DIED, SeqCst);
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            // The thread cannot panic.
            let _ = thread.join();
        }
    }
}

/// `struct robust_list_head`, followed by the list's only entry.
#[repr(C)]
struct RobustList {
    first_entry: AtomicUsize,
    /// The distance from an entry to its futex word.
    futex_offset: AtomicUsize,
    pending_entry: usize,
    next_entry: AtomicUsize,
}

/// Registers `flag` with the kernel, sends the result, and returns once the flag is set.
fn own_flag(flag: &ExitFlag, result_sender: &mpsc::Sender<io::Result<()>>) {
    let list = RobustList {
        first_entry: 0.into(),
        futex_offset: 0.into(),
        pending_entry: 0,
        next_entry: 0.into(),
    };
    let entry_address = list.next_entry.as_ptr().expose_provenance();
    let word_address = flag.word.as_ptr().expose_provenance();
    list.first_entry.store(entry_address, SeqCst);
    list.futex_offset
        .store(word_address.wrapping_sub(entry_address), SeqCst);
    list.next_entry
        .store(ptr::from_ref(&list).expose_provenance(), SeqCst);
    flag.word.store(
        rustix::thread::gettid().as_raw_nonzero().get() as u32,
        SeqCst,
    );

    // SAFETY: `list` and `flag` outlive the registration, which ends below.
    let result = unsafe { set_robust_list(&raw const list) };
    let is_registered = result.is_ok();
    let _ = result_sender.send(result);
    while is_registered && !flag.is_set() {
        thread::park();
    }
    // SAFETY: the kernel ignores a null list.
    let _ = unsafe { set_robust_list(ptr::null()) };
}

/// # Safety
///
/// `list` is null, or it and its futex word stay valid until the thread's next call or its exit.
unsafe fn set_robust_list(list: *const RobustList) -> io::Result<()> {
    let head_size = std::mem::offset_of!(RobustList, next_entry);
    // SAFETY: guaranteed by the caller.
    match unsafe { libc::syscall(libc::SYS_set_robust_list, list, head_size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
