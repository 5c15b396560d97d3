//! Messages on standard error.

/// Like `eprintln!`, but ignores a failed write (EPIPE, ENOSPC) instead of panicking. The line is
/// one write, so the lines of concurrent processes do not interleave.
#[macro_export]
macro_rules! print_message {
    ($($argument:tt)+) => {{
        let line = ::std::format!($($argument)+) + "\n";
        let _ = ::std::io::Write::write_all(&mut ::std::io::stderr(), line.as_bytes());
    }};
}
