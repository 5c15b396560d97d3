//! The server's data checksum, for any thread.

use pagestage_proto::Page;

/// `page` must not be new.
pub fn compute_checksum(page: &Page, block: u32) -> u16 {
    // Declared without `pgrx`'s guard, which admits only the main thread.
    unsafe extern "C" {
        fn pg_checksum_page(page: *mut u8, block: u32) -> u16;
    }
    #[repr(align(8))]
    struct AlignedPage(Page);
    let mut copy = AlignedPage(*page);
    // SAFETY: the function uses only the page, which is aligned and writable. It asserts that the
    // page is not new, which the caller has excluded.
    unsafe { pg_checksum_page(copy.0.as_mut_ptr(), block) }
}
